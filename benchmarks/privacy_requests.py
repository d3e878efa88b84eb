"""What aliases and requests cost on three nodes, over many tenants and in one that is large.

python benchmarks/privacy_requests.py [--records 1000000] [--shards 1] [--tenants 0] [--rounds 5]

With `--tenants` there are only small ones. Each has an alias and four records, and every other one a subject with
a dotted address, for which a match must look at tags. In the large one, one agent has a tenth of the records.
"""

import itertools
import random
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from three_nodes import options, three_nodes, timed

from efface.client import Artifact, Chunk, Client, Parent, Record
from efface.node.local import LocalCluster

BATCH, TENANTS_A_PERSON = 1000, 3
NUMBERS = itertools.count()


def fill_large(client: Client, first: int) -> None:
    people = {at: "agent" if at % 10 == 0 else f"user-{at // 10}" for at in range(first, first + BATCH)}
    client.put_records("large", [Record(f"r{at}", [who], [Chunk(f"ticket {at}")]) for at, who in people.items()])
    client.put_artifacts("large", [Artifact(f"a{first}", "answer", [Parent(f"r{first}")], text="an answer")])


def fill_small(client: Client, number: int) -> None:
    people = ["user-1"] * 3 + [f"some.body{number}@example.org" if number % 2 else "user-2"]
    metas = [{"closed_at": day} for day in ["2999-01-01"] * 3 + ["2001-02-03"]]
    records = [Record(f"r{at}", [who], [Chunk("a ticket", [1, at])], meta=metas[at]) for at, who in enumerate(people)]
    client.put_records(f"t{number}", records)
    client.put_aliases(f"t{number}", "user-1", [f"person{number // TENANTS_A_PERSON}@example.org"], revision=1)


def time_all(cluster: LocalCluster, client: Client, address: Callable[[], str], rounds: int) -> None:
    def request(kind: str, *subjects: str) -> str:
        status = client.create_request(f"CASE-{next(NUMBERS)}", kind, subjects or [address()])  # type: ignore[arg-type]
        assert status.found
        return status.id

    def command() -> None:
        line = ["request", "erase", f"CASE-{next(NUMBERS)}", address(), "--yes", "-c", str(cluster.client_toml)]
        subprocess.run([sys.executable, "-m", "efface", *line], check=True, capture_output=True)

    timed("dry run", rounds, lambda: client.match_request([address()]))
    timed("dry run of 16 ids", rounds, lambda: client.match_request([address() for _ in range(16)]))
    timed("access", rounds, lambda: request("access"))
    opened = request("access")
    timed("all of its data", rounds, lambda: list(client.request_data(opened)))
    timed("erasure", rounds, lambda: request("erasure"))
    erasure = request("erasure")
    timed("its status", rounds, lambda: client.get_request(erasure))
    timed("`efface request erase`", rounds, command)


def time_large(cluster: LocalCluster, client: Client, records: int, rounds: int) -> None:
    people = iter(random.sample(range(records // 10), records // 10))

    def address() -> str:
        return f"person{next(aliased)}@example.org"

    def put() -> None:
        done.append(number := next(people))
        client.put_aliases("large", f"user-{number}", [f"person{number}@example.org"], revision=1)

    done = list[int]()
    timed("put_aliases", rounds, put)
    with ThreadPoolExecutor(32) as pool:
        timed("2,000 of them, 32 at once", 1, lambda: list(pool.map(lambda _: put(), range(2000))))
    aliased = iter(done)
    time_all(cluster, client, address, rounds)
    timed(
        "access for the agent",
        rounds,
        lambda: client.create_request(f"A{next(NUMBERS)}", "access", ["agent"], tenants=["large"]),
    )
    client.create_request("ALL", "access", ["agent"], tenants=["large"])
    timed("a page of 1,000 of the agent's", rounds, lambda: client.request_data_page("ALL", limit=1000))


def main() -> None:
    given = options(__doc__, records=1_000_000, shards=1, tenants=0, rounds=5)
    with three_nodes() as (cluster, client):
        if given.tenants:
            with ThreadPoolExecutor(64) as pool:
                list(pool.map(lambda number: fill_small(client, number), range(given.tenants)))
            people = iter(random.sample(range(count := given.tenants // TENANTS_A_PERSON), count))
            time_all(cluster, client, lambda: f"person{next(people)}@example.org", given.rounds)
        else:
            client.put_tenant("large", shards=given.shards)
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(lambda first: fill_large(client, first), range(0, given.records, BATCH)))
            time_large(cluster, client, given.records, given.rounds)


if __name__ == "__main__":
    main()
