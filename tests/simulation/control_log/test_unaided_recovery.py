"""A majority of all nodes makes the control store anew with no operator, and ends what it has begun."""

import asyncio

import pytest

from efface.base.tasks import attempt
from efface.cluster.recovery import SECEDED
from tests.simulation.control_log.test_recovery import LOST, OLD_SIDE, apart
from tests.simulation.faults import Faults
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import reach, simulated, within, without_interim_snapshots

SEVEN = {"nodes": 7, "voters": 3}


@pytest.fixture
def three_voters(monkeypatch):
    monkeypatch.setattr("efface.base.config.voters.MOST_VOTERS", 3)


def seceded(shop):
    return [name for name, machine in shop.world.machines.items() if machine.disk.read_file(SECEDED)]


async def store_two(shop):
    await shop.store(record("a", "canary", who="ada"), record("b", "text"))


async def check_all_serve(shop, but=()):
    assert await within(300, lambda: shop.try_to_erase("ada"))
    for name in shop.world.machines:
        if name not in but:
            assert await within(300, lambda name=name: shop.through(name).has_text("b", "text")), name
    assert not await shop.found("canary")


@simulated(nodes=11)
async def test_six_of_eleven_nodes_go_on_without_five_voters(shop):
    await shop.store(record("a", "canary", who="ada"), record("b", "text"))
    shop.lose(*shop.world.etcd.state.control[-5:])

    async def erase_unless_a_node_restarts():
        """A real client would find its connection closed, where a simulated one waits for 20 s."""
        serving = [process for each in shop.world.machines.values() for process, _ in each.services.values()]
        erasing = asyncio.ensure_future(attempt(shop.try_to_erase("ada")))
        while not (erasing.done() or any(process.dead for process in serving)):
            await asyncio.wait([erasing], timeout=0.1)
        return not erasing.cancel() and erasing.result()

    assert await within(60, erase_unless_a_node_restarts)


@pytest.mark.usefixtures("three_voters")
@simulated(**SEVEN)
async def test_nodes_that_have_seceded_in_vain_come_back_though_the_voters_have(shop):
    await store_two(shop)
    delay(shop.clients, NEVER_S, lambda _, to, call: is_a(call, "Secede") and call.era and to.node == "n7")
    with Faults(shop.clients).cut(apart(OLD_SIDE)):
        await reach("a minority to secede", lambda: len(seceded(shop)) == 3)
    shop.world.wires.taps.clear()
    await check_all_serve(shop)
    assert not seceded(shop)


@pytest.mark.usefixtures("three_voters")
@pytest.mark.parametrize("has_invited", [False, True])
@simulated(**SEVEN)
async def test_another_node_begins_again_when_the_founder_dies(shop, has_invited):
    await store_two(shop)
    shop.lose(*LOST)
    await reach("the secession", lambda: len(seceded(shop)) == 5)
    await asyncio.sleep(5)
    if has_invited:
        delay(shop.clients, NEVER_S, lambda sender, to, _: (to.node, to.role) == ("n3", "log") and sender.node != "n3")
        await reach("all to enter the new era", lambda: not seceded(shop))
    shop.lose("n3")
    shop.world.wires.taps.clear()
    assert await within(300, lambda: shop.try_to_erase("ada"))
    for machine in map(shop.world.machines.get, OLD_SIDE):
        machine.gone, machine.holds = False, 0
        machine.start()
    await check_all_serve(shop)


@pytest.mark.usefixtures("three_voters")
@simulated(**SEVEN)
async def test_voters_that_come_back_on_empty_disks_count_as_lost(shop):
    await store_two(shop)
    for machine in map(shop.world.machines.get, LOST):
        machine.kill()
        machine.swap_disk()
        machine.start()
    await check_all_serve(shop)


@pytest.mark.usefixtures("three_voters")
@simulated(**SEVEN)
async def test_nobody_begins_for_a_cut_off_minority_or_for_voters_that_start_last(shop):
    await store_two(shop)
    with Faults(shop.clients).cut(apart(("n5", "n6", "n7"))):
        await asyncio.sleep(90)
    for machine in shop.world.machines.values():
        machine.kill()
    for machine in reversed(shop.world.machines.values()):
        machine.start()
        await asyncio.sleep(40)
    await check_all_serve(shop)
    assert shop.world.etcd.state.era.number == 0


@without_interim_snapshots()
@pytest.mark.usefixtures("three_voters")
@pytest.mark.parametrize("has_log", [False, True])
@simulated(**SEVEN)
async def test_nodes_of_two_eras_go_on_though_neither_has_a_majority(shop, has_log):
    """The founder dies when only two nodes have heard of its era, and perhaps before they have its log."""

    def is_held(sender, to, call):
        if is_a(call, "EnterEra"):
            return to.node not in ("n4", "n5")
        return not has_log and machines["n3"].era.number and (to.node, to.role) == ("n3", "log") and sender.node != "n3"

    machines = shop.world.machines
    await store_two(shop)
    delay(shop.clients, NEVER_S, is_held)
    with Faults(shop.clients).cut(apart(LOST)):
        await reach("two nodes to enter the new era", lambda: machines["n4"].era.number and machines["n5"].era.number)
        if has_log:
            await reach("one to start in it", lambda: not {"n4", "n5"} <= set(shop.world.etcd.state.awaited))
        shop.lose("n3")
        for name in "n4", "n5":
            machines[name].kill()
            machines[name].start()
    shop.world.wires.taps.clear()
    await check_all_serve(shop, but=["n3"])
