"""Redaction through both clients, the importer and the commands that show and check its proof."""

import pickle
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from efface.cli.exits import Exit
from efface.client import AsyncClient, Chunk, NotRedacted, Record

HEADER = "id,subjects,text,revision,redact\n"


@pytest.fixture
def desk(client):
    name = uuid.uuid4().hex
    client.put_records(name, [Record(f"t{n}", ["ann", "wrong"], [Chunk("card 4111")], revision=5) for n in (1, 2)])
    return name


def test_the_client_raises_once_the_other_records_are_written(client, desk):
    records = (Record(name, ["ann"], [Chunk("card")], revision=n, redact=True) for name, n in [("t1", 4), ("t2", 6)])
    with pytest.raises(NotRedacted) as raised:
        client.put_records(desk, records)
    refusal = pickle.loads(pickle.dumps(raised.value))
    assert (refusal.ids, [hit.record for hit in client.search(desk, "4111").hits]) == (["t1"], ["t1"])
    assert client.erasure(refusal.results[1].erasure).target == "redaction"


async def test_the_async_client_raises_too_but_not_for_a_repeat(cluster, desk):
    redaction = {"id": "t1", "subjects": ["ann"], "revision": 6, "redact": True}
    async with AsyncClient(cluster.client_toml) as client:
        first, _, repeat = await client.put_records(desk, [redaction, Record("t1", ["ann"], revision=8), redaction])
        assert (repeat.status, repeat.erasure) == ("stale", first.erasure)
        with pytest.raises(NotRedacted):
            await client.put_records(desk, [redaction | {"revision": 7}])


def test_a_search_that_overlaps_a_redaction_finds_the_record_once(client, desk):
    def redact():
        for revision in range(6, 66):
            client.put_records(desk, [Record("t1", ["ann"], [Chunk("card")], revision=revision, redact=True)])

    with ThreadPoolExecutor(1) as pool:
        redacting = pool.submit(redact)
        while not redacting.done():
            assert sorted(hit.record for hit in client.search(desk, f"card {uuid.uuid4().hex}").hits) == ["t1", "t2"]
        redacting.result()


def test_an_import_redacts_by_a_column_and_fails_for_a_row_that_redacts_nothing(efface, client, desk):
    Path("events.csv").write_text(f"{HEADER}t1,ann,card,6,yes\nt2,ann,card,4,yes\nt3,ann,card,,yes\nt4,ann,card,1,\n")
    efface("import", desk, "events.csv", "--dry-run", code=Exit.BAD_ROWS)
    assert not list(client.erasures(tenant=desk))
    said = efface("import", desk, "events.csv", code=Exit.BAD_ROWS)
    assert "line 3: nothing was redacted" in said and "line 4: `redact` needs a `revision`" in said
    assert "Stored 2 records. Redacted 1;" in said
    assert client.get_record(desk, "t1").subjects == ["ann"]


def test_from_an_import_to_a_certificate_that_says_it_was_a_redaction(efface, cluster, client, desk):
    Path("events.jsonl").write_text('{"id": "t1", "subjects": "ann", "text": "card", "revision": 6}\n')
    [redaction] = efface("import", desk, "events.jsonl", "--redact", "--json")["redactions"]
    while client.erasure(erasure := redaction["erasure"]).state != "complete":
        time.sleep(0.1)
    assert "redaction" in efface("erasure", "list", "--tenant", desk)
    assert [each.action for each in client.audit() if each.tenant == desk] == ["redact"]
    efface("erasure", "certificate", erasure, "-o", "proof.json")
    efface("erasure", "report", erasure, "-o", "report.html")
    assert "This was a redaction" in Path("report.html").read_text()
    keys = "--key", str(cluster.client_toml.with_name("cluster.pub"))
    assert "it is a redaction" in efface("verify", "proof.json", *keys)
    about = "--audit-key", str(cluster.client_toml.with_name("audit.key")), "--tenant", desk, "--record", "t1"
    efface("verify", "proof.json", *keys, *about, "--revision", "6")
    for other in [], ["--revision", "5"]:
        efface("verify", "proof.json", *keys, *about, *other, code=Exit.FAILED)
