import random
import sys
from types import FrameType

from hypothesis import given, settings
from hypothesis import strategies as st

from efface.engine.lineage.ancestry import Ancestry
from efface.engine.lineage.encoding import encode

numbers = st.builds(lambda term, n: (term << 32) + n, st.sampled_from([0, 1, 2**32 - 1]), st.integers(4080, 4110))
keys = st.sampled_from([bytes([index]) for index in range(8)])


def reached_in(model: dict[bytes, set[int]], asked: list[int]) -> set[bytes]:
    return {key for key, sources in model.items() if not sources.isdisjoint(asked)}


@settings(deadline=None)
@given(st.lists(st.tuples(keys, st.none() | st.sets(numbers), st.lists(numbers, max_size=3)), max_size=40))
def test_it_agrees_with_plain_sets(steps: list[tuple[bytes, set[int] | None, list[int]]]) -> None:
    ancestry, model = Ancestry(), {}
    for key, sources, asked in steps:
        if sources is None:
            ancestry.remove(key)
        else:
            ancestry.set(key, encode(list(sources)))
        model[key] = sources or set()
        assert ancestry.reached(asked) == reached_in(model, asked)


def test_it_stays_exact_and_small_through_long_churn() -> None:
    rng, ancestry, model = random.Random(0), Ancestry(), {}
    for step in range(6000):
        key, start = rng.randrange(500).to_bytes(2), step * 5
        if rng.random() < 0.2:
            ancestry.remove(key)
            model.pop(key, None)
        else:
            model[key] = set(rng.sample(range(start, start + 20_000), rng.choice([1, 200, 200, 1500])))
            ancestry.set(key, encode(list(model[key])))
        if step % 7 == 0:
            asked = [rng.randrange(start + 20_000) for _ in range(rng.choice([1, 12]))]
            asked += rng.sample(range(start, start + 300), rng.choice([0, 0, 100]))
            assert ancestry.reached(asked) == reached_in(model, asked)
    assert ancestry.nbytes < 4 * sum(map(len, model.values()))
    for key in model:
        ancestry.remove(key)
    assert ancestry.nbytes < 100_000


def test_more_artifacts_than_tags() -> None:
    ancestry, pairs = Ancestry(), [encode([number, number + 1]) for number in range(1000)]
    for index in range(70_000):
        ancestry.set(index.to_bytes(4), pairs[index % 1000])
    ancestry.remove((69_005).to_bytes(4))
    wanted = {index.to_bytes(4) for index in range(70_000) if index % 1000 in (4, 5) and index != 69_005}
    assert ancestry.reached([5]) == wanted


def test_the_reference_shape_takes_under_twelve_bytes_a_chunk() -> None:
    rng, records, ancestry, encoded_bytes = random.Random(0), 20_000, Ancestry(), 0
    first = [rng.sample(range(1 << 32, (1 << 32) + records), 200) for _ in range(records * 4 // 200)]
    second = [[number for one in first[at : at + 20] for number in one] for at in range(0, len(first), 20)]
    for index, sources in enumerate(map(encode, first + second)):
        ancestry.set(index.to_bytes(16), sources)
        encoded_bytes += len(sources)
    assert ancestry.nbytes + encoded_bytes + 8 * records < 12 * 4 * records


def test_it_grows_while_a_debugger_keeps_its_frames() -> None:
    ancestry, kept = Ancestry(), []

    def keep_locals(frame: FrameType, event: str, _: object) -> None:
        if event == "return" and frame.f_code.co_name in ("find", "fold"):
            kept.append(dict(frame.f_locals))

    sys.setprofile(keep_locals)
    try:
        for index in range(50):
            ancestry.set(bytes([index]), encode(range(100)))
            assert len(ancestry.reached([7])) == index + 1
    finally:
        sys.setprofile(None)
    assert any("sizes" in frame for frame in kept)
