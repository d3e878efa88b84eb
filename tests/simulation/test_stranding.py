"""A majority of all nodes that has lost the voters goes on with no operator, and only then."""

import asyncio
import contextlib

import pytest

from efface.base.config import voters
from efface.placement.stranding import STRANDED_S, TURN_S
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within

RECORDS = [record("a", "canary", who="ada"), record("b", "text")]
SEVEN = {"nodes": 7, "voters": 3}


@pytest.fixture
def three_voters(monkeypatch):
    monkeypatch.setattr(voters, "MOST_VOTERS", 3)


def eras(shop):
    return {machine.era.number for machine in shop.world.machines.values() if machine.running}


async def erases(shop):
    with contextlib.suppress(TimeoutError):  # a call that meets its node's restart gets no answer
        return await asyncio.wait_for(shop.try_to_erase("ada"), 5)


@simulated(nodes=11)
async def test_six_of_eleven_nodes_go_on_without_five_voters(shop):
    await shop.store(*RECORDS)
    shop.lose(*shop.world.etcd.state.control[-5:])
    assert await within(60, lambda: erases(shop))


@pytest.mark.usefixtures("three_voters")
@pytest.mark.parametrize("shares_bundle", [True, False])
def test_voters_that_are_cut_off_serve_nobody_whom_the_rest_erase_and_then_rejoin(shares_bundle):
    @simulated(**SEVEN, shares_bundle=shares_bundle)
    async def script(shop):
        await shop.store(*RECORDS)
        old = "n1", "n2"
        shop.world.wires.cuts.append(lambda sender, to: (sender.node in old) != (to.node in old))
        erasure = await shop.through("n7").erase("ada")
        assert not await within(10, lambda: shop.through("n1").once("get_record", id="a"))
        shop.world.wires.cuts.clear()
        await shop.through("n1").certificate(erasure)
        assert await shop.through("n1").has_text("b", "text") and eras(shop) == {1}

    script()


@pytest.mark.usefixtures("three_voters")
@pytest.mark.parametrize("voters_return", [False, True])
@simulated(**SEVEN)
async def test_another_node_finishes_a_recovery_whose_node_dies(shop, voters_return):
    machines = shop.world.machines
    await shop.store(*RECORDS)
    for name in "n1", "n2":
        machines[name].kill(power=True)
    await reach("a secession", lambda: machines["n7"].disk.read_file("control/seceded"))
    shop.lose("n3")
    for name in ("n1", "n2") * voters_return:
        machines[name].start()
    assert await within(90, lambda: shop.through("n7").try_to_erase("ada"))


@pytest.mark.usefixtures("three_voters")
@pytest.mark.parametrize("fault", ["a short outage", "one node's links", "a minority apart", "a pause of all"])
@simulated(**SEVEN)
async def test_nothing_is_recovered_while_the_voters_serve_a_majority_or_are_soon_back(shop, fault):
    world, voting = shop.world, {"n1", "n2", "n3"}
    await shop.store(*RECORDS)
    if fault == "a short outage":
        for name in "n1", "n2":
            world.machines[name].kill(power=True)
        await asyncio.sleep(STRANDED_S - 5)
        for name in "n1", "n2":
            world.machines[name].start()
    elif fault == "one node's links":
        shop.cut(*(("n4", name) for name in voting))
    elif fault == "a minority apart":
        apart = {"n5", "n6", "n7"}
        world.wires.cuts.append(lambda sender, to: (sender.node in apart) != (to.node in apart))
    else:
        processes = [end.process for machine in world.machines.values() for end in machine.ends.values()]
        for process in processes:
            process.pauses += 1
        await asyncio.sleep(2 * STRANDED_S)
        for process in processes:
            world.loop.resume(process)
    await asyncio.sleep(STRANDED_S + 3 * TURN_S)
    assert eras(shop) == {0} and await shop.through("n1").try_to_erase("ada")
