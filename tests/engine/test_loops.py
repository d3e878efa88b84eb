"""The catalog's loops in C, given bad input. tests/index/test_sharing.py runs these under the sanitizers."""

import contextlib
import random
import sys
from array import array

import numpy as np
import pytest

from efface.base.errors import LaterFormat
from efface.engine.lineage.encoding import decode, decode_many, encode
from efface.engine.native import loops
from efface.engine.table_rows import WIDTH

TABLE, WORDS, IDS = bytearray(2 * WIDTH), array("Q", [0]), array("I", [0])


def mangled(encoded: bytes, rng: random.Random) -> bytes:
    changed = bytearray(encoded)
    for _ in range(rng.randrange(4)):
        changed[rng.randrange(len(changed))] = rng.choice([0, 1, 8, 16, 32, 64, 255, rng.randrange(256)])
    return bytes(rng.choice([changed, changed, changed[: rng.randrange(len(changed))], changed + rng.randbytes(8)]))


def test_a_mangled_lineage_is_refused_or_decodes_as_it_does_without_c():
    rng, decoded = random.Random(1), 0
    for _ in range(5000):
        span = rng.choice([30, 2000, 10**6, 2**36, 2**64])
        raw = mangled(encode([rng.randrange(span) for _ in range(rng.randrange(1, 20))]), rng)
        loops.decode_numbers(raw, np.empty(rng.randrange(40), np.uint64))  # whatever the header says
        with contextlib.suppress(ValueError, LaterFormat):
            numbers = decode(raw).tolist()
            decoded += 1
            assert not numbers or [some.tolist() for _, _, some in decode_many([raw, raw])] == [2 * numbers]
    assert decoded > 1000


@pytest.mark.parametrize(
    ("loop", "given"),
    [
        (loops.keys_at, ()),
        (loops.keys_at, (TABLE, "no buffer")),
        (loops.keys_at, (TABLE, np.zeros(4, np.intp)[::2])),
        (loops.keys_at, (TABLE, array("q", [2]))),
        (loops.living_keys_at, (TABLE, array("q", [0, -1]))),
        (loops.hide_rows, (TABLE, WORDS, IDS, WORDS, array("q", [1]))),
        (loops.count_records, (TABLE, IDS, array("q", [1]), 1)),
        (loops.find_digests, (TABLE, IDS, IDS, bytes(15), WORDS, b"", WIDTH, 1)),
        (loops.rows_of_keys, (TABLE, IDS, IDS, [bytes(15)], 1)),
        (loops.rows_of_keys, (TABLE, IDS, IDS, (bytes(16),), 1)),
        (loops.places_of, (IDS, None)),
        (loops.keys_in_page, (IDS, IDS, IDS, 0, [4096], [], set())),
        (loops.keys_in_page, (IDS, IDS, IDS, 0, [0], [], set())),
        (loops.mean_vector, ([],)),
        (loops.mean_vector, ([bytes(8), bytes(4)],)),
    ],
)
def test_a_bad_call_raises_and_lets_go_of_its_buffers(loop, given):
    held = sys.getrefcount(TABLE)
    with pytest.raises((ValueError, TypeError, IndexError, SystemError)):
        loop(*given)
    assert sys.getrefcount(TABLE) == held and not any(TABLE)


def test_numbers_may_begin_at_any_byte():
    numbers = np.frombuffer(b"\0" + np.array([3, 5000], np.uint64).tobytes(), np.uint64, offset=1)
    assert loops.encode_numbers(numbers) == encode([3, 5000])
    assert [page for page, _ in loops.links_by_page(numbers, 1)] == [0, 1]


def test_the_mean_of_vectors_is_numpys():
    vectors = np.random.default_rng(1).normal(size=(7, 33)).astype("<f4")
    assert loops.mean_vector(list(map(bytes, vectors))) == vectors.mean(0).tobytes()
