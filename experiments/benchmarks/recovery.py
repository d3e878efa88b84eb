"""21 nodes on this machine: five voters and five others lose their disks, and `efface cluster recover` is run.

The ten are chosen so that every shard keeps a replica. It checks every record, tombstone and certificate afterwards,
then starts the ten on empty disks, and waits until the cluster is whole. It needs about six cores and 8 GB.

    python experiments/benchmarks/recovery.py
"""

import argparse
import contextlib
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from efface import Client
from efface.base.errors import Unavailable
from efface.node.local import LocalCluster

PATIENCE_S = 600.0
RECORDS = 40  # in each tenant
ERASED_BEFORE, ERASED_LAST = range(5), range(5, 10)


def record(number: int) -> dict:
    chunk = {"text": f"word{number}", "vector": [1, number % 7, number % 11, number % 13]}
    return {"id": f"r{number}", "subjects": [f"u{number}"], "chunks": [chunk]}


def wait_for(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            sys.exit(f"Still waiting after {PATIENCE_S:g} s.")
        time.sleep(0.5)


def erase(client: Client, tenants: list[str], numbers: range) -> list[str]:
    return [erasure for tenant in tenants for erasure in client.erase(tenant, *(f"u{n}" for n in numbers)).ids]


def choose_victims(cluster: LocalCluster, client: Client, tenants: list[str], seed: int) -> list[int]:
    nodes, rng = client.cluster().nodes, random.Random(seed)
    voters, others = ([at for at, node in enumerate(nodes) if node.control == votes] for votes in (True, False))
    holders = [{cluster.urls.index(url) for url in client.get_tenant(tenant).urls} for tenant in tenants]
    most_voters = len(voters) // 2 + 1
    while True:
        victims = rng.sample(voters, most_voters) + rng.sample(others, (len(nodes) - 1) // 2 - most_voters)
        if not any(some.issubset(victims) for some in holders):
            return sorted(victims)


def check_records(client: Client, tenants: list[str]) -> None:
    for tenant in tenants:
        kept = [number for number in range(RECORDS) if client.get_record(tenant, f"r{number}")]
        assert kept == list(range(ERASED_LAST.stop, RECORDS)), (tenant, kept)
        replayed = client.put_records(tenant, [record(number) for number in range(ERASED_LAST.stop)])
        assert {result.status for result in replayed} == {"erased"}, (tenant, replayed)


def proof(client: Client, erasure: str) -> object:
    """All but the signed head, which may be a later one."""
    certificate = client.certificate(erasure)
    return [certificate[field] for field in ("completed_at", "removed", "custodians")], certificate["log"]["index"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=21)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--folder", type=Path, help="where the cluster and its logs are kept, if not thrown away")
    options, seconds = parser.parse_args(), {}

    @contextlib.contextmanager
    def timed(step: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        seconds[step] = round(time.monotonic() - began, 1)
        print(f"{step}: {seconds[step]} s", flush=True)

    with contextlib.ExitStack() as stack:
        folder = options.folder or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        shards, small = options.nodes // 3, {"workers": 1, "stores": 1, "index_memory_mb": 64}
        with timed("found"):
            cluster = stack.enter_context(LocalCluster(folder, options.nodes, shards, **small))
            cluster.wait_healthy(PATIENCE_S)
        client, tenants = (
            stack.enter_context(Client(cluster.client_toml, retry_s=120)),
            [f"t{n}" for n in range(shards)],
        )
        for tenant in tenants:
            client.put_records(tenant, map(record, range(RECORDS)))
        complete = erase(client, tenants, ERASED_BEFORE)
        wait_for(lambda: all(client.erasure(erasure).state == "complete" for erasure in complete))
        proofs = [proof(client, erasure) for erasure in complete]
        victims = choose_victims(cluster, client, tenants, options.seed)
        blocked = erase(client, tenants, ERASED_LAST)
        for node in victims:
            cluster.kill(node)
            shutil.rmtree(cluster.data(node))
        with contextlib.suppress(Unavailable), Client(cluster.client_toml, retry_s=3) as impatient:
            impatient.search(tenants[0], "word20")
            sys.exit("The cluster still answers, so there is nothing to recover.")

        with timed("recover"):
            subprocess.run([sys.executable, "-m", "efface", "cluster", "recover", folder, "--yes"], check=True)
        with timed("check"):
            check_records(client, tenants)
            assert [proof(client, erasure) for erasure in complete] == proofs
        with timed("rejoin on empty disks"):
            for node in victims:
                cluster.start(node)
            cluster.wait_healthy(PATIENCE_S)
            wait_for(lambda: all(client.erasure(erasure).state == "complete" for erasure in blocked))
        check_records(client, tenants)
        for erasure in complete[0], blocked[-1]:
            (path := folder / "certificate.json").write_text(json.dumps(client.certificate(erasure)))
            subprocess.run(
                [sys.executable, "-m", "efface", "verify", path, "--key", folder / "cluster.pub"], check=True
            )
    lost = [f"n{node + 1}" for node in victims]
    print(json.dumps({"lost": lost, "certificates": len(complete), "open": len(blocked), "seconds": seconds}))


if __name__ == "__main__":
    main()
