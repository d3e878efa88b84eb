"""The shards' entries in the recovery log: shared writes, the recorder's failover, fences and deletion."""

import asyncio
import itertools
import random
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.bundle.recovery_log import reading, segments
from efface.bundle.recovery_log.segments import CONTROL, Entry, Run
from efface.bundle.tail import Bundle
from efface.cluster.control import commands as c
from efface.cluster.etcd.calls import Standing
from efface.cluster.recording import calls
from tests.simulation import archive_faults
from tests.simulation.archive import SlowStore
from tests.simulation.bundle.test_recovery_records import recovery_records_of
from tests.simulation.bundling import bundled
from tests.simulation.faults import Faults
from tests.simulation.mirror_faults import place_away, unsettled
from tests.simulation.plain import record
from tests.simulation.restoring import destroy
from tests.simulation.scripted import PATIENCE_S, reach, simulated, within
from tests.simulation.slowness import stall
from tests.simulation.writes.test_following import deletion

BUCKET = "s3://bucket/second"


async def on_a_bucket_alone(shop):
    """Gives the mirror. With the bundle away, it takes every write."""
    await shop.store(record("first", "text"))
    await shop.world.until(lambda: unsettled(shop.world), PATIENCE_S)
    return shop.world.stores[BUCKET]


async def steady_writes(shop, seconds, rate):
    """Returns the time that each took. None may fail."""

    async def timed(number):
        began_s = shop.world.loop.now_s
        assert await shop.other(f"t{number % 8}").is_stored(record(f"r{began_s}-{number}", "text"))
        return shop.world.loop.now_s - began_s

    rng, sent = random.Random(0), []
    for number in range(int(seconds * rate)):
        sent.append(asyncio.ensure_future(timed(number)))
        await asyncio.sleep(rng.expovariate(rate))
    return sorted(await asyncio.gather(*sent))


async def open_tenants(shop):
    for number in range(8):
        await shop.other(f"t{number}").store(record("first", "text"))


@simulated(bundle_mirrors=BUCKET, shards=4, stores=2)
async def test_a_bucket_gets_at_most_fifty_writes_a_second_at_any_load(shop):
    mirror = await on_a_bucket_alone(shop)
    await open_tenants(shop)
    with patch.object(mirror, "swap", wraps=mirror.swap) as swap:
        began_s = shop.world.loop.now_s
        await steady_writes(shop, 2, 300)
    assert 30 < swap.call_count / (shop.world.loop.now_s - began_s) <= 51


@simulated(shards=4, stores=2)
async def test_a_bucket_with_no_mirror_gets_at_most_sixty_with_the_copies(shop):
    await shop.snapshot()
    shop.world.stores[BUCKET] = home = SlowStore(BUCKET, shop.world.random)
    await archive_faults.move_to(shop.world, s.Places(bundle_path=BUCKET))
    await open_tenants(shop)
    with patch.object(home, "swap", wraps=home.swap) as swap:
        began_s = shop.world.loop.now_s
        await steady_writes(shop, 2, 300)
    written = segments.own(call.args[0] for call in swap.call_args_list)
    assert 40 < len(written) / (shop.world.loop.now_s - began_s) <= 61


@simulated(bundle_mirrors=BUCKET)
async def test_a_write_that_a_bucket_holds_up_is_sent_again_with_the_next(shop):
    async def hold_up_one(name, data, tag):
        swap.side_effect = None
        await asyncio.sleep(5)
        return await SlowStore.swap(mirror, name, data, tag)

    mirror = await on_a_bucket_alone(shop)
    await open_tenants(shop)
    with place_away(shop.world, shop.bundle.place), patch.object(mirror, "swap", wraps=mirror.swap) as swap:
        await steady_writes(shop, 1, 20)
        swap.side_effect = hold_up_one
        assert max(await steady_writes(shop, 1, 20)) < 0.15 and not swap.side_effect


@pytest.mark.parametrize(("harm", "most_s"), [("kill", 0.1), ("pause", 0.3)])
@simulated(bundle_mirrors=BUCKET, shards=2)
async def test_a_recorder_that_dies_or_stands_still_holds_no_write_up_for_long(shop, harm, most_s):
    world = shop.world
    await on_a_bucket_alone(shop)
    await open_tenants(shop)
    asked = []

    def tap(sender, to, call):
        if isinstance(call, calls.RecordEntry):
            asked.append(to.node)
            return 1e6 if is_harmed and to.node == "n1" and harm == "pause" else None
        return None

    def refuse(_):
        raise Unavailable("it is dead")

    world.wires.taps.append(tap)
    handlers, is_harmed = world.machines["n1"].ends[Address("n1", "log")].handlers, True
    with patch.dict(handlers, {calls.RecordEntry: refuse} if harm == "kill" else {}):
        took_s = await steady_writes(shop, 6, 30)
    assert took_s[-1] < most_s and took_s[len(took_s) * 9 // 10] < 0.06
    is_harmed = False
    await steady_writes(shop, 3, 30)
    asked.clear()
    await steady_writes(shop, 1, 30)
    assert set(asked) == {"n1"}


@simulated(bundle_mirrors=BUCKET, shards=4)
async def test_writes_and_erasures_share_one_recorder_again_soon_after_it_has_stood_still(shop):
    async def erase_steadily():
        for number in itertools.count():
            shop.world.spawn(shop.through("n3").erase(f"person{number}"))
            await asyncio.sleep(0.02)

    mirror = await on_a_bucket_alone(shop)
    await open_tenants(shop)
    shop.world.spawn(erase_steadily())
    writing = shop.world.spawn(steady_writes(shop.through("n2"), 6, 100))
    await asyncio.sleep(1)
    await stall([shop.world.machines["n1"]], 1.0)
    await asyncio.sleep(1.5)
    with patch.object(mirror, "swap", wraps=mirror.swap) as swap:
        await asyncio.sleep(2)
    assert 60 < swap.call_count <= 2 * 51
    await writing


@pytest.mark.parametrize("mirrors", ["", BUCKET])
def test_a_recorder_that_is_cut_off_acknowledges_no_entry_that_a_new_primary_has_not_read(mirrors):
    @simulated(bundle_mirrors=mirrors)
    async def script(shop):
        world = shop.world
        await shop.store(record("first", "text"))
        await world.until(lambda: unsettled(world), PATIENCE_S)
        old, position = shop.shards[0], world.etcd.state.position
        log = world.machines[old.primary].ends[Address(old.primary, "log")]

        def record_late(number):
            call = calls.RecordEntry(position, Entry(0, 0, old.term, number, b"late"))
            return world.loop.start(log.process, attempt(succeeds(log.handlers[calls.RecordEntry](call))))

        assert await record_late(1000)
        with Faults(shop.clients).cut(lambda a, b: (a.node == old.primary) != (b.node == old.primary)):
            await reach("a new primary", lambda: shop.shards[0].term > old.term)
            await shop.through(shop.shards[0].primary).store(record("second", "text"))
            await asyncio.sleep(2)
            assert not await record_late(1001)

    script()


async def succeeds(work):
    await work
    return True


@pytest.mark.parametrize("mirrors", ["", BUCKET])
def test_segments_go_once_checkpoints_cover_them_and_an_idle_cluster_writes_none(mirrors):
    @simulated(bundle_mirrors=mirrors, shards=2)
    async def script(shop):
        await open_tenants(shop)
        await shop.store(record("hers", "text", who="ada"), record("gone", "text"))
        taken = await shop.snapshot()
        await shop.store(deletion("gone"))
        await shop.certificate(await shop.erase("ada"))
        await asyncio.sleep(150)
        everything = 2 * CONTROL - 1
        for store in shop.world.stores.values():
            assert not segments.own(store.objects, everything if store.place == BUCKET else 0)
        await shop.restore(taken)
        await shop.store(record("new", "text"))
        assert not await shop.text("hers") and not await shop.text("gone")

    script()


@simulated()
async def test_a_segment_in_a_folder_does_not_go_with_what_it_gained_after_it_was_read(shop):
    await asyncio.sleep(35)  # so that the first checkpoint comes early in the segment's life
    for number in range(60):
        await shop.store(record(f"r{number}", "text"))
        await asyncio.sleep(1)
        assert len({recovery_record.key for recovery_record in recovery_records_of(shop)}) == number + 1


@simulated()
async def test_a_damaged_segment_is_shown_and_goes_after_the_next_checkpoints(shop):
    await shop.store(record("a", "text"))
    shop.bundle.objects[name := segments.new_name(CONTROL | 1)] = bytes(100)

    async def is_shown():
        return "damaged" in " ".join((await shop.once("cluster")).warnings)

    assert await within(20, is_shown)
    assert await within(PATIENCE_S, lambda: name not in shop.bundle.objects)
    await asyncio.sleep(5)
    assert not await is_shown()


@pytest.mark.parametrize("abandon", [False, True])
@simulated()
async def test_a_move_takes_along_what_only_the_recovery_log_has(shop, abandon):
    world = shop.world
    await shop.store(record("gone", "text"), record("kept", "text"))
    await shop.snapshot()
    await shop.store(deletion("gone"))
    old = shop.bundle
    before = (await anext(reading.entries_by_shard([Bundle.of(world.config, old)], [0])))[1].entries
    copied = set()
    world.stores["/new"] = new = SlowStore("/new", world.random)
    with patch.object(new, "swap", wraps=new.swap) as swap:
        await shop.ask("move_snapshots", s.Places(bundle_path="/new", abandon=abandon))
        await reach(
            "the move", lambda: archive_faults.places_of(world)[1] == "/new" and not world.etcd.state.snapshots.moving
        )
    for name, data, _ in (call.args for call in swap.call_args_list):
        copied.update(segments.entries_in(Bundle.of(world.config, new), data) if segments.own([name]) else ())
    assert before and copied.issuperset(before) and not segments.own(old.objects)


def forked_erasure(world, record_id, after):
    """A run as a node that has had another entry at that position would have recorded it."""
    tenant, state = world.digests.tenant("tenant"), world.etcd.state
    digest = world.digests.of(tenant, "record", record_id)
    erase = c.Erase(tenant, state.tenants[tenant].sealed_name, digest, b"\1", None, "admin")
    previous = c.link_of(world.etcd.entries.raw[after - 1])
    raw = c.encode(c.Entry(c.FORMAT, after + 1, previous, 0, 0, [erase]))
    run = Run(state.bundle.origin, state.bundle.generation, after, previous, [raw])
    store = world.stores[world.config.settings.bundle_path]
    store.objects[segments.new_name(CONTROL)] = segments.frame(Bundle.of(world.config, store), 0, [run])
    return erase


@pytest.mark.parametrize("finder", ["the collector", "a restore", "a bare majority"])
@simulated()
async def test_an_erasure_that_only_a_forked_run_has_is_kept(shop, finder):
    world = shop.world
    await shop.store(record("hers", "text"), record("kept", "text"))
    taken = await shop.snapshot()
    await asyncio.sleep(3)
    erase = forked_erasure(world, "hers", world.etcd.state.position - 2)
    if finder == "the collector":
        await asyncio.sleep(20)
    elif finder == "a restore":
        await shop.restore(taken)
    else:
        destroy(world)
        for machine in world.machines.values():
            machine.holds, machine.standing = 0, Standing(unvouched=True)
            machine.start()
    await reach("an answer", lambda: shop.once("get_record", id="kept"), 0.05)
    assert not await shop.text("hers") and erase in await bundled(world, c.Erase)
