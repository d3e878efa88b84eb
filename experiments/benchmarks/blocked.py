"""How long a request for an erasure takes during a burst, with no other load, and what the burst adds to the log.

python experiments/benchmarks/blocked.py [--people 8000] [--records 12] [--rate 133]
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import apsw
import numpy as np

from efface import Client
from efface.node.local import LocalCluster

TENANTS = 20


def log_size(cluster: LocalCluster) -> np.ndarray:
    db = apsw.Connection(str(cluster.data(0) / "control/log.db"), flags=apsw.SQLITE_OPEN_READONLY)
    return np.array(db.execute("SELECT count(*), total(length(raw)) FROM entries").fetchone())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--people", type=int, default=8000)
    parser.add_argument("--records", type=int, default=12, help="of each person")
    parser.add_argument("--rate", type=float, default=133)
    parser.add_argument("--purge-interval-s", type=float, default=20)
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
        before, start_s = log_size(cluster), time.monotonic() + 1

        def erase(person: int) -> float:
            due_s = start_s + person / given.rate
            time.sleep(max(due_s - time.monotonic(), 0))
            client.erase(f"t{person % TENANTS}", f"u{person}")
            return 1000 * (time.monotonic() - due_s)

        with ThreadPoolExecutor(64) as pool:
            took_ms = list(pool.map(erase, range(given.people)))
        client.erase("t0", "last").wait(300)
        entries, size = log_size(cluster) - before
        print("blocked, in ms: p50 {:.0f}, p99 {:.0f}, most {:.0f}".format(*np.percentile(took_ms, [50, 99, 100])))
        print(
            f"complete after {time.monotonic() - start_s:.0f} s; the log grew by {entries:.0f} entries, {size:,.0f} B"
        )


if __name__ == "__main__":
    main()
