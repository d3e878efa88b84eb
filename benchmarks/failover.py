"""How long the other two nodes of three are disturbed when one is killed or frozen under load.

Every 20 ms, each of the others gets one search, one erasure and one write, all for a tenant that spans every shard. A
probe is disturbed if it fails, comes back partial, or takes over 250 ms. The outage runs from the fault to the start of
the last failed probe or the end of the last slow one, whichever is later. `calm` is the same with no fault, and shows
what the machine adds.

    python benchmarks/failover.py --rate 3000
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import random
import signal
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import uvloop

from efface.chaos import canaries, requests, run, worker
from efface.chaos.history import Call, Recorder
from efface.chaos.lab import Lab
from efface.chaos.sweep import wait_until
from efface.chaos.wire import Nodes, Target

TARGETS_S = {"search_vector": 1, "erase": 2, "put_records": 5}
TENANT = "failover"
EVERY_S, SLOW_S, WINDOW_S = 0.02, 0.25, 8.0
SERIALS = itertools.count()


def probes() -> list[requests.Request]:
    record, owner, stranger = (canaries.name(kind, 99, next(SERIALS)) for kind in ("zqr", "zqs", "zqs"))
    written = {"id": record, "subjects": [owner], "chunks": [{"text": record, "vector": canaries.vector(record)}]}
    return [
        requests.search_vector(TENANT, record),
        requests.erase(TENANT, [stranger]),
        requests.put_records(TENANT, [written]),
    ]


def disturbed_until(call: Call) -> float:
    reply = call.json() if call.status == 200 else None
    if not reply or reply.get("partial") or any(result["status"] != "stored" for result in reply.get("results", [])):
        return call.start
    return call.end if call.end - call.start > SLOW_S else 0


async def outages_s(nodes: Nodes, others: list[int]) -> dict[str, float]:
    began, sent = time.monotonic(), []
    while time.monotonic() < began + WINDOW_S:
        sent += [asyncio.create_task(nodes.send(node, [probe], WINDOW_S)) for node in others for probe in probes()]
        await asyncio.sleep(EVERY_S)
    calls = [call for (call,) in await asyncio.gather(*sent)]
    return {op: max(began, *(disturbed_until(c) for c in calls if c.op == op)) - began for op in TARGETS_S}


async def measure(lab: Lab, target: Target, history: Path, repeats: int) -> dict[str, list[float]]:
    found = defaultdict(list)
    with (
        contextlib.closing(Nodes(target, None, random.Random(1))) as nodes,
        contextlib.closing(Recorder(history)) as recorder,
    ):
        await worker.open_tenant(nodes, TENANT, 8)
        for fault, _, victim in itertools.product(("calm", "kill", "freeze"), range(repeats), lab.nodes):
            await asyncio.sleep(2)
            if not await wait_until(nodes, recorder, "healthy", lab.nodes):
                sys.exit("The cluster did not become healthy again.")
            if fault != "calm":
                lab.signal(victim, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            outages = await outages_s(nodes, [node for node in lab.nodes if node != victim])
            print(f"{fault} n{victim + 1}:", ", ".join(f"{op} {s:.2f} s" for op, s in outages.items()), flush=True)
            for op, outage_s in outages.items():
                found[f"{fault} {op}"].append(outage_s)
            lab.signal(victim, signal.SIGCONT)
            if fault == "kill":
                lab.kill(victim)
                lab.start(victim)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=float, default=3000, help="reads a second of the load behind the probes")
    parser.add_argument("--repeats", type=int, default=1, help="times that each node is hit by each fault")
    options = parser.parse_args()
    efface = [sys.executable, "-P", "-m", "efface"]
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder), 3, {"evict_after_s": "3600"}, efface) as lab:
        plan = run.Plan(Path(folder, "history"), 1, 0, 3, options.rate)
        target = run.prepare(plan, lab, {})
        with plan.load(target):
            found = uvloop.run(measure(lab, target, plan.history, options.repeats))
    summary = {
        name: {"median_s": round(statistics.median(s), 2), "worst_s": round(max(s), 2)} for name, s in found.items()
    }
    is_met = all(max(outages) < TARGETS_S[name.split()[1]] for name, outages in found.items())
    print(json.dumps({"rate": options.rate, "targets_met": is_met, **summary}))


if __name__ == "__main__":
    main()
