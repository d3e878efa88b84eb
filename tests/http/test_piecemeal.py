"""A batch that is decoded in parts gives the request, or the refusal, that it would whole."""

import json

import pytest

from efface.api import limits
from efface.base.errors import Refused
from efface.server.http import piecemeal
from efface.server.http.router import Match, Router

GOOD = [json.dumps({"id": f"r{n}", "subjects": ["p"], "chunks": [{"text": "],[é" * n}]}) for n in range(9)]


def batch(*records, before="", after=""):
    return f' {{{before}"records" : [ {" , ".join(records)} ]{after}}}\n'.encode()


BODIES = {
    "good": batch(*GOOD),
    "with `seen` first": batch(*GOOD, before='"seen": "", '),
    "with `seen` last": batch(*GOOD, after=', "seen": ""'),
    "one record": batch(GOOD[8]),
    "none": batch(),
    "as many as allowed": batch(*GOOD[:1] * limits.BATCH),
    "one more": batch(*GOOD[:1] * (limits.BATCH + 1)),
    "a bad field in a late record": batch(*GOOD, '{"id": 7}', GOOD[0]),
    "a record that is none": batch(*GOOD, "7"),
    "a key twice in a record": batch(*GOOD, '{"id": "a", "subjects": ["p"], "subjects": ["q"]}'),
    "the batch twice": batch(*GOOD, before=f'"records": [{GOOD[0]}], '),
    "an unknown field": batch(*GOOD, after=', "other": 1'),
    "not UTF-8": batch(*GOOD).replace(b"r8", b"r\xff"),
    "cut short": batch(*GOOD)[:-9],
    "no list": b'{"records": 7}',
    "no object": b"[]",
}


@pytest.mark.parametrize("body", BODIES.values(), ids=BODIES)
@pytest.mark.parametrize("kind", [bytes, bytearray])
async def test_parts_and_whole_agree(body, kind, monkeypatch):
    monkeypatch.setattr(piecemeal, "PART_BYTES", 200)
    match = Router({}).find(b"POST", b"/v1/tenants/t/records")
    try:
        whole = match.decode(body)
    except Refused as refusal:
        with pytest.raises(Refused) as raised:
            await piecemeal.decode_batch(match, kind(body))
        assert (raised.value.code, raised.value.message) == (refusal.code, refusal.message)
    else:
        sizes, decode = [], Match.decode
        monkeypatch.setattr(Match, "decode", lambda self, part: (sizes.append(len(part)), decode(self, part))[1])
        assert await piecemeal.decode_batch(match, kind(body)) == whole
        assert max(sizes) < 300
