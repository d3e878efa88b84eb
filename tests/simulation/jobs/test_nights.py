"""When the nightly job runs."""

import asyncio

import pytest

from efface.api.limits import PROBE_TENANT
from efface.shard.jobs.nightly import DAY_MS
from tests.simulation.machine import EPOCH_MS
from tests.simulation.plain import Plain, record
from tests.simulation.scenarios import scenario

HOUR_S = 3600
NIGHT_S = 2 * HOUR_S  # the default of `nightly_at`
alone = scenario(nodes=1, builtin_workers=False)


def set_clock(world, second_of_day):
    """Forwards, to the next such time."""
    [machine] = world.machines.values()
    machine.skew_ms += (1000 * second_of_day - EPOCH_MS - machine.skew_ms - int(world.loop.now_s * 1000)) % DAY_MS


async def restart(world, down_s):
    world.machines["n1"].kill()
    await asyncio.sleep(down_s)
    world.machines["n1"].start()


async def at_noon(clients):
    """With one record that has yet to be condensed."""
    plain = Plain(clients)
    set_clock(clients.world, 12 * HOUR_S)
    await asyncio.sleep(30)
    await plain.store(record("r", "text"))
    return plain


@alone
async def test_a_new_time_needs_no_restart(clients):
    plain = await at_noon(clients)
    await plain.ask("put_settings", {"nightly_at": "11:00"})
    assert await plain.work(30) == []
    set_clock(clients.world, 23 * HOUR_S - 1)
    await plain.ask("put_settings", {"nightly_at": "23:00"})
    assert len(await plain.work(30)) == 1


@alone
async def test_it_can_be_turned_off_and_on_with_no_restart(clients):
    plain = await at_noon(clients)
    await plain.ask("put_settings", {"nightly_at": ""})
    set_clock(clients.world, NIGHT_S - 10)
    assert await plain.work(60) == []
    await plain.ask("put_settings", {"nightly_at": "02:00"})
    assert await plain.work(30) == []
    set_clock(clients.world, NIGHT_S - 10)
    assert len(await plain.work(60)) == 1


@alone
async def test_the_canaries_of_the_probe_are_not_condensed(clients):
    plain, world = await at_noon(clients), clients.world
    await world.until(lambda: world.digests.tenant(PROBE_TENANT) not in world.etcd.state.tenants, 300)
    set_clock(world, NIGHT_S - 10)
    await asyncio.sleep(30)
    jobs = await plain.lease()
    assert [job.tenant for job in jobs] == [plain.tenant]
    await plain.complete(*jobs)


@pytest.mark.parametrize("down_s", [2, 5 * HOUR_S])
def test_a_night_that_passes_in_an_outage_is_made_up_for_once(down_s):
    @alone
    async def script(clients):
        plain = await at_noon(clients)
        set_clock(clients.world, NIGHT_S - 1)
        await restart(clients.world, down_s)
        assert len(await plain.work(60)) == 1
        await plain.store(record("later", "text"))
        await restart(clients.world, 2)
        assert await plain.work(60) == []

    script()
