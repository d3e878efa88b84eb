"""Whether a tenant ends with its source's records, after events in random order, with repeats, kills and a spread.

    python experiments/benchmarks/events.py [--records 1000000] [--changed 40000]

Each changed record gets up to four later revisions, of which a fifth are deletions. A tenth of the events come twice.
"""

import argparse
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from efface.client import Chunk, Client, Record
from efface.node.local import LocalCluster

TENANT, BATCH, CALLS_AT_ONCE, KILLS = "desk", 1000, 4, 3

Event = tuple[int, int, bool]  # the record's number, the revision, and whether it is a deletion


def record(event: Event) -> Record:
    number, revision, is_deletion = event
    chunks = [] if is_deletion else [Chunk(f"ticket {number} v{revision}", [1, number % 97, number % 89, revision])]
    return Record(f"r{number}", [f"p{number // 12}"], chunks, revision=revision, deleted=is_deletion)


def send(client: Client, events: list[Event]) -> None:
    def send_batch(first: int) -> None:
        results = client.put_records(TENANT, map(record, events[first : first + BATCH]))
        assert all(result.status in ("stored", "stale") for result in results)

    with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
        list(pool.map(send_batch, range(0, len(events), BATCH)))


def run(cluster: LocalCluster, client: Client, records: int, changed: int) -> None:
    chance, began_s = random.Random(0), time.monotonic()
    firsts = [(number, 1, False) for number in range(records)]
    laters = [
        (number, revision, chance.random() < 0.2)
        for number in chance.sample(range(records), changed)
        for revision in range(2, chance.randint(3, 6))
    ]
    latest = {event[0]: event for event in firsts + laters}
    events = laters + chance.sample(laters, len(laters) // 10)
    chance.shuffle(events)
    send(client, firsts)
    print(f"{time.monotonic() - began_s:.0f} s: loaded {records:,} records", flush=True)
    client.put_tenant(TENANT, shards=4)
    for node in range(KILLS):
        with ThreadPoolExecutor(1) as pool:
            sending = pool.submit(send, client, events[node::KILLS])
            time.sleep(1)
            cluster.kill(node)
            cluster.start(node)
            sending.result()
        print(f"{time.monotonic() - began_s:.0f} s: sent events through a kill of node {node}", flush=True)
    while (info := client.get_tenant(TENANT)) and info.spreading:
        time.sleep(1)
    wanted = sorted(
        (each.id, each.revision, each.chunks[0].text) for each in map(record, latest.values()) if each.chunks
    )
    found = sorted((each.id, each.revision, each.chunks[0].text) for each in client.scan(TENANT))
    assert found == wanted, sorted(set(found) ^ set(wanted))[:20]
    print(f"{time.monotonic() - began_s:.0f} s: after {len(events):,} events, all {len(found):,} records are right")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--changed", type=int, default=40_000)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), snapshot_interval_s=0) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml, retry_s=300) as client:
            client.put_tenant(TENANT, shards=3)
            run(cluster, client, given.records, given.changed)


if __name__ == "__main__":
    main()
