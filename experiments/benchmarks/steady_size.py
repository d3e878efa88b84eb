"""Whether memory and disk level off while records are written and expired at a steady size.

    python experiments/benchmarks/steady_size.py [--minutes 60] [--rate 200] [--life-s 120] [--set stores=2]

Every record has a new id and a new person, and is deleted by `expire` once it is `--life-s` old. Markers are forgotten
after `deleted_keep_s`, once the snapshots that had their records are gone. All figures are sums over three nodes.
"""

import argparse
import tempfile
import time
from collections import Counter
from contextlib import suppress
from itertools import count, islice
from pathlib import Path

import numpy as np
import psutil

from efface import Client
from efface.cli.cluster import split_settings
from efface.node.local import LocalCluster

TENANT, CHUNKS, DIM, WORDS, VOCABULARY = "desk", 2, 384, 16, 50_000
EXPIRE_EVERY_S, LOOK_EVERY_S, ROWS = 5, 10, 12
SETTINGS = {"deleted_keep_s": 30, "snapshot_interval_s": 120, "snapshot_keep": 2, "stores": 2, "workers": 1}


def memory_mb(cluster: LocalCluster) -> Counter[str]:
    """By kind of process. Shared pages count once."""
    used = Counter[str]()
    for node in range(len(cluster.configs)):
        for process in psutil.Process(cluster.pid(node)).children(recursive=True):
            kind = process.name().removeprefix("efface-").rstrip("0123456789")
            used[f"{kind if kind in ('store', 'etcd') else 'other'} memory"] += process.memory_full_info().pss / 1e6
    return used


def disk_mb(cluster: LocalCluster) -> Counter[str]:
    used = Counter[str]()
    with suppress(FileNotFoundError):  # a folder that goes meanwhile
        for path in cluster.folder.rglob("*"):
            parts = path.relative_to(cluster.folder).parts
            kind = "segments" if path.suffix == ".seg" else next(iter({"snapshots", "etcd"} & {*parts}), "other files")
            with suppress(FileNotFoundError):
                used[kind] += path.stat().st_blocks * 512 / 1e6
    return used


def run(cluster: LocalCluster, client: Client, seconds: int, rate: int, life_s: int) -> None:
    random, numbers, began_s, looks = np.random.default_rng(0), count(), time.monotonic(), list[Counter[str]]()
    deleted = 0

    def record(number: int, second: int) -> dict[str, object]:
        texts = (" ".join(f"w{word}" for word in random.zipf(1.3, WORDS) % VOCABULARY) for _ in range(CHUNKS))
        chunks = [{"text": text, "vector": random.standard_normal(DIM, np.float32)} for text in texts]
        return {"id": f"r{number}", "subjects": [f"p{number}"], "chunks": chunks, "meta": {"at": second}}

    for second in range(1, seconds + 1):
        results = client.put_records(TENANT, [record(number, second) for number in islice(numbers, rate)])
        assert all(result.status == "stored" for result in results)
        if second % EXPIRE_EVERY_S == 0:
            deleted += client.expire(TENANT, meta={"at": {"$lte": second - life_s}}).deleted
            assert deleted == max(0, second - life_s) * rate
        if second % LOOK_EVERY_S == 0:
            looks.append(memory_mb(cluster) + disk_mb(cluster))
        if looks and second % (seconds // ROWS) == 0:
            means = ", ".join(f"{name} {np.mean([look[name] for look in looks]):.1f}" for name in sorted(looks[-1]))
            minute = (time.monotonic() - began_s) / 60
            print(f"minute {minute:.0f}, {deleted:,} deleted; mean MB since the last line: {means}", flush=True)
            looks.clear()
        time.sleep(max(0, began_s + second - time.monotonic()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--rate", type=int, default=200, help="records a second")
    parser.add_argument("--life-s", type=int, default=120)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    given = parser.parse_args()
    settings = SETTINGS | split_settings(given.set)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), **settings) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml) as client:
            run(cluster, client, 60 * given.minutes, given.rate, given.life_s)


if __name__ == "__main__":
    main()
