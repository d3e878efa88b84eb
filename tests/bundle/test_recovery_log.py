"""The recovery log's segments and gate, on a real folder."""

import asyncio
import os
from unittest.mock import patch

import pytest

from efface.bundle import succession
from efface.bundle.recovery_log import gate, reading, runs, segments
from efface.bundle.recovery_log.segments import CONTROL, TWICE_BYTES, Entry, Run
from efface.bundle.stores.objects import ArchiveError, Conflict
from efface.bundle.stores.places import environment_for
from efface.bundle.tail import Tail, link_of
from tests.bundle.test_tail import ENTRIES, bundle_in, filled, flipped, short_waits  # noqa: F401


async def entries_in(bundle):
    return (await anext(reading.entries_by_shard([bundle], [0])))[1]


def entry(number, size=10, shard=0):
    return Entry(shard, 0, 1, number, bytes([number]) * size)


def run(after, *entries, previous=None, generation=0, origin="o"):
    return Run(origin, generation, after, previous or link_of(b"%d" % after), [b"%s" % each for each in entries])


def test_a_torn_end_is_no_damage_and_loses_no_earlier_frame(tmp_path):
    bundle = bundle_in(tmp_path)
    first, second = (segments.frame(bundle, number, [entry(number)]) for number in range(2))
    for length in range(len(second) + 1):
        found = segments.contents_of(bundle, first + second[:length])
        assert found == ([entry(0), entry(1)][: 1 + (length >= len(second) // 2)], True)
    assert segments.contents_of(bundle, first + bytes(len(second))) == ([entry(0)], True)


@pytest.mark.parametrize("size", [10, TWICE_BYTES])
def test_a_flipped_bit_costs_a_small_frame_nothing_and_shows_in_a_large_one(tmp_path, size):
    bundle, entries = bundle_in(tmp_path), [entry(0), entry(1, size), entry(2, size)]
    data = b"".join(segments.frame(bundle, number, [each]) for number, each in enumerate(entries))
    for at in [at for at in range(len(data)) if size == 10 or at % size < 600 or at > len(data) - 600]:
        found = segments.contents_of(bundle, flipped(data, at))
        assert found == (entries, True) or (size > 10 and not found.is_whole and len(found.records) == 2)


@pytest.mark.parametrize("data", [b"", bytes(300), b"efface-frame-1\n" * 9])
def test_a_segment_with_no_frame_is_damaged(tmp_path, data):
    assert segments.contents_of(bundle_in(tmp_path), data) == ([], False)


def test_another_clusters_segment_does_not_open(tmp_path):
    data = segments.frame(bundle_in(tmp_path, "other"), 0, [entry(1)])
    assert segments.contents_of(bundle_in(tmp_path), data) == ([], False)


def test_an_append_takes_one_sync_and_never_makes_or_overwrites_a_file(tmp_path):
    async def main():
        store = bundle_in(tmp_path).store
        await store.swap("log/one", b"ab", None)
        await store.swap("log/gate", b"open", None)
        with patch("os.fdatasync", wraps=os.fdatasync) as data_sync, patch("os.fsync", wraps=os.fsync) as sync:
            assert (await store.append(["log/one"], b"cd", 2, "log/gate")).data == b"open"
        assert data_sync.call_count + sync.call_count == 1
        for name, at in ("log/one", 2), ("log/one", 5), ("log/two", 0):
            with pytest.raises(Conflict):
                await store.append([name], b"ef", at, "log/gate")
        assert (await store.get("log/one")).data == b"abcd" and len(await store.names("log")) == 2

    asyncio.run(main())


def test_a_reader_of_one_shard_fetches_only_the_segments_that_may_hold_it(tmp_path):
    async def main():
        bundle = bundle_in(tmp_path)
        for records in [entry(2), entry(1, shard=5)], [entry(1), entry(2)], [entry(3, shard=5)], [run(0, b"1")]:
            name = segments.new_name(sum({record.mask for record in records}))
            await bundle.store.swap(name, segments.frame(bundle, 0, records), None)
        with patch.object(bundle.store, "get", wraps=bundle.store.get) as get:
            assert await entries_in(bundle) == ([entry(1), entry(2)], True)
        assert get.call_count == 2

    asyncio.run(main())


@pytest.mark.parametrize("fate", ["missed once", "missed always", "deleted", "unmounted"])
def test_a_listed_segment_counts_as_deleted_only_once_a_listing_with_the_gate_lacks_it(tmp_path, fate):
    async def main():
        bundle, name = bundle_in(tmp_path / "place"), segments.new_name(1)
        store, get, missed = bundle.store, bundle.store.get, []
        await gate.swap(bundle, gate.Gate("o", 0, True), None)
        await store.swap(name, segments.frame(bundle, 0, [entry(1)]), None)

        async def missing(name):
            if missed and fate == "missed once":
                return await get(name)
            missed.append(name)
            await store.delete({"deleted": [name], "unmounted": [name, gate.GATE]}.get(fate, []))
            return None

        with patch.object(store, "get", missing):
            return await entries_in(bundle)

    if fate == "unmounted":
        with pytest.raises(ArchiveError, match="has gone"):
            asyncio.run(main())
    else:
        assert asyncio.run(main()) == ([entry(1)] * (fate == "missed once"), fate != "missed always")


def test_runs_continue_a_log_by_their_links_and_the_longest_branch_wins():
    overlapping = [run(3, b"4", b"5"), run(1, b"2", b"3"), run(2, b"3", b"4")]
    forked, past_a_gap = run(2, b"other"), run(7, b"8")
    assert runs.continuation(link_of(b"2"), [forked, past_a_gap, *overlapping]) == [b"3", b"4", b"5"]
    assert runs.continuation(link_of(b"unknown"), overlapping) == []
    ours, tail = run(0, b"1", generation=2), Tail("o", 3, reached=2)
    assert runs.counting(tail, [ours, run(0, b"1", generation=1), run(0, b"1", generation=2, origin="drill")]) == [ours]


def test_a_claim_closes_each_gate_and_takes_what_only_a_mirror_has(tmp_path):
    async def main():
        (bundle, tail), mirror = await filled(tmp_path / "home"), bundle_in(tmp_path / "mirror")
        await gate.swap(mirror, gate.Gate(tail.origin, tail.generation, True, mirror="mark"), None)
        last = Run(tail.origin, tail.generation, tail.position, tail.link, [b"next"])
        stray = Run(tail.origin, tail.generation, 1, link_of(ENTRIES[0]), [ENTRIES[1], b"forked"])
        name = segments.new_name(CONTROL | 1)
        await mirror.store.swap(name, segments.frame(mirror, 0, [last, stray, entry(1)]), None)
        claimed = await succession.claim(bundle, mirrors=[mirror])
        assert (claimed.position, claimed.entries[-1]) == (tail.position + 1, b"next")
        assert await runs.strays(bundle, claimed, [last, stray]) == [b"forked"]
        assert (await entries_in(bundle)).entries == [entry(1)]
        for place in bundle, mirror:
            found = (await gate.read(place)).gate
            assert (found.generation, found.is_open) == (claimed.generation, False)

    asyncio.run(main())


def test_a_bucket_with_an_endpoint_of_its_own_gets_no_general_key():
    general = {
        "AWS_ENDPOINT_URL": "https://one",
        "AWS_ACCESS_KEY_ID": "a",
        "AWS_SECRET_ACCESS_KEY": "s",
        "no_proxy": "*",
    }
    own = {"AWS_ENDPOINT_URL__MY_2ND_B": "https://two", "AWS_ACCESS_KEY_ID__MY_2ND_B": "b"}
    assert environment_for("s3://first/x", general | own) == general | own
    found = environment_for("s3://my-2nd.b/x", general | own)
    assert found == {"AWS_ENDPOINT_URL": "https://two", "AWS_ACCESS_KEY_ID": "b", "no_proxy": "*"}
    with pytest.raises(ArchiveError, match="AWS_SESSION_TOKEN"):
        environment_for("s3://my-2nd.b/x", general | own | {"AWS_SESSION_TOKEN": "t"})


@pytest.mark.timeout(20)
def test_a_peek_at_a_tail_that_hangs_does_not_wait(tmp_path):
    os.mkfifo(tmp_path / "tail")
    assert not bundle_in(tmp_path).store.peek("tail", 256)


def test_a_copy_is_dropped_for_room_only_if_its_segment_has_all_its_bytes(tmp_path):
    async def main():
        store, kept = bundle_in(tmp_path).store, []
        for first, stays in (b"ab", False), (b"abc", False), (b"a", True), (b"xb", True), (None, True):
            name = segments.new_name(1)
            await store.swap(segments.copy_of(name), b"ab", None)
            if first:
                await store.swap(name, first, None)
            kept += [name] * bool(first) + [segments.copy_of(name)] * stays
        await reading.drop_copies(store)
        assert await segments.names_in(store) == sorted(kept)

    asyncio.run(main())
