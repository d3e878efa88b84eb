"""What one shard's recovery records take in the recovery bundle, and what erasures rewrite of them.

    python benchmarks/recovery_records.py [--records 400000] [--erasures 50]

Each person has twelve records, which come at random times. The records have no text, so that the recovery records stand
out.
"""

import argparse
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from efface import Client
from efface.api.schemas import Record
from efface.node.local import LocalCluster
from efface.shard.recovery.upkeep import TIDY_S

BATCH, RECORDS_A_PERSON = 1000, 12


def sizes(recovery_records: Path) -> dict[str, int]:
    return {path.name: path.stat().st_size for path in (recovery_records / "0").iterdir()}


def stores_cpu_s(cluster: LocalCluster) -> float:
    processes = (each for node in range(len(cluster.configs)) for each in psutil.Process(cluster.pid(node)).children())
    return sum(sum(each.cpu_times()[:2]) for each in processes if each.name().startswith("efface-store"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=400_000)
    parser.add_argument("--erasures", type=int, default=50)
    given = parser.parse_args()
    people = given.records // RECORDS_A_PERSON
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), shards=1, snapshot_interval_s=0) as cluster,
        Client(cluster.client_toml) as client,
    ):
        cluster.wait_healthy()
        recovery_records, began_s = Path(cluster.configs[0].settings.bundle_path) / "facts", stores_cpu_s(cluster)

        def write(first: int) -> None:
            numbers = range(first, first + BATCH)
            client.put_records("acme", [Record(f"r{number}", [f"p{random.randrange(people)}"]) for number in numbers])

        with ThreadPoolExecutor(2) as threads:
            list(threads.map(write, range(0, given.records, BATCH)))
        time.sleep(TIDY_S + 15)
        before, loaded_s = sizes(recovery_records), stores_cpu_s(cluster)
        print(f"load: {loaded_s - began_s:.1f} CPU-s in the stores; {len(before)} objects, ", end="")
        print(f"{sum(before.values()) / given.records:.0f} bytes a record; the binder has {before['binder']:,} bytes")
        for count in 1, given.erasures:
            before, began_s = sizes(recovery_records), stores_cpu_s(cluster)
            client.erase("acme", *(f"p{n}" for n in random.sample(range(people), count)), near="ignore").wait(600)
            new = [size for name, size in sizes(recovery_records).items() if name not in before]
            spent_s = stores_cpu_s(cluster) - began_s
            print(f"{count} erased: {len(new)} new objects, {sum(new) / 1e6:.2f} MB, {spent_s:.2f} CPU-s in the stores")


if __name__ == "__main__":
    main()
