"""Reading the recovery log costs a bucket about as much as the log is long, whatever the shards, nodes and failures."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest

from efface.base.net.rpc import Address
from efface.base.tasks import attempt_all
from efface.base.versions import SPOKEN
from efface.bundle.recovery_log import reading, segments
from efface.bundle.recovery_log.gate import FOLDER
from efface.bundle.recovery_log.segments import Run
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.tail import Bundle
from efface.cluster.control import commands as c
from efface.cluster.recording import calls
from tests.set_up import need
from tests.simulation.bundle.test_recovery_records import manifests_of
from tests.simulation.loop import current
from tests.simulation.mirror_faults import place_away
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.upgrades.test_versions import finish, install
from tests.simulation.world import PREVIOUS

SHARDS = 12
IN_BUCKET = {"shards": SHARDS, "bundle_path": "s3://bucket/bundle", "bucket_calls_per_s": 1000}


class Watch:
    """Counts the calls for segments from now on. It can delay them, and refuse some."""

    def __init__(self, shop, refused=0.0, late_s=0.0):
        self.gets, self.listings, store = Counter(), Counter(), shop.bundle
        get, names = store.get, store.names

        async def watched_get(name):
            if segments.own([name]) and name in store.objects:
                self.gets[current().name] += 1
                await asyncio.sleep(late_s)
                if shop.world.random.random() < refused:
                    raise ArchiveError("SlowDown")
            return await get(name)

        async def watched_names(folder):
            self.listings[current().name] += folder == FOLDER
            return await names(folder)

        store.get, store.names = watched_get, watched_names


async def lengthen_log(shop, erases=False):
    """Returns the number of its segments. Most have entries of several shards."""

    async def write(number):
        for at in range(100):
            await shop.other(f"t{number}").store(record(f"r{at}", "text"))
            if erases and not number:
                await shop.erase(f"p{at}")

    await asyncio.gather(*map(write, range(SHARDS)))
    return need(len(names := segments.own(shop.bundle.objects)) > 150 and len(names) // 2, "a long log")


async def restart(shop, *names):
    for machine in shop.world.machines.values():
        machine.kill(power=True)
    for name in names or shop.world.machines:
        shop.world.machines[name].start()


def have_folded(shop):
    shards = shop.world.etcd.state.shards
    return all(its.folded[1] == shards[shard].term > 1 for shard, its in manifests_of(shop))


def read(shop, shard, node="n1"):
    """From the recorder that all share."""
    call = calls.ReadEntries(shop.world.etcd.state.position, shard, False)
    return shop.world.machines[node].ends[Address(node, "store")].call(Address(node, "log"), call, 100)


@pytest.mark.parametrize(("refused", "late_s"), [(0, 0), (0.25, 0), (0, 3)], ids=["well", "throttled", "slow"])
@simulated(**IN_BUCKET)
async def test_the_shards_of_a_failover_read_each_segment_once(shop, refused, late_s):
    count, watch = await lengthen_log(shop), Watch(shop, refused, late_s)
    await restart(shop, "n1", "n2")
    assert await within(60, lambda: have_folded(shop))
    assert watch.gets.total() < 3 * count  # the collector reads them too
    assert watch.listings.total() < 2 * SHARDS


@pytest.mark.parametrize("mishap", ["power cut", "no bucket"])
@simulated(**IN_BUCKET, nodes=5)
async def test_another_recorder_reads_if_the_first_cannot_go_on(shop, mishap):
    await lengthen_log(shop)
    watch, world = Watch(shop, late_s=1), shop.world
    await restart(shop)
    need(await within(30, lambda: watch.gets["n1/log/0"] > 20, 0.1), "a read to begin")
    with place_away(world, shop.bundle.place, "n1"):
        if mishap == "power cut":
            world.machines["n1"].kill(power=True)
        assert await within(60, lambda: all(its.folded[1] > 1 for _, its in manifests_of(shop)))


@simulated(**IN_BUCKET)
async def test_a_read_finds_what_was_acknowledged_while_an_earlier_read_was_under_way(shop):
    await lengthen_log(shop)
    Watch(shop, late_s=1)
    [shard] = shop.world.etcd.state.tenants[shop.world.digests.tenant("t0")].shards
    first = read(shop, shard)
    await asyncio.sleep(0.5)
    await shop.other("t0").store(record("later", "text"))
    need(not first.done(), "the first read to be under way")
    second = read(shop, shard)
    assert (await second).entries[-1].number > (await first).entries[-1].number


@simulated(**IN_BUCKET)
async def test_requests_that_do_not_fit_in_one_round_get_all_their_entries(shop):
    await lengthen_log(shop)
    whole = await attempt_all(read(shop, shard) for shard in range(SHARDS))
    with patch("efface.cluster.recording.rounds.ROUND_BYTES", 30_000):
        assert await attempt_all(read(shop, shard) for shard in range(SHARDS)) == whole
    need(sum(entry.size for its in whole for entry in its.entries) > 100_000, "more than a round takes")


@patch("efface.cluster.recording.recorder.REPLY_BYTES", 1000)
@simulated(**IN_BUCKET)
async def test_a_shard_with_too_much_for_a_reply_reads_by_itself_and_asks_no_other_voter(shop):
    await lengthen_log(shop)
    asked = set()
    shop.world.wires.taps.append(lambda _, to, call: asked.add(to.node) if type(call) is calls.ReadEntries else None)
    await restart(shop, "n1", "n2")
    assert await within(60, lambda: have_folded(shop))
    assert asked == {"n1"} and not any(its.has_gap for _, its in manifests_of(shop))


@simulated(**IN_BUCKET, nodes=5)
async def test_a_node_that_starts_reads_only_the_segments_that_the_tail_lacks(shop):
    count, watch = await lengthen_log(shop, erases=True), Watch(shop)
    await asyncio.sleep(3)
    await restart(shop)
    await shop.settle()
    assert all(watch.gets[f"n{number}/log/0"] < count / 10 for number in range(2, 6))


@simulated(**IN_BUCKET, speaks=PREVIOUS)
async def test_the_earlier_release_can_find_each_segment(shop):
    await lengthen_log(shop, erases=True)
    assert all(name.count("-") == 2 for name in segments.own(shop.bundle.objects))


@simulated(**IN_BUCKET, speaks=PREVIOUS)
async def test_the_earlier_release_can_find_the_entry_that_finishes_the_upgrade(shop):
    await shop.store(record("r", "text"))
    await install(shop.clients, SPOKEN)
    await finish(shop.world)
    await shop.erase("ada")
    bundle = Bundle.of(shop.world.machines["n1"].config, shop.bundle)
    names = [name for name in await reading.control_names(shop.bundle) if name.count("-") == 2]
    runs = [run async for _, opened in reading.read(bundle, names) for run in opened.records if type(run) is Run]
    assert any(c.decode(raw).format == SPOKEN.newest for run in runs for raw in run.entries)


@simulated(**IN_BUCKET)
async def test_no_store_process_writes_segments_of_its_own_to_a_bucket_that_is_late_for_all(shop):
    await lengthen_log(shop)
    writers, swap = set(), shop.bundle.swap

    def watched_swap(name, *arguments):
        if segments.own([name]):
            writers.add(current().name.split("/")[1])
        return swap(name, *arguments)

    shop.bundle.swap, shop.world.bucket_capacity.latency_s = watched_swap, 1.5
    await attempt_all(shop.other(f"t{number}").is_stored(record("later", "text")) for number in range(SHARDS))
    assert writers == {"log"}
