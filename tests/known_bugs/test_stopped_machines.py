"""A machine that looks stopped, or that cannot tell that it was."""

from efface.base.net import wire
from efface.base.tasks import attempt
from tests.known_bugs.marks import known_bug
from tests.simulation import network, restoring
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, reach, simulated
from tests.simulation.test_eviction import store_of


@known_bug("clocks_stood_still")
@simulated(nodes=1)
async def test_a_replaced_machine_whose_clocks_stood_still_serves_nobody_erased(shop):
    await shop.store(record("a", "canary", who="ada"), record("b", "text"))
    taken, loop, machine = await shop.snapshot(), shop.world.loop, shop.world.machines["n1"]
    machine.freeze()
    frozen_s = loop.now_s
    old = Tenant(await restoring.restore(shop.clients, (taken, 0)))
    await shop.certificate(await shop.erase("ada"))
    missed_s = loop.now_s - frozen_s
    for env in machine.envs.values():
        env.uptime_s = lambda: loop.now_s - missed_s
    machine.thaw()
    assert not await attempt(old.once("get_record", id="a"))


def reject_connections(wires, node):
    """To the node and from it, as a firewall does. The simulated etcd goes by the links to supervisors."""
    deliver = wires.deliver

    def reject(era, sender, to, kind, body, answer):
        if sender.node != to.node and node in (sender.node, to.node):
            answer(wire.UNAVAILABLE, network._NOT_LISTENING)
        else:
            deliver(era, sender, to, kind, body, answer)

    wires.deliver = reject
    wires.cuts.append(lambda *ends: any(end.node == node for end in ends) and "supervisor" in {e.role for e in ends})


@known_bug("firewall_looks_stopped")
@simulated(nodes=4)
async def test_no_erasure_completes_while_a_removed_node_behind_a_firewall_has_its_key(shop):
    await shop.store(record("a", "canary", who="ada"))
    node = shop.shards[0].members[-1]
    store, shop = store_of(shop, node), shop.through(shop.shards[0].primary)
    reject_connections(shop.world.wires, node)
    await shop.ask("remove_node", id=node)
    erasure = await shop.erase("ada")
    await reach("its key to be destroyed", lambda: shop.world.etcd.state.nodes[node].revoked_at)
    status = await shop.status_after(60, erasure)
    assert status.state != "complete" or store.dead
