"""The gate for outside keys beside a Valkey set of tombstones, and the speed of a sweep. Every answer is checked.

python -m experiments.benchmarks.key_gate [--records 400000] [--tenants 1000] [--server-cores 4] [--parts gate sweep]

Tenants have Zipf sizes and are asked in proportion, and one person in a hundred is erased. The servers get the first
cores of this process, and the clients the rest. Valkey has no replicas, and knows no subjects: it gets the dead keys.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import ssl
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np
import psutil
import uvloop
import valkey

from efface.cli.custodians import rare_collections
from efface.client import Client, Record
from efface.client.access import find_nodes
from efface.node.local import LocalCluster
from efface.outside import Fields, Purger
from efface.outside.postgres import PostgresTable
from tests.outside import rigs, servers

CALLS = 4000  # distinct ones
FORK = multiprocessing.get_context("fork")

Endpoint = tuple[str, int, ssl.SSLContext | None]
Exchange = tuple[bytes, bytes]  # a request, and how its reply must end
_load: list[tuple[list[Endpoint], list[Exchange]]] = []  # for the forked clients


class Asker(asyncio.Protocol):
    """One call at a time. A wrong answer never ends as expected, so the connection does not finish."""

    def __init__(self, exchanges: list[Exchange], end_s: float, took_s: list[float]) -> None:
        self._exchanges, self._end_s, self._took_s = exchanges, end_s, took_s
        self.done = asyncio.get_running_loop().create_future()

    def connection_made(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        self._ask()

    def _ask(self) -> None:
        request, self._expected = random.choice(self._exchanges)
        self.reply, self._asked_s = b"", time.monotonic()
        self._transport.write(request)

    def data_received(self, data: bytes) -> None:
        self.reply += data
        if self.reply.endswith(self._expected):
            self._took_s.append((now_s := time.monotonic()) - self._asked_s)
            self._ask() if now_s < self._end_s else self.done.set_result(None)


def ask(connections: int, seconds: float, turn: int) -> list[float]:
    [(endpoints, exchanges)], took_s = _load, []

    async def run() -> None:
        loop, end_s, askers = asyncio.get_running_loop(), time.monotonic() + seconds, []
        for number in range(connections):
            host, port, tls = endpoints[(number + turn) % len(endpoints)]
            askers.append(
                (await loop.create_connection(lambda: Asker(exchanges, end_s, took_s), host, port, ssl=tls))[1]
            )
        await asyncio.wait([asker.done for asker in askers], timeout=seconds + 10)
        if wrong := [asker.reply for asker in askers if not asker.done.done()]:
            raise RuntimeError(f"a wrong answer: {wrong[0][-300:]}")

    uvloop.run(run())
    return took_s


def cpu_s(pids: list[int]) -> float:
    roots = list(map(psutil.Process, pids))
    return sum(sum(each.cpu_times()[:2]) for root in roots for each in (root, *root.children(recursive=True)))


def measure(label: str, pids: list[int], keys: int, connections: int, seconds: float) -> None:
    clients = min(connections, len(os.sched_getaffinity(0)), 6)
    with ProcessPoolExecutor(clients, FORK) as pool:
        before_s = cpu_s(pids)
        parts = pool.map(ask, [connections // clients] * clients, [seconds] * clients, range(clients))
        took_ms = 1000 * np.concatenate(list(parts))
        used_s, checks = cpu_s(pids) - before_s, keys * len(took_ms)
    p50, p99 = np.percentile(took_ms, [50, 99])
    print(
        f"{label:22} {keys:5} keys, {connections:3} at once: p50 {p50:6.2f} ms, p99 {p99:6.2f} ms,"
        f" {checks / seconds / 1e6:5.2f} M checks/s on {used_s / seconds:.1f} cores,"
        f" {checks / used_s / 1e6:.2f} M a core",
        flush=True,
    )


def register(config: Path, tenant: str, first: int, end: int) -> list[str]:
    with Client(config) as client:
        records = (Record(f"r{number}", [f"u{number // 4}"]) for number in range(first, end))
        return [result.key for result in client.register(tenant, records)]


def is_erased(record: int) -> bool:
    return record // 4 % 100 == 7


def fill(cluster: LocalCluster, client: Client, records: int, tenants: int) -> dict[str, list[str]]:
    shares = 1 / np.arange(1, tenants + 1)
    sizes = {f"t{rank}": max(40, round(size)) for rank, size in enumerate(records * shares / shares.sum())}
    client.put_custodian("benchmark", list(sizes))
    with ProcessPoolExecutor(4, FORK) as pool:
        asked = {name: pool.submit(register, cluster.client_toml, name, 0, size) for name, size in sizes.items()}
        keys = {name: future.result() for name, future in asked.items()}
    for name, size in sizes.items():
        erasing = client.erase(name, *{f"u{record // 4}" for record in range(size) if is_erased(record)}, near="ignore")
    while [each.name for each in client.erasure(erasing.ids[0]).waiting_on] != ["benchmark"]:
        time.sleep(0.5)
    time.sleep(6)  # for the log's indexing
    return keys


def questions(keys: dict[str, list[str]], count: int) -> list[tuple[str, list[str], list[bool]]]:
    """Each is a tenant, some of its keys, and whether each is erased."""
    tenants = random.choices(list(keys), list(map(len, keys.values())), k=CALLS * 100 // count)
    drawn = [(tenant, random.choices(range(len(keys[tenant])), k=count)) for tenant in tenants]
    return [(tenant, [keys[tenant][at] for at in some], list(map(is_erased, some))) for tenant, some in drawn]


def compare(cluster: LocalCluster, client: Client, given: argparse.Namespace, server_cores: list[int]) -> None:
    keys, nodes = fill(cluster, client, given.records, given.tenants), find_nodes(cluster.client_toml, None, None, None)

    def of_gate(with_erased: bool, tenant: str, some: list[str], dead: list[bool]) -> Exchange:
        body = msgspec.json.encode({"keys": some} | ({} if with_erased else {"with_erased": False}))
        reply = {"allow": [not each for each in dead], "erased": np.flatnonzero(dead).tolist() * with_erased}
        return nodes[0].request(b"POST", f"/v1/tenants/{tenant}/gate", body), msgspec.json.encode(reply)

    def of_set(tenant: str, some: list[str], dead: list[bool]) -> Exchange:
        request = "".join(f"${len(word)}\r\n{word}\r\n" for word in ("SMISMEMBER", tenant, *some))
        reply = "".join(f":{each:d}\r\n" for each in dead)
        return f"*{len(some) + 2}\r\n{request}".encode(), f"*{len(some)}\r\n{reply}".encode()

    with servers.valkey_server() as server, valkey.Valkey.from_url(server.url) as db:
        os.sched_setaffinity(server.pid, server_cores)
        for tenant, own in keys.items():
            db.sadd(tenant, *(key for at, key in enumerate(own) if is_erased(at)))
        for count, connections in [(100, 1), (100, 384), (1000, 96)] * given.repeats:
            asked, pids = questions(keys, count), [cluster.pid(node) for node in range(len(nodes))]
            for label, with_erased in ("efface", True), ("efface, only `allow`", False):
                _load[:] = [([(n.host, n.port, n.tls) for n in nodes], [of_gate(with_erased, *each) for each in asked])]
                measure(label, pids, count, connections, given.seconds)
            _load[:] = [([("127.0.0.1", urlsplit(server.url).port, None)], [of_set(*each) for each in asked])]
            measure("Valkey", [server.pid], count, connections, given.seconds)


def sweep(client: Client, rows: int) -> None:
    with servers.postgres("--shared_buffers=512MB") as server, rare_collections():
        for rows_a_record, shards in (4, 1), (4, 3), (1, 1), (1, 3):
            with rigs.new_database(server) as (url, db):
                client.put_tenant(name := f"table{rows_a_record}-{shards}", shards=shards)
                db.execute(f"""
                    CREATE TABLE chunks (id bigint PRIMARY KEY, ticket bigint, person bigint, body text);
                    INSERT INTO chunks SELECT n, n / {rows_a_record}, n / 50, repeat(md5(n::text), 4)
                    FROM generate_series(0, {rows - 1}) n; ANALYZE chunks
                """)
                fields = Fields(tenant=name, record="ticket", subjects=("person",))
                with closing(PostgresTable(url, "chunks", fields)) as store:
                    store.prepare()
                    for what, tenants in ("first sweep", [name]), ("later sweep", [name, "new"]), ("daily check", None):
                        if tenants:
                            client.put_custodian(name, tenants)
                        began_s = time.monotonic()
                        assert Purger(client, name, store).run_once(check=True).read == rows
                        rate = rows / (time.monotonic() - began_s)
                        print(
                            f"{what} with {rows_a_record} rows a record on {shards} shards: {rate:,.0f} rows/s",
                            flush=True,
                        )
                keys = [key for (key,) in db.execute("SELECT efface_keys[1] FROM chunks")]
                assert len(keys) == rows and all(client.gate(name, keys).allow)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--records", type=int, default=400_000)
    parser.add_argument("--tenants", type=int, default=1000)
    parser.add_argument("--server-cores", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--parts", nargs="+", choices=["gate", "sweep"], default=["gate", "sweep"])
    given, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, server_cores := cores[: given.server_cores])
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), workers=1, stores=1, snapshot_interval_s=0, builtin_workers=False) as cluster,
        Client(cluster.client_toml) as client,
    ):
        os.sched_setaffinity(0, cores[given.server_cores :] or cores)
        if "gate" in given.parts:
            compare(cluster, client, given, server_cores)
        if "sweep" in given.parts:
            sweep(client, given.records)


if __name__ == "__main__":
    main()
