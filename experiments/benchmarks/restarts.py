"""The slowest write and search while each of three local nodes in turn is killed, and then stopped cleanly."""

import itertools
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from efface import Client
from efface.node.local import LocalCluster

SHARDS, DOWN_S = 6, 3.0


def write(client: Client, turn: int) -> bool:
    record = {"id": f"r{turn}", "subjects": ["u"], "chunks": [{"text": "hello"}]}
    return client.put_records(f"t{turn % SHARDS}", [record])[0].status == "stored"


def search(client: Client, turn: int) -> bool:
    return not client.search(f"t{turn % SHARDS}", f"hello {turn}").partial


def repeat(nodes: LocalCluster, call: Callable[[Client, int], bool], done: threading.Event) -> str:
    slowest_s, failed = 0.0, 0
    with Client(nodes.client_toml) as client:
        for turn in itertools.count(1):
            began_s = time.monotonic()
            failed += not call(client, turn)
            slowest_s = max(slowest_s, time.monotonic() - began_s)
            if done.wait(0.005):
                break
    return f"{call.__name__}: slowest {slowest_s * 1000:.0f} ms, {failed} of {turn} failed"


with (
    tempfile.TemporaryDirectory() as folder,
    LocalCluster(Path(folder), shards=SHARDS, workers=1, stores=1) as cluster,
    ThreadPoolExecutor() as threads,
):
    cluster.wait_healthy()
    for end in cluster.kill, cluster.stop:
        restarted = threading.Event()
        reports = [threads.submit(repeat, cluster, call, restarted) for call in (write, search)]
        try:
            time.sleep(2)
            for node in range(3):
                end(node)
                time.sleep(DOWN_S)
                cluster.start(node)
                cluster.wait_ready()
        finally:
            restarted.set()
        print(end.__name__, *(report.result() for report in reports), sep="; ")
