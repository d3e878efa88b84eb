"""Whatever a body is, its template and vector stand for just the request that the decoder makes of it."""

import base64
import random

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.api import limits, stream
from efface.base.errors import Refused
from efface.engine.wire import cut_vectors
from efface.server.http.batches import Search
from efface.server.http.router import Router
from efface.server.http.templates import Templates
from efface.server.vectors import SURELY_UNIT, unit
from tests.fuzz.damage import damaged, fuzz

MATCH = Router({}).find(b"POST", b"/v1/tenants/t/search")
BODIES = [
    b'{"vector":"@"}',
    b'{"k": 3, "vector": "@", "with_meta": true, "kinds": ["chunk"], "model": "e5"}',
    b'{"vector":"@","vector":"#"}',
    b'{"vector":"@","v\\u0065ctor":"#"}',
    b'{"kinds":["vector","@"],"vector":"#"}',
    b'{"model":"vector","vector":"@"}',
    b'{"filter":{"meta":{"vector":"@"}},"vector":"#"}',
    b'{"vector":"@","text":"ada"}',
    b'{"vector":"@","text":"ada","text":null}',
    b'{"vector":"@","filter":{"subject":"ada"}}',
    b'{"vector":"@","paged":true}',
    b'{"vector":"@","kinds":["%b"]}' % (b'a","' * 55),
    b"{%b}" % stream.STAND_IN,
]


def direction(seed: int, dim: int) -> bytes:
    return unit(np.random.default_rng(seed).normal(size=dim).tolist())


def filled(body: bytes, vector: bytes, other: bytes) -> bytes:
    return body.replace(b"@", base64.b64encode(vector)).replace(b"#", base64.b64encode(other))


def check(searches: list[tuple[bytes, bytes]], head: bytes = b"") -> int:
    """Returns how many needed no decoder."""
    known, spared = Templates(), 0
    parts = [part for body, apart in searches for part in (head + body, apart)]
    cut = cut_vectors(parts, [len(head)] * len(searches), SURELY_UNIT)
    for (body, apart), template, vector in zip(searches, *cut, strict=True):
        try:
            decoded = MATCH.decode(body, apart)
        except Refused:
            decoded = None
        if request := known.requests.get(template):
            assert msgspec.structs.replace(request, vector=bytes(vector)) == decoded
            assert unit(decoded.vector) == vector and not request.paged
            spared += 1
        elif decoded and template:
            known.learn(template, decoded)
    assert not any(b"ada" in template for template in known.requests if b"kinds" not in template)
    return spared


@fuzz
@given(damaged(*BODIES), st.integers(1, 9), st.binary(max_size=9))
def test_a_damaged_template(body, dim, head):
    first, second = direction(1, dim), direction(2, dim)
    bodies = [filled(body, *vectors) for vectors in ((first, first), (second, first), (first, second))]
    check([(each, apart) for apart in (b"", first, second, first[1:]) for each in bodies], head)


@pytest.mark.parametrize("body", BODIES)
def test_only_a_template_with_one_plain_vector_and_no_text_or_id_is_kept(body):
    first, second = direction(1, 8), direction(2, 8)
    spared = check([(filled(body, vector, first), b"") for vector in (first, second)], b'"vector":"AAAA"\r\n\r\n')
    assert spared == (body in BODIES[:2])


@pytest.mark.parametrize("dim", [1, 2, 3, 31, 384, limits.DIMENSIONS])
def test_a_damaged_vector(dim):
    rng, usual = random.Random(dim), filled(BODIES[0], direction(dim, dim), b"")
    places = [rng.choice([rng.randrange(len(usual)), len(usual) - rng.randint(1, 7)]) for _ in range(512)]
    changed = [usual[:at] + bytes([n % 256]) * (n % 5 > 0) + usual[at + n // 256 :] for n, at in enumerate(places)]
    assert check([(body, b"") for body in (usual, usual, *changed, *(usual[:at] for at in places))]) >= 1


def test_a_vector_of_another_size_or_length_is_left_to_the_decoder():
    too_wide = np.eye(1, limits.DIMENSIONS + 1, dtype="<f4").tobytes()
    odd = [np.array(each, "<f4").tobytes() for each in ([0, 0], [1, 1], [np.nan, 1], [np.inf, 0], [1.00001, 0])]
    for vector in too_wide, too_wide * 9, *odd:
        searches = [(filled(BODIES[0], each, b""), b"") for each in (direction(1, 2), vector, vector)]
        assert not check(searches + [(BODIES[-1], each) for each in (direction(1, 2), vector, vector)])
    assert check([(BODIES[-1], direction(seed, 2)) for seed in range(3)]) == 2


def test_batches_are_seldom_cut_while_most_searches_have_no_template():
    known, usual = Templates(), Search(None, MATCH, b"", filled(BODIES[0], direction(1, 8), b""))
    known.learn(known.cut([usual])[0][0], MATCH.decode(usual.body))
    mixed = [usual, *[Search(None, MATCH, b"", b'{"text":"a"}')] * 3]
    assert sum(any(known.cut(mixed)[0]) for _ in range(100)) < 10
    assert sum(all(known.cut([usual] * 4)[0]) for _ in range(100)) > 80
