"""Searches, writes and erasures through the Python client, against a cluster in which a node may fall sick.

    python benchmarks/sick_node.py load CLIENT_TOML --chunks 400000
    python benchmarks/sick_node.py run CLIENT_TOML --chunks 400000 --rate 3000 --seconds 60 --fault 15:45

Load is open loop, and latency counts from the due time. Each row has the calls that were due in its window. A `--fault`
gives the seconds in which a node was sick, and gets a row of its own: p99s from 5 s in, and the share of bad searches
(failed, partial or over 0.5 s) over all of it. `named` is the share of looks in which status blamed a node, and `moves`
are the replicas that each node lost and gained. Every answer is checked, and any wrong one makes the exit code 1. `lag`
is how late this script began its searches. It uses only what the last release has too, so that release's Python can run
it.
"""

import argparse
import asyncio
import contextlib
import gc
import itertools
import math
import multiprocessing
import re
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import uvloop

from efface.client import AsyncClient, Refused, Unavailable

CHUNKS_A_RECORD, RECORDS_A_WRITE, BASES, K = 4, 5, 4096, 10
SEARCH_DEADLINE_S, DEADLINE_S, SLOW_S, SETTLED_S, LOOK_S = 5.0, 30.0, 0.5, 5.0, 0.25
AIMED_EVERY = 20  # so many searches have one that is aimed at the person who was erased last
MOST_VICTIMS = 1_000_000
LOADS_AT_ONCE, READS_AT_ONCE = 8, 32

# Shared with the forked processes: when each victim's erasure was acknowledged, and in the last cell, whose was last.
blocked_at = np.frombuffer(multiprocessing.RawArray("d", MOST_VICTIMS + 1))


class Data:
    """A record's vectors follow from its number. Loaded records come first, then victims, then written ones."""

    def __init__(self, options: argparse.Namespace) -> None:
        shares = 1 / np.arange(1, options.tenants + 1)
        self.sizes = np.maximum(K, options.chunks / CHUNKS_A_RECORD * shares / shares.sum()).astype(int)
        self.weights = self.sizes / self.sizes.sum()
        self._bases = np.random.default_rng(1).standard_normal((3, BASES, options.dim), np.float32)

    def vectors(self, numbers: np.ndarray) -> np.ndarray:
        mixed = numbers * 2654435761
        return sum(self._bases[n, mixed // BASES**n % BASES] / (1 + n) for n in range(3))

    def records(self, tenant: int, prefix: str, numbers: range) -> list[dict[str, Any]]:
        vectors = self.vectors(np.array(numbers)[:, None] * CHUNKS_A_RECORD + np.arange(CHUNKS_A_RECORD))
        return [
            {
                "id": (name := f"{prefix}{number}"),
                "subjects": [f"of-{name}"],
                "chunks": [{"text": f"t{tenant} {name} {'lorem ipsum ' * 8}", "vector": each} for each in some],
            }
            for number, some in zip(numbers, vectors, strict=True)
        ]


@dataclass
class Seen:
    calls: dict[str, list[tuple[float, float]]] = field(default_factory=dict)  # due and taken; infinite if it failed
    looks: list[tuple[float, list[str], dict[str, int]]] = field(default_factory=list)
    problems: dict[str, float] = field(default_factory=dict)  # when each was first shown
    wrong: Counter[str] = field(default_factory=Counter)
    notes: Counter[str] = field(default_factory=Counter)


class Caller:
    def __init__(self, options: argparse.Namespace, number: int) -> None:
        self.options, self.data, self.seen = options, Data(options), Seen()
        self.client = AsyncClient(options.client_toml)
        self.random = np.random.default_rng([int(options.start_at), number])
        self.zero = time.monotonic() + options.start_at - time.time()
        self.victim_prefix, self.written_prefix = f"v{options.start_at:.0f}-", f"w{options.start_at:.0f}-"
        self.first_victim = int(self.data.sizes[0])

    def now(self) -> float:
        return time.monotonic() - self.zero

    async def offer(self, rate: float, call: Callable[[int, float], Coroutine[Any, Any, object]]) -> None:
        async with asyncio.TaskGroup() as calls:
            phase = self.random.random()
            for number in range(int(rate * self.options.seconds)):
                due = (number + phase) / rate
                if due > self.now() or not number % 16:
                    await asyncio.sleep(max(0.0, due - self.now()))
                calls.create_task(call(number, due))

    async def timed(self, kind: str, due: float, deadline_s: float, call: Awaitable[Any]) -> Any:
        try:
            async with asyncio.timeout(due + deadline_s - self.now()):
                reply = await call
        except (TimeoutError, Unavailable, Refused) as error:
            reply = None
            self.seen.notes[f"{kind} failed: {type(error).__name__}"] += 1
        is_whole = reply is not None and not getattr(reply, "partial", False)
        self.seen.calls.setdefault(kind, []).append((due, self.now() - due if is_whole else math.inf))
        return reply

    def queries(self) -> Iterator[tuple[int, int, np.ndarray]]:
        """Each is new, and so close to one chunk that this must be found."""
        while True:
            tenants = self.random.choice(self.options.tenants, 64, p=self.data.weights)
            records = self.random.integers(self.data.sizes[tenants])
            vectors = self.data.vectors(records * CHUNKS_A_RECORD)
            vectors += self.random.standard_normal(vectors.shape, np.float32) / 50
            yield from zip(tenants.tolist(), records.tolist(), vectors, strict=True)

    async def search(self) -> None:
        queries, wrong = self.queries(), self.seen.wrong

        async def one(number: int, due: float) -> None:
            tenant, record, vector = next(queries)
            if is_aimed := not number % AIMED_EVERY:
                tenant = (victim := int(blocked_at[-1])) % self.options.tenants
                vector = self.data.vectors(np.array((self.first_victim + victim) * CHUNKS_A_RECORD)) + vector / 50
            began = time.monotonic()
            self.seen.calls.setdefault("lag", []).append((due, began - self.zero - due))
            reply = await self.timed("search", due, SEARCH_DEADLINE_S, self.client.search(f"t{tenant}", vector=vector))
            for hit in reply.hits if reply else ():
                if not hit.text.startswith(f"t{tenant} {hit.record} "):
                    wrong["a hit of another tenant or record"] += 1
                if hit.record.startswith(self.victim_prefix):
                    victim = int(hit.record.removeprefix(self.victim_prefix)) - self.first_victim
                    wrong["a leak"] += bool(0 < blocked_at[victim] < began)
            if reply and not reply.partial:
                wrong["too few hits"] += len(reply.hits) < K
                if not is_aimed and all(hit.record != f"r{record}" for hit in reply.hits):
                    self.seen.notes["searches that missed the nearest chunk"] += 1

        await self.offer(self.options.rate / self.options.processes, one)

    async def change(self) -> None:
        client, tenants, wrong = self.client, self.options.tenants, self.seen.wrong
        written: list[tuple[str, str]] = []
        erasing = []

        async def write(number: int, due: float) -> None:
            tenant = int(self.random.choice(tenants, p=self.data.weights))
            first = self.first_victim + MOST_VICTIMS + number * RECORDS_A_WRITE
            records = self.data.records(tenant, self.written_prefix, range(first, first + RECORDS_A_WRITE))
            if results := await self.timed("write", due, DEADLINE_S, client.put_records(f"t{tenant}", records)):
                wrong["a write was not stored"] += any(result.status != "stored" for result in results)
                written.append((f"t{tenant}", records[number % RECORDS_A_WRITE]["id"]))

        async def erase(victim: int, due: float) -> None:
            tenant, number = victim % tenants, self.first_victim + victim
            (record,) = self.data.records(tenant, self.victim_prefix, range(number, number + 1))
            if await self.timed("write", due, DEADLINE_S, client.put_records(f"t{tenant}", [record])):
                await asyncio.sleep(max(0.0, due + 1 - self.now()))
                call = client.erase(f"t{tenant}", *record["subjects"])
                if accepted := await self.timed("blocked", self.now(), DEADLINE_S, call):
                    blocked_at[victim], blocked_at[-1] = time.monotonic(), victim
                    erasing.append(accepted)

        async def read_back(some: list[tuple[str, str]]) -> None:
            for tenant, record in some:
                if await client.get_record(tenant, record) is None:
                    wrong["a lost write"] += 1

        writes_per_s = self.options.write_rate / CHUNKS_A_RECORD / RECORDS_A_WRITE
        await asyncio.gather(self.offer(writes_per_s, write), self.offer(self.options.erasure_rate, erase))
        await asyncio.gather(*(read_back(written[first::READS_AT_ONCE]) for first in range(READS_AT_ONCE)))
        if self.options.certified_within_s:
            deadline = self.now() + self.options.certified_within_s
            try:
                for accepted in erasing:
                    await accepted.wait(max(0.1, deadline - self.now()))
                self.seen.notes["seconds after the load until all were complete"] = (
                    int(self.now()) - self.options.seconds
                )
            except TimeoutError:
                wrong["erasures were not complete in time"] += 1

    async def watch(self) -> None:
        async def look(_: int, due: float) -> None:
            with contextlib.suppress(TimeoutError, Unavailable):
                cluster = await asyncio.wait_for(self.client.cluster(), SEARCH_DEADLINE_S)
                # A problem begins with the node that it blames; other names in it only say who noticed.
                heads = (re.sub(r"the primary \w+ has lost|up with \w+|:.*", "", text) for text in cluster.problems)
                blamed = {word for head in heads for word in re.findall(r"\w+", head)}
                named = [node.name for node in cluster.nodes if node.state != "active" or node.name in blamed]
                self.seen.looks.append((due, named, {node.name: node.replicas for node in cluster.nodes}))
                for text in cluster.problems + cluster.changes:
                    self.seen.problems.setdefault(re.sub(r"\b\d+(\.\d+)?", "#", text), due)

        await self.offer(1 / LOOK_S, look)

    async def load(self, share: int) -> None:
        jobs = (
            (tenant, range(first, min(first + 250, size)))
            for tenant, size in enumerate(self.data.sizes.tolist())
            for first in range(0, size, 250)
        )
        own = itertools.islice(jobs, share, None, self.options.processes)

        async def keep_loading() -> None:
            for tenant, numbers in own:
                await self.client.put_records(f"t{tenant}", self.data.records(tenant, "r", numbers))

        await asyncio.gather(*(keep_loading() for _ in range(LOADS_AT_ONCE)))


def work(options: argparse.Namespace, number: int, job: str) -> Seen:
    async def run() -> Seen:
        caller = Caller(options, number)
        gc.freeze()
        async with caller.client:
            await (caller.load(number) if job == "load" else getattr(caller, job)())
        return caller.seen

    return uvloop.run(run())


class Table:
    HEAD = "seconds    search p50    p99  failed%    bad%  blocked p99  write p99  lag p99  named; moves"

    def __init__(self, parts: list[Seen]) -> None:
        self._calls = {
            kind: np.array([call for part in parts for call in part.calls.get(kind, [])]).reshape(-1, 2)
            for kind in ("search", "blocked", "write", "lag")
        }
        self.looks = sorted((look for part in parts for look in part.looks), key=lambda look: look[0])

    def taken(self, kind: str, start: float, end: float) -> np.ndarray:
        due, taken = self._calls[kind].T
        return taken[(start <= due) & (due < end)]

    def ms(self, kind: str, start: float, end: float, quantile: float = 0.99) -> float:
        taken = self.taken(kind, start, end)
        return 1000 * np.quantile(taken, quantile, method="higher") if len(taken) else math.nan

    def row(self, start: float, end: float, settled_s: float = 0.0) -> str:
        searches, span = self.taken("search", start, end), (start + settled_s, end)
        looks = [look for look in self.looks if start <= look[0] < end]
        named = Counter(name for _, names, _ in looks for name in names)
        first = {name: due - start for due, names, _ in reversed(looks) for name in names}
        moves = Counter[str]()
        for (_, _, before), (due, _, after) in itertools.pairwise(self.looks):
            for name, count in after.items():
                if start <= due < end and (change := count - before.get(name, 0)):
                    moves[f"{name}{'+' if change > 0 else '-'}"] += abs(change)
        blame = [
            f"{name} {count / len(looks):.0%}" + f" from {first[name]:.1f} s" * bool(settled_s)
            for name, count in sorted(named.items())
        ]
        return (
            f"{start:4.0f}-{end:<4.0f} {self.ms('search', *span, 0.5):11.1f} {self.ms('search', *span):6.0f}"
            f" {100 * np.isinf(searches).mean():8.3f} {100 * (searches > SLOW_S).mean():7.3f}"
            f" {self.ms('blocked', *span):12.0f} {self.ms('write', *span):10.0f} {self.ms('lag', *span):8.0f}"
            f"  {', '.join(blame) or '-'}; {' '.join(f'{what}{n}' for what, n in sorted(moves.items())) or '-'}"
        )


def report(options: argparse.Namespace, parts: list[Seen]) -> bool:
    """Returns whether every answer was right."""
    table = Table(parts)
    print(f"second 0 was at {options.start_at:.1f}; times in ms", Table.HEAD, sep="\n")
    for start in range(0, options.seconds, options.window_s):
        print(table.row(start, min(start + options.window_s, options.seconds)))
    for fault in options.fault:
        began, ended = map(float, fault.split(":"))
        print(table.row(began, ended, SETTLED_S), "(fault)")
    for text, due in (each for part in parts for each in part.problems.items()):
        print(f"{due:6.1f} status: {text}")
    for text, count in sorted(sum((part.notes for part in parts), Counter()).items()):
        print(f"{text}: {count}")
    wrong = sum((part.wrong for part in parts), Counter())
    print(f"WRONG: {dict(wrong)}" if wrong else "every answer was right")
    return not wrong


def parse(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("stage", choices=("load", "run"))
    parser.add_argument("client_toml")
    parser.add_argument("--chunks", type=int, default=400_000, help="the same in both stages, as the next two are")
    parser.add_argument("--tenants", type=int, default=100)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--processes", type=int, default=2, help="that load or search; give each 2,000 a second")
    parser.add_argument("--rate", type=float, default=2000, help="searches a second")
    parser.add_argument("--write-rate", type=float, default=2000, help="chunks a second")
    parser.add_argument("--erasure-rate", type=float, default=10)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--window-s", type=int, default=5)
    parser.add_argument("--start-at", type=float, default=time.time() + 2, help="Unix time of second 0")
    parser.add_argument("--fault", action="append", default=[], metavar="START:END")
    parser.add_argument("--certified-within-s", type=float, default=120, help="of the end; 0 does not wait")
    return parser.parse_args(arguments)


def perform(options: argparse.Namespace) -> list[Seen]:
    is_load = options.stage == "load"
    jobs = ["load"] * options.processes if is_load else [*["search"] * options.processes, "change", "watch"]
    blocked_at[:] = 0
    with ProcessPoolExecutor(len(jobs), multiprocessing.get_context("fork")) as pool:
        return list(pool.map(work, itertools.repeat(options), itertools.count(), jobs))


def main() -> None:
    parts = perform(options := parse())
    if options.stage == "run":
        sys.exit(not report(options, parts))


if __name__ == "__main__":
    main()
