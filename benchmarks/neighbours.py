"""What one tenant's heaviest lawful calls cost a neighbour on the same shard.

    python benchmarks/neighbours.py [SCENARIO ...] [--scale 0.1]

Each scenario has a fresh cluster of three nodes. The neighbour, in a process of its own, writes a record, finds it,
erases its person and looks again, five times a second. None of its calls is tried twice, nor any heavy one,
and every answer is checked.
"""

import argparse
import asyncio
import http.client
import multiprocessing
import random
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import count
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import msgspec
import psutil

from efface import Client
from efface.bench import meters
from efface.node.local import LocalCluster

Json = dict[str, Any]

NEIGHBOUR_PERIOD_S = 0.2


class Caller:
    def __init__(self, port: int, token: str) -> None:
        self._port, self._headers = port, {"Authorization": f"Bearer {token}"}

    def post(self, tenant: str, path: str, body: Json | bytes) -> Json:
        with closing(http.client.HTTPConnection("127.0.0.1", self._port, timeout=300)) as connection:
            sent = body if isinstance(body, bytes) else msgspec.json.encode(body)
            connection.request("POST", f"/v1/tenants/{tenant}/{path}", sent, self._headers)
            reply = connection.getresponse()
            answer: Json = msgspec.json.decode(reply.read())
        assert reply.status in (200, 202), f"{path}: {reply.status} {answer}"
        return answer

    def write(self, tenant: str, records: list[Json] | bytes) -> None:
        results = self.post(tenant, "records", records if isinstance(records, bytes) else {"records": records})
        statuses = {result["status"] for result in results["results"]}
        assert statuses == {"stored"}, statuses

    def found(self, tenant: str, text: str) -> list[str]:
        reply = self.post(tenant, "search", {"text": text})
        assert not reply.get("partial"), "a search was partial"
        return [hit["record"] for hit in reply["hits"]]


def record(name: str, subjects: list[str], *texts: str, **more: object) -> Json:
    return {"id": name, "subjects": subjects, "chunks": [{"text": text, "vector": [1, 2]} for text in texts], **more}


def be_neighbour(caller: Caller, link: Connection) -> None:
    longest_s, failures = {"write": 0.0, "search": 0.0, "erasure": 0.0}, list[str]()

    def timed(kind: str, call: Callable[[], Any]) -> Any:
        began_s = time.monotonic()
        answer = call()
        longest_s[kind] = max(longest_s[kind], time.monotonic() - began_s)
        return answer

    def visit(name: str) -> None:
        try:
            timed("write", lambda: caller.write("neighbour", [record(name, [name], name)]))
            assert timed("search", lambda: caller.found("neighbour", name)) == [name], "a write was not found"
            timed("erasure", lambda: caller.post("neighbour", "erasures", {"targets": [{"subject": name}]}))
            assert not timed("search", lambda: caller.found("neighbour", name)), "AN ERASED RECORD WAS FOUND"
        except (AssertionError, OSError) as failure:
            failures.append(str(failure))

    run = random.randrange(1 << 32)
    visit(f"first{run}")
    longest_s = dict.fromkeys(longest_s, 0.0)
    link.send(None)
    with ThreadPoolExecutor(64) as pool:
        for number in count():
            pool.submit(visit, f"n{run}x{number}")
            if link.poll(NEIGHBOUR_PERIOD_S):
                break
    link.send((longest_s, failures))


class Scene:
    def __init__(self, cluster: LocalCluster, scale: float) -> None:
        self.cluster, self._scale = cluster, scale
        self.caller = Caller(cluster.configs[0].me.port, cluster.token)

    def scaled(self, size: int) -> int:
        return max(1, int(size * self._scale))

    def metric(self, name: str) -> float:
        return meters.total(asyncio.run(meters.read(self.cluster.client_toml)), name)

    def _peaks_mb(self) -> list[float]:
        processes = (p for node in range(3) for p in psutil.Process(self.cluster.pid(node)).children(recursive=True))
        statuses = (Path(f"/proc/{p.pid}/status").read_text() for p in processes if p.name().startswith("efface-s"))
        return [int(status.partition("VmHWM:")[2].split()[0]) / 1000 for status in statuses]

    @contextmanager
    def watched(self, name: str) -> Iterator[None]:
        link, theirs = multiprocessing.Pipe()
        neighbour = multiprocessing.get_context("spawn").Process(target=be_neighbour, args=(self.caller, theirs))
        neighbour.start()
        link.recv()
        failovers, peaks, began_s, outcome = (
            self.metric("efface_failovers_total"),
            self._peaks_mb(),
            time.monotonic(),
            "ok",
        )
        try:
            yield
        except AssertionError as failure:
            outcome = f"FAILED ({str(failure)[:150]})"
        finally:
            took_s = time.monotonic() - began_s
            time.sleep(1)
            link.send(None)
            longest_s, failures = link.recv()
            neighbour.join()
        grown = max((after - before for before, after in zip(peaks, self._peaks_mb(), strict=False)), default=0)
        waits = ", ".join(f"{kind} {seconds:.2f}" for kind, seconds in longest_s.items())
        print(
            f"{name}: {outcome} in {took_s:.1f} s, {self.metric('efface_failovers_total') - failovers:.0f} failovers,",
            f"a process grew {grown:.0f} MB; the neighbour's longest {waits} s, and {len(failures)} failed",
            *failures[:1],
            flush=True,
        )

    def crowd(self, people: int) -> None:
        for first in range(0, people, 1000):
            self.caller.write("t", [record("crowd", [f"p{n}" for n in range(first, min(first + 1000, people))], "old")])

    def batch(self, name: str, records: list[Json], check: Callable[[], bool]) -> None:
        body = msgspec.json.encode({"records": records})
        with self.watched(f"{name} ({len(body) / 1e6:.1f} MB)"):
            self.caller.write("t", body)
            assert check(), "what was written is not found"


def updates(scene: Scene) -> None:
    people = scene.scaled(49_000)
    scene.crowd(people)
    records = [record("crowd", [f"p{people + n // 2}"], f"v{n} " + "word " * 30) for n in range(1000)]

    def check() -> bool:
        stored = scene.caller.post("t", "lookup/record", {"id": "crowd"})
        return scene.caller.found("t", "v999") == ["crowd"] and len(stored["subjects"]) == people + 500

    scene.batch("1,000 updates of a record with 50,000 subjects", records, check)


def chinese(scene: Scene) -> None:
    rng, letters = random.Random(0), [chr(code) for code in range(0x4E00, 0x4E00 + 3000)]
    texts = [["".join(rng.choices(letters, k=21_000)) for _ in range(64)] for _ in range(scene.scaled(14))]
    records = [record(f"r{n}", ["p"], *own) for n, own in enumerate(texts)]
    scene.batch("Chinese text", records, lambda: records[-1]["id"] in scene.caller.found("t", texts[-1][-1][:12]))


def meta(scene: Scene) -> None:
    last = scene.scaled(900) - 1
    records = [record(f"r{n}", ["p"], "x", meta={f"{key:x}": n % 10 for key in range(7000)}) for n in range(last + 1)]

    def check() -> bool:
        hits = scene.caller.post("t", "search", {"text": "x", "k": 100, "filter": {"meta": {"abc": last % 10}}})["hits"]
        return {hit["record"] for hit in hits} == {f"r{n}" for n in range(last, -1, -10)}

    scene.batch("records of 7,000 meta keys", records, check)


def phrases(scene: Scene) -> None:
    records = [
        record(f"r{n}", ["p"], "x", suggest=[f"phrase {at} of {n}" for at in range(1000)])
        for n in range(scene.scaled(1000))
    ]
    scene.batch("a million phrases", records, lambda: scene.caller.found("t", "x") != [])


def person(scene: Scene) -> None:
    batches, caller = scene.scaled(500), scene.caller
    with ThreadPoolExecutor(3) as pool:
        writes = ([record(f"r{n}-{at}", ["her"], "hers") for at in range(1000)] for n in range(batches))
        list(pool.map(lambda records: caller.write("t", records), writes))
    with scene.watched("a person with 500,000 records: preview"):
        assert caller.post("t", "lineage", {"targets": [{"subject": "her"}]})["results"][0]["records"] == 1000 * batches
    with scene.watched("  a page of her lineage"):
        page = caller.post("t", "lookup/lineage", {"subject": "her", "limit": 100})
        assert (len(set(page["records"])), page["totals"]["records"]) == (100, 1000 * batches)
    with scene.watched("  her erasure, until it is complete"), Client(scene.cluster.client_toml) as client:
        erasing = client.erase("t", "her")  # her own tenant's searches may be refused until she is hidden
        assert not client.search("t", "hers").hits, "AN ERASED RECORD WAS FOUND"
        erasing.wait(300)


def shared(scene: Scene) -> None:
    people = scene.scaled(3000)
    scene.crowd(people + 5000)
    with scene.watched("a preview of 3,000 people who share a record"):
        results = scene.caller.post("t", "lineage", {"targets": [{"subject": f"p{n}"} for n in range(people)]})[
            "results"
        ]
        assert [(one["records"], one["other_subjects"]) for one in results] == [(1, 5000)] * people


def churn(scene: Scene) -> None:
    def disk_mb() -> float:
        return sum(path.stat().st_size for path in scene.cluster.data(0).rglob("*.seg")) / 1e6

    def tickets(numbers: Iterable[int], edition: int) -> list[Json]:
        return [record(f"r{n}", [f"p{n}"], f"e{edition} " + "word " * 200) for n in numbers]

    for first in range(0, 10_000, 1000):
        scene.caller.write("t", tickets(range(first, first + 1000), 0))
    rng = random.Random(0)
    live_mb, most_mb, writing_s, began_s = disk_mb(), 0.0, scene.scaled(200), time.monotonic()
    with scene.watched("1,000 updates a second, then two minutes of none, with an erasure every 20 s"):
        for second in range(writing_s + 120):
            time.sleep(max(0, began_s + second - time.monotonic()))
            if second < writing_s:
                scene.caller.write("t", tickets(rng.sample(range(10_000), 1000), second + 1))
                most_mb = max(most_mb, disk_mb())
            if second % 20 == 0:
                scene.caller.write("t", [record(f"gone{second}", [f"gone{second}"], "x")])
                scene.caller.post("t", "erasures", {"targets": [{"subject": f"gone{second}"}]})
        assert len(scene.caller.found("t", f"e{writing_s}")) == 10
    print(f"  files: {live_mb:.0f} MB at first, {most_mb:.0f} at most, {disk_mb():.0f} at the end")


def scrape(scene: Scene) -> None:
    tenants = scene.scaled(50_000)
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda n: scene.caller.write(f"t{n}", [record("r", ["p"], "x")]), range(tenants)))
    with scene.watched("ten scrapes of the metrics with 50,000 tenants"):
        for _ in range(10):
            assert scene.metric("efface_records") >= 3 * tenants, "a store did not report"


def pasted(scene: Scene) -> None:
    def text(rng: random.Random, words: int) -> str:
        return " ".join(f"w{int(100_000 ** rng.random())}" for _ in range(words))

    rng = random.Random(0)
    for batch in range(scene.scaled(1000)):
        scene.caller.write(
            "t", [record(f"r{batch}-{n}", ["p"], *(text(rng, 30) for _ in range(4))) for n in range(250)]
        )

    def ask(seed: int) -> Counter[str]:
        own, outcomes, until_s = random.Random(seed), Counter[str](), time.monotonic() + 15
        while time.monotonic() < until_s:
            try:
                outcomes[f"with {len(scene.caller.found('t', text(own, 200)))} hits"] += 1
            except AssertionError as failure:
                assert "429" in str(failure), failure
                outcomes["refused"] += 1
                time.sleep(0.05)
        return outcomes

    with scene.watched("six callers who search a million chunks for 200 words"), ThreadPoolExecutor(6) as pool:
        outcomes = sum(pool.map(ask, range(6)), Counter[str]())
        print("  their searches:", dict(outcomes))
        assert outcomes.keys() - {"refused"} == {"with 10 hits"}, "a long search found too little"


SCENARIOS = {run.__name__: run for run in (updates, chinese, meta, phrases, person, shared, churn, scrape, pasted)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=SCENARIOS, help=", ".join(SCENARIOS))
    parser.add_argument("--scale", type=float, default=1)
    given = parser.parse_args()
    settings: Json = {"workers": 1, "stores": 1, "snapshot_interval_s": 0, "builtin_workers": False}
    for name in given.scenarios:
        with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), shards=1, **settings) as cluster:
            SCENARIOS[name](Scene(cluster, given.scale))


if __name__ == "__main__":
    main()
