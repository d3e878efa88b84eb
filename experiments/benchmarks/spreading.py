"""Spreads a loaded tenant over more shards of a local cluster, and times writes and searches meanwhile."""

import tempfile
import threading
import time
from pathlib import Path

import click
import numpy as np

from efface import Client
from efface.node.local import LocalCluster

DIM, CHUNKS_A_RECORD, WRITE_RECORDS = 64, 4, 50


def records(numbers: range | np.ndarray, rng: np.random.Generator) -> list[dict]:
    def chunks(number: int) -> list[dict]:
        vectors = rng.standard_normal((CHUNKS_A_RECORD, DIM), np.float32)
        return [{"text": f"word{number} " + "filler " * 15, "vector": vector} for vector in vectors]

    return [{"id": f"r{number}", "subjects": [f"u{number // 12}"], "chunks": chunks(number)} for number in numbers]


@click.command()
@click.option("--chunks", default=400_000)
@click.option("--shards", default=4)
def main(chunks: int, shards: int) -> None:
    rng, count = np.random.default_rng(1), chunks // CHUNKS_A_RECORD
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), shards=shards, workers=1, stores=2) as nodes,
        Client(nodes.client_toml) as client,
    ):
        for first in range(0, count, 5000):
            client.put_records("t", records(range(first, min(first + 5000, count)), rng))
        time.sleep(10)
        timings: dict[tuple[str, str], list[float]] = {}
        phase = ["before"]

        def search() -> None:
            number = rng.integers(count)
            if {hit.record for hit in client.search("t", f"word{number}").hits} != {f"r{number}"}:
                print("a search missed")

        def write() -> None:
            client.put_records("t", records(rng.integers(count, size=WRITE_RECORDS), rng))

        def repeat(call) -> None:
            while now := phase[0]:
                began_s = time.monotonic()
                call()
                timings.setdefault((call.__name__, now), []).append(time.monotonic() - began_s)
                time.sleep(0.02)

        threads = [threading.Thread(target=repeat, args=[call]) for call in (search, write)]
        for thread in threads:
            thread.start()
        time.sleep(10)
        phase[0], began_s = "during", time.monotonic()
        client.put_tenant("t", shards=shards)
        while client.get_tenant("t").spreading:
            time.sleep(0.1)
        took_s, phase[0] = time.monotonic() - began_s, ""
        for thread in threads:
            thread.join()
    moved = chunks * (shards - 1) / shards
    print(f"{moved:,.0f} chunks moved in {took_s:.1f} s: {moved / took_s:,.0f} a second")
    for name, times_s in sorted(timings.items()):
        p50, p99, most = np.percentile(times_s, [50, 99, 100]) * 1000
        print(*name, f"n={len(times_s)} p50={p50:.1f} p99={p99:.1f} max={most:.1f} ms")


main()
