"""Counts the entries, messages and writes that erasures cost outside the stores."""

import asyncio
import random
from collections import Counter
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.bells import Bells
from efface.base.errors import Refused
from efface.base.tasks import Signal
from efface.bundle.recovery_log.gate import FOLDER
from efface.bundle.tail import TAIL
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.state import ClusterState
from efface.server import erasing
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import simulated

SHAPE = {"shards": 4, "stores": 4, "workers": 2, "purge_interval_s": 120.0}


class Meter:
    def __init__(self, world):
        self.calls, self._world, self._start = Counter(), world, len(world.etcd.entries.raw)
        world.wires.taps.append(lambda sender, _, call: self._count(sender.role, call))

    def _count(self, role, call):
        if is_a(call, "Follow") and not call.follower:  # the renewal of a key's lease
            return
        self.calls[role, "Announce" if is_a(call, "Witness") and call.log_id else type(call).__name__] += 1

    def entries(self, kind=c.Command):
        entries = map(c.decode, self._world.etcd.entries.raw[self._start :])
        return sum(any(isinstance(command, kind) for command in entry.commands) for entry in entries)


async def timed(shop, person):
    began_s = shop.world.loop.now_s
    await shop.ask("erase", s.Erase([s.Target(person)]))
    return shop.world.loop.now_s - began_s


async def burst(shop, count, timed=timed):
    """At 133 a second. Returns the times to `blocked` in order."""
    rng, asked = random.Random(1), []
    for number in range(count):
        asked.append(asyncio.ensure_future(timed(shop, f"p{number}")))
        await asyncio.sleep(rng.expovariate(133))
    return sorted(await asyncio.gather(*asked))


@simulated(**SHAPE)
async def test_a_lone_erasure_takes_few_entries_and_wakes_few_processes(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.snapshot()
    await asyncio.sleep(2)
    await shop.other("other").ask("put_tenant", s.TenantSettings(1))  # wakes all, so no wait for the log runs out below
    await asyncio.sleep(1)
    meter = Meter(shop.world)
    with mock.patch.object(Bells, "ring", autospec=True, side_effect=Bells.ring) as ring:
        erasure = await shop.erase("ada")
        await asyncio.sleep(2.5)  # with no question after its status, each of which may wait for the bundle too
    assert meter.entries() <= 12 and meter.entries(c.Bundled) == 1
    assert ring.call_count <= 3 and not meter.calls["serve", "Follow"]
    assert meter.calls["store", "Follow"] <= 3 * SHAPE["stores"]  # a bell renews no wait, so each may run out once
    assert meter.calls["log", "AppendToBundle"] <= 3  # the tombstone, the reached records and the completion
    assert (await shop.ask("get_erasure", id=erasure)).state == "complete"
    for machine in shop.world.machines.values():  # a store that has been left asleep does not count as lagging
        assert not any(service.gauges()["efface_gate_lag_entries"] for _, service in machine.services.values())


@pytest.mark.parametrize("zones_apart_s", [0.0002, 0.002])
def test_a_burst_shares_entries_announcements_and_the_bundle_within_the_limit_on_blocked(zones_apart_s):
    @simulated(**SHAPE, latency_s=zones_apart_s / 2)
    async def script(shop):
        await shop.store(record("b", "text"))
        await shop.snapshot()
        meter = Meter(shop.world)
        took_s = await burst(shop, 1000)
        entries, calls = meter.entries(), meter.calls
        assert took_s[990] < 0.075 and entries < 260
        assert calls["log", "AppendToBundle"] + calls["serve", "AwaitBundle"] <= entries
        assert calls["log", "Announce"] + calls["serve", "Announce"] <= 3 * entries
        assert calls["store", "Follow"] + calls["serve", "Follow"] + calls["coordinator", "Follow"] < 2 * entries

    script()


@simulated(**SHAPE)
async def test_erasures_that_are_sent_one_after_another_wait_for_nothing(shop):
    await shop.store(record("b", "text"))
    assert max([await timed(shop, f"p{number}") for number in range(100)]) < 0.045


@simulated(**SHAPE)
async def test_an_erasure_is_announced_by_its_server_if_the_log_appender_cannot(shop):
    await shop.store(record("a", "secret", who="ada"))
    delay(shop, NEVER_S, lambda sender, _, call: sender.role == "log" and is_a(call, "Witness"))
    meter = Meter(shop.world)
    assert await timed(shop, "ada") < 0.2 and meter.calls["serve", "Announce"] == 3
    assert not await shop.found("secret")


@simulated(**SHAPE)
async def test_a_burst_of_redactions_waits_out_no_long_gap_and_has_no_node_sync_its_log(shop):
    async def redact(shop, name):
        began_s = shop.world.loop.now_s
        await shop.store(record(name, "less", revision=2, redact=True))
        return shop.world.loop.now_s - began_s

    await shop.store(*(record(f"p{number}", "text") for number in range(200)))
    meter = Meter(shop.world)
    took_s = await burst(shop, 200, redact)
    assert not meter.calls["log", "Keep"]
    assert 160 < meter.entries() < 220  # gaps of 12 ms make 125, and take no longer
    assert took_s[100] < 0.07 and took_s[189] < 0.09 and took_s[197] < 0.1


@simulated(**SHAPE)
async def test_no_node_syncs_its_log_during_a_burst_and_each_does_afterwards(shop):
    await shop.store(record("a", "text"))
    await asyncio.sleep(11)
    with mock.patch.object(LocalLog, "sync", autospec=True, side_effect=LocalLog.sync) as sync:
        await burst(shop, 1600)  # for longer than the time between two checkpoints
        assert not sync.called
        await asyncio.sleep(60)
    assert len({id(call.args[0]) for call in sync.call_args_list}) == 3


@simulated(**SHAPE)
async def test_blocked_waits_for_one_write_to_each_place_at_the_same_time_and_not_for_the_tail(shop):
    def slowly(store):
        replace, names = store.replace, written.setdefault(store, [])

        async def write(name, *rest):
            names.append(name)
            await asyncio.sleep(1000 if name == TAIL else 0.1)
            return await replace(name, *rest)

        return mock.patch.object(store, "replace", write)

    await shop.store(record("a", "text"))
    await shop.snapshot()
    await shop.erase("first")
    await asyncio.sleep(3)
    written = {}
    with slowly(shop.bundle), slowly(shop.archive):
        assert 0.1 < await timed(shop, "ada") < 0.15
    assert [sum(name.startswith(FOLDER) for name in names) for names in written.values()] == [1, 1]


@simulated(**SHAPE)
async def test_an_entry_wakes_no_task_whose_condition_it_leaves_false(shop):
    await shop.store(record("b", "text"))
    await asyncio.sleep(2)
    with mock.patch.object(Signal, "wait", autospec=True, side_effect=Signal.wait) as wait:
        began_s = shop.world.loop.now_s
        await burst(shop, 200)
    waits = Counter(call.kwargs["only_if"] for call in wait.call_args_list if "only_if" in call.kwargs)
    assert 0 < max(waits.values()) <= shop.world.loop.now_s - began_s + 2


@simulated(**SHAPE)
async def test_no_process_that_searches_wait_for_applies_a_command_for_each_tenant_of_a_purge(shop):
    def note(state, command):
        applied[id(state)] += not isinstance(command, c.Erase)
        apply(state, command)

    applied, apply, shops = Counter(), ClusterState.apply, [shop.other(f"t{number}") for number in range(200)]
    await asyncio.gather(*(each.store(record("a", "text", who="ada")) for each in shops))
    with mock.patch.object(ClusterState, "apply", note):
        erasures = await asyncio.gather(*(each.erase("ada") for each in shops))
        for each, erasure in zip(shops, erasures, strict=True):
            assert (await each.status_after(120, erasure)).state == "complete"
        for node in shop.world.machines:  # the statuses have announced the log's end, which these must reach
            assert not await shops[0].through(node).found("text")
    logged = [command for raw in shop.world.etcd.entries.raw for command in c.decode(raw).commands]
    assert sum(isinstance(command, c.LogReached) for command in logged) >= len(shops)
    assert 0 < max(applied.values()) < len(shops) / 2, applied


@simulated(nodes=1)
async def test_a_case_s_reference_is_parsed_once_and_still_checked_against_each_target(shop):
    with mock.patch.object(erasing, "ReferenceText", wraps=erasing.ReferenceText) as parsed:
        for person in "ada", "ben":
            await shop.ask("erase", s.Erase([s.Target(person)], reference="case of dorothea"))
        with pytest.raises(Refused, match="holds the id"):
            await shop.ask("erase", s.Erase([s.Target("dorothea")], reference="case of dorothea"))
    assert parsed.call_count == 1
