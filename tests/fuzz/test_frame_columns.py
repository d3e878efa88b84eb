"""The loops that make columns of index frames. tests/index/test_sharing.py runs these under the sanitizers."""

import random

import msgspec
from msgspec.structs import astuple, fields

from efface.engine.storage.cipher import Messages
from efface.engine.storage.frame_columns import FrameColumns
from efface.engine.storage.index_frames import IndexFrame
from tests.storage.samples import each_frame

BAD = IndexFrame(b"", 0, 0, 0, b"", b"", b"", b"")


def columns_of(*encoded: bytes) -> FrameColumns:
    return FrameColumns.of(Messages.of(list(encoded)))


def any_frame(rng: random.Random) -> IndexFrame:
    def value(kind: type) -> int | bytes:
        if kind is int:
            return rng.getrandbits(rng.choice([0, 7, 8, 16, 32, 64]))
        return rng.randbytes(rng.choices([0, 16, 255, 256, 70_000], [100, 100, 5, 5, 0.1])[0])

    return IndexFrame(*(value(field.type) for field in fields(IndexFrame)))


def test_columns_hold_what_was_encoded_also_without_the_later_fields():
    rng = random.Random(1)
    cut = [astuple(any_frame(rng))[: rng.choice([8, 11, 13, 13])] for _ in range(3000)]
    assert each_frame(columns_of(*map(msgspec.msgpack.encode, cut))) == [IndexFrame(*each) for each in cut]


def test_a_mangled_frame_is_bad_or_is_what_the_library_makes_of_it_and_spoils_no_neighbour():
    rng, good = random.Random(2), 0
    for _ in range(10_000):
        sound = msgspec.msgpack.encode(neighbour := any_frame(rng))
        raw = bytearray(sound)
        for _ in range(rng.randrange(4)):
            raw[rng.randrange(len(raw))] = rng.choice([0, 0x7F, 0x9D, 0xC4, 0xC6, 0xC7, 0xCF, 0xFF, rng.randrange(256)])
        raw = bytes(rng.choice([raw, raw, raw[: rng.randrange(len(raw))], raw + rng.randbytes(3)]))
        first, between, last = each_frame(columns_of(raw, sound, raw))
        assert (between, last) == (neighbour, first)
        if first != BAD:
            good += 1
            assert first == msgspec.msgpack.decode(raw, type=IndexFrame)
    assert 2000 < good < 8000
