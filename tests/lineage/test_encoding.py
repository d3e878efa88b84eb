import random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.engine.lineage.encoding import decode, decode_many, encode

gaps = st.sampled_from([0, 1, 2, 255, 256, 257, 65535, 65536, 65537, 2**32 - 1, 2**32, 2**32 + 1]) | st.integers(0, 900)
spaced = st.lists(gaps, max_size=60).map(lambda steps: np.cumsum(steps, dtype=np.uint64).tolist())


@given(spaced | st.lists(st.integers(0, 2**64 - 1)), st.randoms())
def test_any_set_comes_back_sorted_and_has_one_encoding(numbers: list[int], rng: random.Random) -> None:
    encoded = encode(numbers)
    assert decode(encoded).tolist() == sorted(set(numbers))
    assert encode(np.array(rng.sample(numbers * 2, 2 * len(numbers)), np.uint64)) == encoded


@pytest.mark.parametrize(
    ("numbers", "bytes_each"),
    [
        (range(200), 0.2),
        (random.Random(0).sample(range(130_000), 4000), 1.05),
        (random.Random(0).sample(range(130_000), 200), 2.1),
        (random.Random(0).sample(range(4_000_000), 200), 2.5),
    ],
)
def test_size(numbers: list[int], bytes_each: float) -> None:
    assert len(encode([(3 << 32) + number for number in numbers])) <= bytes_each * len(numbers)


def test_the_format_is_fixed() -> None:
    assert encode([]) == b""
    assert encode([5, 6, 9, 1 << 32]).hex(" ") == "01 08 04 00 00 00 05 00 02 ff f6 ff ff ff 00 00 00 00"


@given(spaced.filter(bool), st.data())
def test_cut_or_padded_bytes_are_refused(numbers: list[int], data: st.DataObject) -> None:
    encoded = encode(numbers)
    for wrong in (encoded[: data.draw(st.integers(1, len(encoded) - 1))], encoded + b"\0"):
        with pytest.raises(ValueError, match="encoded numbers"):
            decode(wrong)


@pytest.mark.parametrize(
    ("encoded", "message"),
    [("02080100000005", "version 2"), ("0108ffffffff05", "header"), ("01030100000005", "header")],
)
def test_bad_headers_are_refused(encoded: str, message: str) -> None:
    with pytest.raises(ValueError, match=message):
        decode(bytes.fromhex(encoded))


def test_many_sets_decode_together_as_they_do_alone():
    rng = np.random.default_rng(1)
    spans = [(span, count) for span in (3, 100, 10**4, 10**7, 2**40, 2**63) for count in (0, 1, 7, 8, 90, 20_000)]
    sets = [encode(rng.integers(0, span, count, np.uint64)) for span, count in spans * 3]
    found = {
        place: numbers.tolist()
        for places, starts, in_a_row in decode_many(sets)
        for place, numbers in zip(places, np.split(in_a_row, starts[1:]), strict=True)
    }
    assert found == {place: decode(encoded).tolist() for place, encoded in enumerate(sets) if encoded}
