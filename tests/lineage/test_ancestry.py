import random
import sys
from types import FrameType

from hypothesis import given, settings
from hypothesis import strategies as st

from efface.engine.lineage.ancestry import LARGE, Ancestry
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


def test_large_sets_agree_with_plain_sets() -> None:
    """Dense and sparse, equal and nearly so, across terms, and as one key's set passes the size in either direction."""
    rng, ancestry, model = random.Random(0), Ancestry(), {}
    universe = [(term << 32) + n for term in (0, 1, 2**32 - 1) for n in range(70_000)]
    for _ in range(200):
        key, size = bytes([rng.randrange(12)]), rng.choice([5, LARGE, LARGE + 1, 13_000, 50_000])
        first, parent = rng.randrange(len(universe) - size), model.get(bytes([rng.randrange(12)]), set())
        few, run = rng.sample(universe, 2), universe[first : first + size]
        old = model.pop(key, set())
        if sources := set(rng.choice([[], parent, [*parent, *few], run, rng.sample(universe, size)])):
            model[key] = sources
            ancestry.set(key, encode(list(sources)))
        else:
            ancestry.remove(key)
        edges = [rng.choice([0, 1 << 32]) + 32_768 * rng.randrange(1, 3) - rng.randrange(2)]
        for asked in [], few[:1], few, run[:1], run[-1:], edges, list(old)[:1], rng.sample(universe, 30):
            assert ancestry.reached(asked) == reached_in(model, asked)
    for key in model:
        ancestry.remove(key)
    assert not ancestry.reached(universe)
    assert ancestry.nbytes < 10_000


def test_a_chain_takes_memory_by_its_length() -> None:
    ancestry, sizes = Ancestry(), []
    for link in range(1, 501):
        ancestry.set(link.to_bytes(16), encode(range(200 * link)))
        sizes.append(ancestry.nbytes)
    assert sizes[499] - sizes[399] < 1.5 * (sizes[199] - sizes[99]) < 1_000_000
    assert ancestry.reached([200 * 300]) == {link.to_bytes(16) for link in range(301, 501)}


def test_the_children_of_a_rollup_share_its_memory() -> None:
    ancestry, sources = Ancestry(), random.Random(0).sample(range(1_000_000), 50_000)
    ancestry.set(b"top", encode(sources))
    alone = ancestry.nbytes
    for child in range(100):
        ancestry.set(bytes([child]), encode([*sources, child * 10_000]))
    assert ancestry.nbytes < 8 * alone
    assert len(ancestry.reached(sources[:1])) == 101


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
