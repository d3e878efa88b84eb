"""What aliases, requests, holds, retention and a change of model cost when three nodes have very many tenants.

python benchmarks/many_tenants.py [--tenants 50000] [--rounds 5]

Each tenant has four records and an alias, as in privacy_requests.py, and later a hold and a rule that one record
is due under. CPU time is that of all nodes, less what they use when idle.
"""

import itertools
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from urllib.request import Request, urlopen

from privacy_requests import TENANTS_A_PERSON, fill_small
from three_nodes import cpu_s, options, three_nodes, timed

from efface.client import Client, Rule
from efface.client.worker import Worker
from efface.node.local import LocalCluster

IDLE_S, AT_ONCE, FAST_CALLS = 10, 128, 20
RULES = [Rule("closed_at", 730)]


class Trial:
    def __init__(self, cluster: LocalCluster, client: Client, tenants: int, rounds: int) -> None:
        self.cluster, self.client, self.tenants, self.rounds = cluster, client, tenants, rounds
        self.numbers = itertools.count()
        self.idle_cores = 0.0

    def rest(self) -> None:
        before_s = cpu_s(self.cluster).total()
        time.sleep(IDLE_S)
        self.idle_cores = (cpu_s(self.cluster).total() - before_s) / IDLE_S
        print(f"idle: {self.idle_cores:.2f} cores", flush=True)

    def time(self, name: str, rounds: int, call: Callable[[], object]) -> None:
        before_s, start_s = cpu_s(self.cluster).total(), time.perf_counter()
        timed(name, rounds, call)
        used_s = cpu_s(self.cluster).total() - before_s - self.idle_cores * (time.perf_counter() - start_s)
        print(f"    CPU: {1000 * used_s / rounds:.0f} ms each", flush=True)

    def in_each(self, name: str, call: Callable[[int], object]) -> None:
        with ThreadPoolExecutor(AT_ONCE) as pool:
            self.time(f"{name} in each tenant", 1, lambda: list(pool.map(call, range(self.tenants))))
        self.rest()

    def requests(self) -> None:
        client, people = self.client, iter(range(self.tenants // TENANTS_A_PERSON - 1, 0, -1))

        def request(kind: str) -> None:
            case, address = f"CASE-{next(self.numbers)}", f"person{next(people)}@example.org"
            status = client.create_request(case, kind, [address])  # type: ignore[arg-type]
            assert status.tenants == TENANTS_A_PERSON
            cases[kind] = status.id

        def put_aliases() -> None:
            client.put_aliases(f"t{next(self.numbers)}", "user-9", ["somebody@example.org"], revision=1)

        cases: dict[str, str] = {}
        self.time("put_aliases", FAST_CALLS, put_aliases)
        for kind in "access", "erasure":
            self.time(f"a request for {kind}", self.rounds, lambda: request(kind))  # noqa: B023
        client.wait_for_request(cases["erasure"])
        self.time("its status", FAST_CALLS, lambda: client.get_request(cases["erasure"]))
        self.time("its data", FAST_CALLS, lambda: list(client.request_data(cases["access"])))
        self.route("POST", "/v1/lookup/request", {"id": cases["erasure"]})
        self.route("POST", "/v1/lookup/request/data", {"id": cases["access"]})
        self.route("GET", "/v1/delays")

    def route(self, method: str, path: str, body: dict[str, str] | None = None) -> None:
        """One that only the console calls."""
        headers = {"Authorization": f"Bearer {self.cluster.token}", "Content-Type": "application/json"}
        data = json.dumps(body).encode() if body else None
        request = Request(self.cluster.urls[0] + path, data, headers, method=method)
        self.time(f"{method} {path}", FAST_CALLS, lambda: urlopen(request).read())

    def holds(self) -> None:
        client, placed = self.client, list[str]()

        def place() -> None:
            placed.append(tenant := f"t{next(self.numbers)}")
            assert not client.put_hold(tenant, "NEW", "user-1").unmatched

        self.time("a hold", FAST_CALLS, place)
        self.time("a page of holds", FAST_CALLS, lambda: next(iter(client.holds())))
        self.time("a tenant's holds", FAST_CALLS, lambda: list(client.holds(tenant=placed[-1])))
        self.time("all holds", self.rounds, lambda: list(client.holds()))
        self.time("a release", FAST_CALLS, lambda: client.release_hold(placed.pop(), "NEW"))
        self.route("GET", "/v1/delays")

    def change_of_model(self) -> None:
        client, tenants = self.client, [f"t{next(self.numbers)}" for _ in range(FAST_CALLS)]
        worker, turns = Worker(client, model="next"), itertools.cycle(tenants)
        worker.embed(lambda texts: [[1.0, 2.0, len(text)] for text in texts])

        def embed() -> None:
            for tenant in tenants:
                while (progress := client.get_tenant(tenant).next_model).done < progress.total:
                    worker.drain()

        self.time("a start", FAST_CALLS, lambda: client.reembed(next(turns), model="next", dim=3, keep_serving=True))
        self.time("its progress", FAST_CALLS, lambda: client.get_tenant(next(turns)))
        self.time("embedding all of them", 1, embed)
        self.time("a finish", FAST_CALLS, lambda: client.finish_reembed(next(turns), "next"))

    def night(self) -> None:
        client = self.client

        def wait() -> None:
            for number in range(0, self.tenants, 100):
                while not (last := client.get_retention(f"t{number}").last_run):
                    time.sleep(0.5)
                assert last.deleted == 1

        night = (datetime.now(UTC) + timedelta(seconds=70)).replace(second=0, microsecond=0)
        client.put_settings({"nightly_at": f"{night:%H:%M}"})
        time.sleep((night - datetime.now(UTC)).total_seconds())
        self.time("the night, until one tenant in a hundred has its counts", 1, wait)


def main() -> None:
    given = options(__doc__, tenants=50_000, rounds=5)
    with three_nodes() as (cluster, client):
        trial = Trial(cluster, client, given.tenants, given.rounds)
        trial.in_each("records and an alias", lambda number: fill_small(client, number))
        trial.requests()
        trial.change_of_model()
        trial.in_each("a rule", lambda number: client.put_retention(f"t{number}", RULES, artifacts_after_days=30))
        trial.in_each("a hold", lambda number: client.put_hold(f"t{number}", "LIT", "user-1"))
        trial.holds()
        trial.night()


if __name__ == "__main__":
    main()
