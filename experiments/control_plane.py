"""CPU time of the control plane's own work at 120 and 1,000 nodes: `python -m experiments.control_plane`."""

import asyncio
import random
import time
from collections.abc import Callable
from types import SimpleNamespace

import msgspec

from efface.base.config.settings import Settings
from efface.cluster.control import commands as c
from efface.cluster.control.keyring import threshold_of
from efface.cluster.control.state import ClusterState
from efface.placement import balance, health, load, plan, voters
from tests.placement.model import apply, founded, join, member, settle

TENANTS = 50_000


def cost_ms(work: Callable[[], object], repeats: int = 5) -> float:
    def once() -> float:
        began_s = time.process_time()
        work()
        return (time.process_time() - began_s) * 1000

    return min(once() for _ in range(repeats))


def mirror_of(state: ClusterState) -> SimpleNamespace:
    net = SimpleNamespace(handle=lambda *_: None)
    return SimpleNamespace(
        state=state, on_command=[], env=SimpleNamespace(node="n0", net=net, settings=Settings(workers=4, stores=4))
    )


def deal(state: ClusterState, name: str) -> None:
    secret, keepers = state.nodes[name].secret, state.shareholders
    follows, hashes = state.dealt_at(secret), (bytes(32),) * len(keepers)
    apply(state, c.OpenDealing(secret, follows, not follows, keepers, threshold_of(len(keepers)), hashes))
    apply(state, c.ConfirmDealing(secret, state.position))


async def measure(nodes: int, shards: int) -> dict[str, float]:
    rng, found = random.Random(1), {}
    found["found the cluster, ms"] = cost_ms(lambda: founded(nodes, shards), 1)
    state = founded(nodes, shards)
    for name in state.nodes:
        apply(state, c.Restarted(name, 1, False))
        deal(state, name)
    apply(state, *(c.PutTenant(rng.randbytes(16), bytes(40), 1, 64) for _ in range(TENANTS)))
    found["the state, MB"] = len(state.encode()) / 1e6
    found["encode the state, ms"] = cost_ms(state.encode)
    found["apply a restart, ms"] = cost_ms(lambda: apply(state, c.Restarted("n7", rng.getrandbits(62), False)))
    found["apply a clean stop, ms"] = cost_ms(lambda: apply(state, c.Stopping("n8", 1)))
    found["deal every key again, ms"] = cost_ms(lambda: [deal(state, name) for name in state.nodes], 1)

    state = founded(nodes, shards)
    watcher = health.Health(mirror_of(state))
    meter, zone = load.Meter(mirror_of(state), watcher), set(list(state.nodes)[2::3])
    loads = [load.Load(rng.randint(4_000_000, 16_000_000), rng.uniform(50, 450)) for _ in range(shards)]
    reports = {name: load.Report(name, 0, {}, []) for name in state.nodes}
    for number, shard in enumerate(state.shards):
        for name in shard.wanted:
            reports[name].shards[number] = loads[number]
    for report in reports.values():
        meter._hear(report)
    survey = meter.survey()
    weights, settings = balance.weights(survey), Settings(workers=4, stores=4)

    def balance_once() -> None:
        present = plan.staying(state, ())
        balance.move_replicas(state, present, balance.weights(meter.survey()))
        balance.even_primaries(state, set(present))
        balance.spread_tenants(state, survey, settings)
        balance.shards_to_avoid(weights)

    def oversee(lost: set[str]) -> None:
        plan.replace_replicas(state, lost, lost, weights)
        plan.revocations(state, lost, lost, True)
        voters.next_change(state, dict.fromkeys(lost, voters.AWAY_S), lost)

    def unevenness() -> float:
        carried = balance.node_loads(state, weights).values()
        return max(carried) * len(state.nodes) / sum(carried)

    found["heaviest node over the mean, at first"] = unevenness()
    found["copies to even it out"] = settle(state, weights)
    found["heaviest node over the mean, then"] = unevenness()
    found["a balancing step, ms (1 a second)"] = cost_ms(balance_once)
    found["an oversight step, ms (2 a second)"] = cost_ms(lambda: oversee(set()))
    found["an oversight step with a zone lost, ms"] = cost_ms(lambda: oversee(zone))
    found["describe the cluster, ms"] = cost_ms(lambda: (plan.problems(state, ()), plan.changes(state)))
    beats = [health.Heartbeat(name) for name in state.nodes if name not in zone]
    for _ in range(100):
        await watcher._count()
    for beat in beats:
        watcher._heard(beat)
    found["heartbeats a second, at each control node"] = nodes / health.HEARTBEAT_S / health.slowdown(state)
    answering_ms = cost_ms(lambda: [msgspec.msgpack.encode(watcher._heard(beat)) for beat in beats])
    found["answer one with a zone lost, us"] = answering_ms * 1000 / len(beats)
    found["load reports a second, at the leader"] = nodes / load.REPORT_S / health.slowdown(state)
    for number in range(nodes, nodes + nodes // 10):
        join(state, member(number))
    found["copies after adding a tenth more nodes"] = settle(state, weights)
    return found


def main() -> None:
    sizes = (120, 120), (120, 1024), (1000, 1024)
    columns = [asyncio.run(measure(*size)) for size in sizes]
    print(f"{'nodes x shards':45}", *(f"{f'{nodes} x {shards}':>12}" for nodes, shards in sizes))
    for name in columns[0]:
        print(f"{name:45}", *(f"{column[name]:12.2f}" for column in columns))


main()
