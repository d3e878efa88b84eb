"""How long a request for an erasure takes during a burst, and what the burst costs each kind of process.

python benchmarks/blocked.py [--people 8000] [--records 12] [--rate 133] [--writers 2]
"""

import argparse
import asyncio
import itertools
import multiprocessing
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path

import apsw
import numpy as np

from efface import Client
from efface.bench import meters
from efface.node.local import LocalCluster

TENANTS = 20
RECORDS_A_WRITE, DIM = 500, 384


def log_size(cluster: LocalCluster) -> np.ndarray:
    db = apsw.Connection(str(cluster.data(0) / "control/log.db"), flags=apsw.SQLITE_OPEN_READONLY)
    return np.array(db.execute("SELECT count(*), total(length(raw)) FROM entries").fetchone())


def write_hard(client_toml: Path, writer: int, stop: Event) -> None:
    """To one large tenant, each call as soon as the last has ended."""
    vectors = np.random.default_rng(writer).standard_normal((RECORDS_A_WRITE, 4, DIM), np.float32)
    chunks = [[{"text": "some words of a ticket " * 5, "vector": vector} for vector in four] for four in vectors]
    with Client(client_toml) as client:
        began_s = time.monotonic()
        for call in itertools.count():
            if stop.is_set():
                print(
                    f"a writer stored {call * RECORDS_A_WRITE * 4 / (time.monotonic() - began_s):.0f} chunks a second"
                )
                return
            names = (f"{writer}-{call}-{at}" for at in range(RECORDS_A_WRITE))
            records = [
                {"id": name, "subjects": [name], "chunks": four} for name, four in zip(names, chunks, strict=True)
            ]
            client.put_records("large", records)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--people", type=int, default=8000)
    parser.add_argument("--records", type=int, default=12, help="of each person")
    parser.add_argument("--rate", type=float, default=133)
    parser.add_argument("--purge-interval-s", type=float, default=20)
    parser.add_argument("--writers", type=int, default=0, help="that write one large tenant as fast as they can")
    given = parser.parse_args()
    settings = {"workers": 1, "stores": 1, "purge_interval_s": given.purge_interval_s, "snapshot_interval_s": 0}
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), **settings) as cluster,
        Client(cluster.client_toml) as client,
    ):
        for tenant in range(TENANTS):
            records = [
                {"id": f"r{person}-{n}", "subjects": [f"u{person}"], "chunks": [{"text": "words", "vector": [1, n]}]}
                for person in range(tenant, given.people, TENANTS)
                for n in range(given.records)
            ]
            client.put_records(f"t{tenant}", records)
        spawning = multiprocessing.get_context("spawn")
        stop = spawning.Event()
        writers = [
            spawning.Process(target=write_hard, args=(cluster.client_toml, n, stop)) for n in range(given.writers)
        ]
        for writer in writers:
            writer.start()
        time.sleep(3)
        metered = asyncio.run(meters.read(cluster.client_toml))
        before, start_s = log_size(cluster), time.monotonic() + 1

        def erase(person: int) -> float:
            due_s = start_s + person / given.rate
            time.sleep(max(due_s - time.monotonic(), 0))
            client.erase(f"t{person % TENANTS}", f"u{person}")
            return 1000 * (time.monotonic() - due_s)

        with ThreadPoolExecutor(64) as pool:
            took_ms = list(pool.map(erase, range(given.people)))
        after = asyncio.run(meters.read(cluster.client_toml))
        stop.set()
        for writer in writers:
            writer.join()
        kinds = meters.kinds_of_process(after).items()
        print("CPU-seconds:", ", ".join(f"{kind} {meters.growth(metered, after, name):.1f}" for kind, name in kinds))
        client.erase("t0", "last").wait(300)
        entries, size = log_size(cluster) - before
        print("blocked, in ms: p50 {:.0f}, p99 {:.0f}, most {:.0f}".format(*np.percentile(took_ms, [50, 99, 100])))
        print(
            f"complete after {time.monotonic() - start_s:.0f} s; the log grew by {entries:.0f} entries, {size:,.0f} B"
        )


if __name__ == "__main__":
    main()
