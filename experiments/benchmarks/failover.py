"""How long the other nodes are disturbed when a minority is killed, frozen, cut off or destroyed at once, under load.

Each shard has a tenant of its own, and the victims are drawn so that every shard keeps a replica. Every 20 ms, two of
the other nodes each get one search, one erasure and one write. A probe is disturbed if it fails, comes back partial, or
takes over 250 ms. The outage runs from the fault to the start of the last failed probe or the end of the last slow one,
whichever is later. `calm` is the same with no fault, and shows what the machine adds. Writes to a shard with one
replica left wait for a copy, and are given apart as `put_records_after_copy`.

One slow probe late in the window makes a long outage. So it also gives the longest `wait`: from the start of a probe
until it, or a later one of its kind for its tenant, has succeeded.

The load behind the probes is that of `efface chaos`. `--share` first finds its peak: the clients read as fast as they
are answered, and their number doubles until that adds under a tenth. Each step says how busy the clients and the
machine were. If neither was near 100%, the cluster set the limit.

    python experiments/benchmarks/failover.py --rate 3000
    python experiments/benchmarks/failover.py --share 0.6 --nodes 9 --victims 4
"""

import argparse
import asyncio
import contextlib
import dataclasses
import itertools
import json
import math
import multiprocessing
import random
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import psutil
import uvloop

from efface.chaos import canaries, history, requests, run
from efface.chaos.history import Call, History, Recorder
from efface.chaos.lab import Lab
from efface.chaos.sweep import wait_until
from efface.chaos.wire import Nodes, Target

TARGETS_S = {"search_vector": 1, "erase": 2, "put_records": 5}
AFTER_COPY = "put_records_after_copy"
FAULTS = ("calm", "kill", "freeze", "cut", "destroy")
SLOW_S, WINDOW_S = 0.25, 8.0
WARM_UP_S, STEP_S = 1.5, 3.0
SERIALS = itertools.count()


def probes(tenant: str) -> list[requests.Request]:
    record, owner, stranger = (canaries.name(kind, 99, next(SERIALS)) for kind in ("zqr", "zqs", "zqs"))
    chunk = {"text": record, "vector": canaries.vector(tenant, record)}
    written = {"id": record, "subjects": [owner], "chunks": [chunk]}
    return [
        requests.search_vector(tenant, record),
        requests.erase(tenant, [stranger]),
        requests.put_records(tenant, [written]),
    ]


def succeeded(call: Call) -> bool:
    reply = call.json() if call.status == 200 else {"partial": True}
    return not reply.get("partial") and all(result["status"] == "stored" for result in reply.get("results", []))


def wait_s(call: Call, calls: list[Call]) -> float:
    """If none succeeded, it lasted at least until the last has ended."""
    if succeeded(call) and call.end - call.start <= SLOW_S:
        return call.end - call.start
    later = [one for one in calls if (one.op, one.tenant) == (call.op, call.tenant) and one.start >= call.start]
    return min([one.end for one in later if succeeded(one)] or [max(one.end for one in later)]) - call.start


def disturbed_until(call: Call) -> float:
    if not succeeded(call):
        return call.start
    return call.end if call.end - call.start > SLOW_S else 0


async def outages_s(
    nodes: Nodes, others: list[int], left: dict[str, int], rng: random.Random, every_s: float
) -> dict[str, float]:
    """`left` says how many replicas each tenant still has."""
    began, sent = time.monotonic(), []
    while time.monotonic() < began + WINDOW_S:
        for node in rng.sample(others, 2):
            sent += [asyncio.create_task(nodes.send(node, [one], WINDOW_S)) for one in probes(rng.choice(list(left)))]
        await asyncio.sleep(every_s)
    outages: dict[str, float] = {}
    calls = [call for (call,) in await asyncio.gather(*sent)]
    failed = Counter(f"{call.op} {call.status} {call.reply[:120].decode()}" for call in calls if not succeeded(call))
    for reason, count in failed.most_common(5):
        print(f"  {count} of {len(calls)} probes failed: {reason}")
    for call in calls:
        op = AFTER_COPY if call.op == "put_records" and left[call.tenant] < 2 else call.op
        outages[op] = max(outages.get(op, 0.0), disturbed_until(call) - began)
        outages[f"{op} wait"] = max(outages.get(f"{op} wait", 0.0), wait_s(call, calls))
    return outages


@contextlib.contextmanager
def harmed(lab: Lab, fault: str, victims: list[int]) -> Iterator[None]:
    if fault == "cut" and lab.sandbox:
        others = [node for node in lab.nodes if node not in victims]
        rules = lab.sandbox.cut([link for a in victims for b in others for link in ((a, b), (b, a))])
        yield
        lab.sandbox.mend(rules)
        return
    for victim in victims if fault != "calm" else ():
        lab.signal(victim, signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
    yield
    for victim in victims:
        lab.signal(victim, signal.SIGCONT)
        if fault in ("kill", "destroy"):
            lab.kill(victim)
            if fault == "destroy":
                lab.disks[victim].empty()
            lab.start(victim)


async def measure(lab: Lab, target: Target, path: Path, options: argparse.Namespace) -> dict[str, list[float]]:
    found, rng = defaultdict(list), random.Random(1)
    faults = [fault for fault in options.faults if fault != "cut" or lab.sandbox]
    with contextlib.closing(Nodes(target, None, rng)) as nodes, contextlib.closing(Recorder(path)) as recorder:
        tenants = [f"failover{shard}" for shard in range((await nodes.insist(requests.CLUSTER))["shards"])]
        for tenant in tenants:
            await nodes.insist(probes(tenant)[-1])
        for fault, _ in itertools.product(faults, range(options.repeats)):
            await asyncio.sleep(2)
            if not await wait_until(nodes, recorder, "healthy", lab.nodes):
                sys.exit("The cluster did not become healthy again.")
            urls = {tenant: (await nodes.insist(requests.get_tenant(tenant)))["urls"] for tenant in tenants}
            left = {"": 0}
            while not all(left.values()):
                victims = sorted(rng.sample(lab.nodes, options.victims))
                left = {t: sum(target.urls.index(url) not in victims for url in urls[t]) for t in tenants}
            with harmed(lab, fault, victims):
                others = [node for node in lab.nodes if node not in victims]
                outages = await outages_s(nodes, others, left, rng, options.every)
            names = " ".join(f"n{victim + 1}" for victim in victims)
            print(f"{fault} {names}:", ", ".join(f"{op} {s:.2f} s" for op, s in sorted(outages.items())), flush=True)
            for op, outage_s in outages.items():
                found[f"{fault} {op}"].append(outage_s)
    return found


def answered_per_s(plan: run.Plan, target: Target) -> float:
    """Runs the load alone for a moment, with a history of its own."""
    step = dataclasses.replace(plan, history=plan.history.with_name("step"))
    history.create(step.history, History(plan.history).setup)
    with step.load(target):
        time.sleep(WARM_UP_S)
        clients = [psutil.Process(child.pid) for child in multiprocessing.active_children()]
        began, before_s = time.monotonic(), sum(sum(client.cpu_times()[:2]) for client in clients)
        machine = psutil.cpu_percent(STEP_S) / 100
        ended, after_s = time.monotonic(), sum(sum(client.cpu_times()[:2]) for client in clients)
    recorded = History(step.history)
    blocks = recorded.blocks(history.BULK) + recorded.blocks(history.CALLS)
    calls = (call for block in blocks for call in recorded.calls(block))
    rate = sum(began <= call.end < ended and call.status not in history.UNDECIDED for call in calls) / (ended - began)
    busy = (after_s - before_s) / (ended - began) / plan.clients
    print(
        f"{plan.clients} clients: {rate:.0f} calls a second, clients {busy:.0%} busy, machine {machine:.0%}", flush=True
    )
    return rate


def at_share_of_peak(plan: run.Plan, target: Target, share: float) -> run.Plan:
    peaks: dict[int, float] = {}
    for clients in (plan.clients * 2**doubling for doubling in itertools.count()):
        peaks[clients] = answered_per_s(dataclasses.replace(plan, clients=clients, rate_per_s=math.inf), target)
        if peaks[clients] <= 1.1 * peaks.get(clients // 2, 0):
            break
    best = max(peaks, key=peaks.__getitem__)
    wanted = share * peaks[best]
    # The rate paces only the plain reads. Writes, erasures and the reads that follow them come on top.
    on_top = answered_per_s(dataclasses.replace(plan, clients=best, rate_per_s=wanted / 2), target) - wanted / 2
    paced = dataclasses.replace(plan, clients=best, rate_per_s=round(max(wanted - on_top, wanted / 10)))
    print(f"Paced to {paced.rate_per_s} reads a second:", end=" ")
    answered_per_s(paced, target)
    return paced


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    load = parser.add_mutually_exclusive_group()
    load.add_argument("--rate", type=float, default=3000, help="reads a second of the load behind the probes")
    load.add_argument("--share", type=float, help="find the load's peak, and run at this share of it")
    parser.add_argument("--every", type=float, default=0.02, help="seconds between probes")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--victims", type=int, help="nodes that fail at once (default: the largest minority)")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--repeats", type=int, default=3, help="times that each fault strikes")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the cluster")
    options = parser.parse_args()
    options.victims = options.victims or (options.nodes - 1) // 2
    if not 0 < 2 * options.victims < options.nodes:
        parser.error("the victims must be a minority of the nodes")
    efface = [sys.executable, "-P", "-m", "efface"]
    settings = {"evict_after_s": "3600"} | dict(setting.split("=", 1) for setting in options.set)
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder), options.nodes, settings, efface) as lab:
        plan = run.Plan(Path(folder, "history"), 1, 0, 3, options.rate)
        target = run.prepare(plan, lab, {})
        if options.share:
            plan = at_share_of_peak(plan, target, options.share)
        with plan.load(target):
            found = uvloop.run(measure(lab, target, plan.history, options))
    summary = {
        name: {"median_s": round(statistics.median(s), 2), "worst_s": round(max(s), 2)} for name, s in found.items()
    }
    missed = [name for name, outages in found.items() if max(outages) >= TARGETS_S.get(name.split()[1], math.inf)]
    print(
        json.dumps(
            {"nodes": options.nodes, "victims": options.victims, "rate": plan.rate_per_s, "missed": missed, **summary}
        )
    )


if __name__ == "__main__":
    main()
