"""What retention costs on three nodes, and what it does to searches meanwhile.

python benchmarks/retention.py [--records 1000000] [--shards 1] [--tenants 0]

A tenth of the records are due, and an answer quotes one in ten of those. With `--tenants`, the nightly run is timed
over so many tenants of ten records each, and otherwise a dry run and two runs over one large tenant.
"""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import numpy as np
from three_nodes import options, three_nodes

from efface.client import Artifact, Chunk, Client, Parent, Record, Rule, pack_vector

DIM, BATCH = 16, 1000
RULES = [Rule("closed_at", 730)]
VECTOR = pack_vector(np.ones(DIM))


def fill(client: Client, tenant: str, first: int, end: int) -> None:
    vectors = map(pack_vector, np.random.default_rng(first).normal(size=(end - first, DIM)))
    times = "2001-02-03T04:05:06Z", *["2999-01-01T00:00:00Z"] * 9
    records = (
        Record(f"r{at}", [f"u{at // 2}"], [Chunk(f"ticket {at}", vector)], meta={"closed_at": times[at % 10]})
        for at, vector in enumerate(vectors, first)
    )
    client.put_records(tenant, records)
    quoted = range(first, end, 100)
    client.put_artifacts(tenant, [Artifact(f"a{at}", "answer", [Parent(f"r{at}")], None, "a", VECTOR) for at in quoted])


@contextmanager
def timed(name: str, client: Client, tenant: str) -> Iterator[None]:
    """Beside searches of that tenant."""
    took_ms, ended = list[float](), threading.Event()

    def search() -> None:
        while not ended.wait(0.01):
            start_s = time.perf_counter()
            client.search(tenant, vector=VECTOR)
            took_ms.append(1000 * (time.perf_counter() - start_s))

    (searching := threading.Thread(target=search)).start()
    start_s = time.perf_counter()
    try:
        yield
    finally:
        took_s = time.perf_counter() - start_s
        ended.set()
        searching.join()
    median, p99 = np.quantile(took_ms or [0.0], [0.5, 0.99])
    print(f"{name}: {took_s:.2f} s; searches: median {median:.1f} ms, p99 {p99:.1f}", flush=True)


def time_large(client: Client, records: int, shards: int) -> None:
    client.put_tenant("large", shards=shards)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda at: fill(client, "large", at, at + BATCH), range(0, records, BATCH)))
    with timed("idle", client, "large"):
        time.sleep(10)
    with timed("dry run", client, "large"):
        assert client.preview_retention("large", RULES).deleted == records // 10
    with timed("put", client, "large"):
        client.put_retention("large", RULES, artifacts_after_days=30)
    with timed("run", client, "large"):
        assert client.run_retention("large").deleted == records // 10
    with timed("until the last answer has gone", client, "large"):
        while client.search("large", vector=VECTOR, kinds=["answer"]).hits:
            time.sleep(0.1)
    with timed("run with nothing due", client, "large"):
        assert client.run_retention("large").deleted == 0


def time_night(client: Client, count: int) -> None:
    tenants = [f"t{number}" for number in range(count)]
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda tenant: fill(client, tenant, 0, 10), tenants))
        with timed("all puts", client, "t0"):
            list(pool.map(lambda tenant: client.put_retention(tenant, RULES, artifacts_after_days=30), tenants))
    night = (datetime.now(UTC) + timedelta(seconds=75)).replace(second=0, microsecond=0)
    client.put_settings({"nightly_at": f"{night:%H:%M}"})
    with timed("idle", client, "t0"):
        time.sleep((night - datetime.now(UTC)).total_seconds())
    with timed("the night", client, "t0"):
        for tenant in tenants[-200:] + tenants[::100]:
            while not (last := client.get_retention(tenant).last_run) or client.get_artifact(tenant, "a0"):
                time.sleep(0.2)
            assert last.deleted == 1


def main() -> None:
    given = options(__doc__, records=1_000_000, shards=1, tenants=0)
    with three_nodes() as (_, client):
        if given.tenants:
            time_night(client, given.tenants)
        else:
            time_large(client, given.records, given.shards)


if __name__ == "__main__":
    main()
