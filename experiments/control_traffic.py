"""Calls a second that reach the leading control node of an idle simulated cluster, before and after a zone is lost.

Run as `python -m experiments.control_traffic NODES`. It runs the real roles; etcd's own traffic is not counted.
"""

import asyncio
import signal
import sys
from collections import Counter

from tests.simulation import loop, schedule
from tests.simulation.clients import Clients
from tests.simulation.settling import unwhole
from tests.simulation.world import Shape

WINDOW_S = 10.0


async def script(clients: Clients) -> None:
    world, calls = clients.world, Counter()

    def tap(sender, to, call) -> None:
        calls[type(call).__name__] += to.node == "n1" != sender.node

    async def show(title: str) -> None:
        calls.clear()
        await asyncio.sleep(WINDOW_S)
        print(title, {name: round(count / WINDOW_S) for name, count in (+calls).most_common()}, flush=True)

    print(f"whole {world.loop.now_s:.1f} s after all nodes started at once, in {world.etcd.state.position} entries")
    world.wires.taps.append(tap)
    await show("idle:")
    began_s, entries = world.loop.now_s, world.etcd.state.position
    lost = {name for name, machine in world.machines.items() if machine.config.me.zone == "zone0"}
    for name in lost:
        world.machines[name].holds += 1
        world.machines[name].kill(power=True)
    await world.until(lambda: any(lost & set(s.members) or len(s.trusted) < 3 for s in world.etcd.state.shards), 60)
    took_s, entries = world.loop.now_s - began_s, world.etcd.state.position - entries
    print(f"three replicas in sync again {took_s:.1f} s and {entries} log entries after a zone was lost", flush=True)
    await show("with a zone lost:")
    began_s = world.loop.now_s
    for name in lost:
        world.machines[name].holds -= 1
        world.machines[name].start()
    await world.until(lambda: unwhole(world), 120)
    print(f"every replica in its place {world.loop.now_s - began_s:.1f} s after the zone came back", flush=True)


def lift_limits() -> None:
    schedule.MOST_STEPS = 10**9
    loop.STEP_S /= nodes  # all share one simulated processor, which must do the work of one for each node
    signal.setitimer(signal.ITIMER_PROF, 0)


nodes = int(sys.argv[1])
print(schedule.simulate(1, script, Shape(nodes=nodes, shards=nodes), lift_limits).failure or "done")
