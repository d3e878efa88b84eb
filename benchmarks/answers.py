"""What answers with subjects, impersonal records and kept keys cost on three nodes, beside their plain forms.

python benchmarks/answers.py [--records 1000000] [--shards 1] [--tenants 0] [--calls 200] [--rounds 3]

The kinds of call take turns. With `--tenants`, each call goes to any of so many further tenants, of ten records each.
"""

import itertools
import random
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from langchain_core.documents import Document
from langchain_core.embeddings import DeterministicFakeEmbedding
from three_nodes import options, three_nodes

from efface.client import Artifact, Chunk, Client, Parent, Record, pack_vector
from efface.client.worker import Content, Worker
from efface.langchain import EffaceVectorStore
from efface.node.local import LocalCluster

DIM, SOURCES, BATCH = 16, 4, 1000
TEXT = "We have refunded the second charge, and it should show within five days"
VECTOR = pack_vector(np.ones(DIM))
NUMBERS = itertools.count()


def fill(client: Client, tenant: str, first: int, end: int) -> None:
    vectors = map(pack_vector, np.random.default_rng(first).normal(size=(end - first, DIM)))
    records = (
        Record(f"r{at}", [f"u{at // 2}"], [Chunk(f"ticket {at}", vector)], meta={"queue": "billing"})
        for at, vector in enumerate(vectors, first)
    )
    client.put_records(tenant, records)


def calls_of(client: Client, records: int) -> dict[str, Callable[[str], object]]:
    def sources() -> list[str]:
        return [f"r{at}" for at in random.sample(range(records), SOURCES)]

    def post(tenant: str, *people: str) -> None:
        answer = Artifact(f"a{next(NUMBERS)}", "answer", list(map(Parent, sources())), text=TEXT, subjects=[*people])
        assert client.put_artifacts(tenant, [answer])[0].status == "stored"

    def post_answer(tenant: str) -> None:
        store = EffaceVectorStore(client, tenant, DeterministicFakeEmbedding(size=DIM))
        store.post_answer(TEXT, [Document("", id=name) for name in sources()], f"asker{next(NUMBERS)}")

    def write(tenant: str, *people: str) -> None:
        client.put_records(
            tenant, [Record(f"n{next(NUMBERS)}", [*people], [Chunk(TEXT, VECTOR)], impersonal=not people)]
        )

    return {
        "post, no subject": post,
        "post, new asker": lambda tenant: post(tenant, f"asker{next(NUMBERS)}"),
        "post, one asker": lambda tenant: post(tenant, "regular"),
        "post_answer, new asker": post_answer,
        "write, personal": lambda tenant: write(tenant, "somebody"),
        "write, impersonal": write,
    }


def time_calls(calls: dict[str, Callable[[str], object]], tenants: list[str], count: int) -> None:
    took_ms: dict[str, list[float]] = {name: [] for name in calls}
    for _, (name, call) in itertools.product(range(count), calls.items()):
        tenant, start_s = random.choice(tenants), time.perf_counter()
        call(tenant)
        took_ms[name].append(1000 * (time.perf_counter() - start_s))
    for name, each in took_ms.items():
        print(f"{name}: median {statistics.median(each):.1f} ms, p99 {np.quantile(each, 0.99):.1f}", flush=True)


def time_rebuilds(client: Client, first: int, keys: list[str]) -> None:
    """Of 50 summaries of 200 records, which one person is in."""
    worker, person = Worker(client), f"leaver{next(NUMBERS)}"
    worker.recipe("digest")(lambda _: Content(TEXT, np.ones(DIM, np.float32)))
    client.put_records("large", [Record(person, [person], [Chunk(TEXT, VECTOR)], meta={"queue": "billing"})])
    groups = ([person, *(f"r{first + 199 * n + at}" for at in range(199))] for n in range(50))
    summaries = [
        Artifact(f"s{next(NUMBERS)}", "digest", list(map(Parent, group)), "digest", TEXT, meta={"queue": "billing"})
        for group in groups
    ]
    for summary in summaries:
        summary.keep_meta = keys
    client.put_artifacts("large", summaries)
    client.erase("large", person).wait()
    start_s = time.perf_counter()
    while not all(rebuilt := [client.get_artifact("large", summary.id) for summary in summaries[-1:] + summaries[:1]]):
        worker.drain()
    print(f"rebuild, keep_meta={keys}: {20 * (time.perf_counter() - start_s):.1f} ms each", flush=True)
    assert all(each and list(each.meta) == keys for each in rebuilt)


def time_import(cluster: LocalCluster, impersonal: bool) -> None:
    rows = (f"i{next(NUMBERS)},{'' if impersonal else 'somebody'},{TEXT.replace(',', '')}\n" for _ in range(10_000))
    (file := cluster.folder / "rows.csv").write_text("id,subjects,text\n" + "".join(rows))
    command = [sys.executable, "-m", "efface", "import", "large", str(file), "-c", str(cluster.client_toml)]
    start_s = time.perf_counter()
    subprocess.run(command + ["--impersonal"] * impersonal, check=True, capture_output=True)
    print(f"import of 10,000 rows, impersonal={impersonal}: {time.perf_counter() - start_s:.2f} s", flush=True)


def main() -> None:
    given = options(__doc__, records=1_000_000, shards=1, tenants=0, calls=200, rounds=3)
    with three_nodes() as (cluster, client):
        client.put_tenant("large", shards=given.shards)
        tenants = [f"t{number}" for number in range(given.tenants)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda at: fill(client, "large", at, at + BATCH), range(0, given.records, BATCH)))
        with ThreadPoolExecutor(64) as pool:
            list(pool.map(lambda tenant: fill(client, tenant, 0, 10), tenants))
        for turn in range(given.rounds):
            time_calls(calls_of(client, 10 if tenants else given.records), tenants or ["large"], given.calls)
            for is_new in () if tenants else (False, True):
                time_rebuilds(client, 10_000 * (2 * turn + is_new), ["queue"] * is_new)
                time_import(cluster, is_new)


if __name__ == "__main__":
    main()
