"""The CPU that an erasure costs all three nodes when it is alone in its tenant, by kind of process and above idle.

python benchmarks/lone_erasures.py [--tenants 400] [--records 50] [--rate 40] [--rounds 3]

Each round erases one person of two records in every tenant. At a rate of 0.5, each erasure has a purge of its own.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from three_nodes import cpu_s, options, three_nodes

from efface import Client

DIM, IDLE_S = 384, 5


def fill(client: Client, tenant: int, records: int) -> None:
    vectors = np.random.default_rng(tenant).normal(size=(records, 4, DIM)).astype(np.float32)
    chunks = [[{"text": f"ticket {at} of {tenant}", "vector": one} for one in some] for at, some in enumerate(vectors)]
    batch = [{"id": f"r{at}", "subjects": [f"u{at % (records // 2)}"], "chunks": chunks[at]} for at in range(records)]
    client.put_records(f"t{tenant}", batch)


def erase_in_each(client: Client, tenants: int, person: str, rate: float) -> None:
    start_s = time.monotonic()

    def erase(tenant: int) -> None:
        time.sleep(max(start_s + tenant / rate - time.monotonic(), 0))
        client.erase(f"t{tenant}", person)

    complete = client.count_erasures(state="complete")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(erase, range(tenants)))
    while client.count_erasures(state="complete") < complete + tenants:
        time.sleep(0.5)


def main() -> None:
    given = options(__doc__, tenants=400, records=50, rate=40.0, rounds=3)
    with three_nodes(shards=None, builtin_workers=True) as (cluster, client):
        for tenant in range(given.tenants):
            fill(client, tenant, given.records)
        for person in range(given.rounds):
            before = cpu_s(cluster)
            time.sleep(IDLE_S)
            start, start_s = cpu_s(cluster), time.monotonic()
            erase_in_each(client, given.tenants, f"u{person}", given.rate)
            used, idle, took_s = cpu_s(cluster) - start, start - before, time.monotonic() - start_s
            each_ms = {kind: (used[kind] - idle[kind] * took_s / IDLE_S) * 1000 / given.tenants for kind in used}
            kinds = ", ".join(f"{kind} {ms:.1f}" for kind, ms in sorted(each_ms.items()))
            print(f"{sum(each_ms.values()):.1f} ms an erasure: {kinds}; complete after {took_s:.1f} s", flush=True)


if __name__ == "__main__":
    main()
