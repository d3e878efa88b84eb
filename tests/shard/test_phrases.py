import asyncio
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from efface.cluster.control.model import Move
from efface.engine import phrases
from efface.engine.phrase_inspection import miscounted, unbalanced
from efface.engine.phrases import Phrases

words = st.text("abAß\U0010ffff", min_size=1, max_size=3)
steps = st.lists(st.tuples(st.integers(0, 30), st.lists(words, max_size=4)), max_size=120)


@settings(deadline=None)
@given(steps, st.text("abAs", max_size=2), st.integers(1, 6))
def test_the_best_phrases_are_those_of_a_plain_count(changes, prefix, count):
    block, phrases._BLOCK = phrases._BLOCK, 2
    try:
        listed, plain = Phrases(), {}
        for number, some in changes:
            listed.remove(bytes([number]))
            plain[number] = set(some)
            if some:
                listed.add(bytes([number]), some)
            if not number % 8:
                assert not asyncio.run(unbalanced(listed))
        counts = Counter(phrase for some in plain.values() for phrase in some)
        matching = [pair for pair in counts.items() if pair[0].casefold().startswith(prefix.casefold())]
        assert listed.top(prefix, count) == sorted(matching, key=lambda p: (-p[1], p[0].casefold(), p[0]))[:count]
        assert {phrase for _, phrase in listed.splits} <= set(listed.listed()) == set(counts)
    finally:
        phrases._BLOCK = block


@settings(deadline=None)
@given(
    st.lists(st.tuples(st.integers(0, 30), st.lists(words, max_size=4), st.sampled_from([0, 0, 8, 31])), max_size=80)
)
def test_the_guests_of_a_move_are_not_counted(changes):
    block, phrases._BLOCK = phrases._BLOCK, 2
    try:
        listed, plain, end = Phrases(), {}, 0
        for number, some, new_end in changes:
            listed.remove(key := bytes([0, number]))
            listed.add(key, some)
            plain[key], end = set(some), new_end if number % 4 == 0 else end
            listed.host(Move(0, end, 0, 1) if end else None, lambda move: filter(move.covers, plain))
            counts = Counter(phrase for key, some in plain.items() if key[1] >= end for phrase in some)
            assert listed.top("", 3) == sorted(counts.items(), key=lambda p: (-p[1], p[0].casefold(), p[0]))[:3]
            assert all(listed.count(phrase) == counts[phrase] for phrase in listed.counts)
    finally:
        phrases._BLOCK = block


def test_a_suggestion_during_a_move_does_not_go_through_its_guests(monkeypatch):
    listed, move, looked_at = Phrases(), Move(0, 1 << 16, 0, 1), []
    for number in range(20_000):
        listed.add(number.to_bytes(2), [f"order {number}"])
    listed.host(move, lambda _: listed.by_record)
    assert listed.top("o", 10) == []
    monkeypatch.setattr(Phrases, "count", lambda _, phrase: looked_at.append(phrase))
    listed.host(move, looked_at.append)
    assert listed.top("o", 10) == [] and len(looked_at) <= 4 * phrases._BLOCK


class Reads(dict):
    """Counts the phrases that are looked up."""

    count = 0

    def get(self, *given):
        self.count += 1
        return super().get(*given)


async def verified(records: int) -> Phrases:
    listed = Phrases()
    listed.counts = Reads()
    for number in range(records):
        listed.add(b"%d" % number, [f"own {number}", f"shared {number // 2}"])
    assert not await unbalanced(listed) and not await miscounted(listed)
    return listed


async def test_verification_reads_only_the_blocks_of_the_phrases_that_have_gone():
    listed = await verified(30_000)
    listed.remove(b"777")
    listed.counts.count = 0
    assert not await unbalanced(listed)
    assert 0 < listed.counts.count <= 4 * phrases._BLOCK


def keep_count(listed):
    listed.counts["shared 388"] += 1


def keep_unlisted(listed):
    listed.counts["own 777"] = 0


def keep_listed(listed):
    listed.blocks[-1].append(("own 777", "own 777"))


def keep_split(listed):
    listed.splits[0] = ("own 777", "own 777")


@pytest.mark.parametrize("skip", [keep_count, keep_unlisted, keep_listed, keep_split])
@pytest.mark.parametrize("says_so", [True, False])
async def test_any_part_of_a_removal_that_is_skipped_is_found(skip, says_so):
    listed = await verified(3000)
    notes = list(listed.recounted)
    listed.remove(b"777")
    skip(listed)
    if not says_so:
        listed.recounted = notes
    assert await unbalanced(listed)
