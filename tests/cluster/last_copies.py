"""The scenes of tests/simulation/replication/test_last_copies.py on real nodes.

    python -m tests.cluster.last_copies [SCENE]

Each takes about a minute, and some race with a copy, so they are no part of the test suite.
"""

import contextlib
import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from efface.base.config.settings import ROLE_PORTS
from tests.cluster.live import once, own_cluster, ticket, within
from tests.cluster.test_membership import command
from tests.set_up import need

REPLICAS = "shards", "control/shards"  # together they stand for a whole disk that is too young for its node to notice


class Stage:
    def __init__(self, nodes, client):
        self.nodes, self.client = nodes, client
        self.write("early", "ticket")
        counts = [node.replicas for node in sorted(client.cluster().nodes, key=lambda node: node.name)]
        self.first, self.second, self.away = (node for node, count in enumerate(counts) if count)
        self.others = [node for node, count in enumerate(counts) if not count]

    def write(self, *names, who="ann"):
        results = self.client.put_records("t", [ticket(name, who, text="word") for name in names])
        need({result.status for result in results} == {"stored"}, "a write")

    def write_ballast(self):
        """So that a copy takes seconds."""
        vectors = np.random.default_rng(0).normal(size=(20_000, 1024))
        chunks = ([{"text": "other", "vector": vector}] for vector in vectors)
        self.client.put_records("t", ({"id": f"r{n}", "subjects": ["bob"], "chunks": c} for n, c in enumerate(chunks)))

    def nbytes(self, node):
        with contextlib.suppress(FileNotFoundError):
            walk = os.walk(self.nodes.data(node) / "shards")
            return sum(os.stat(f"{folder}/{name}").st_size for folder, _, names in walk for name in names)
        return 0

    def lose_the_third(self):
        """Returns its unfilled spare."""
        self.kill(self.away)
        self.client.put_records("t", [ticket("between", "bob")])
        self.others.remove(spare := max(self.others, key=self.nbytes))
        need(self.nbytes(spare), "a spare")
        return spare

    def kill(self, *nodes):
        for node in nodes:
            self.nodes.signal(node, signal.SIGKILL)
        for node in nodes:
            self.nodes.kill(node)

    def start(self, *nodes):
        for node in nodes:
            self.nodes.start(node)

    def store_of(self, node):
        port = self.nodes.configs[node].me.port + ROLE_PORTS["store"]
        children = psutil.Process(self.nodes.pid(node)).children()
        return next(child for child in children if any(each.laddr.port == port for each in child.net_connections()))

    def keep_copies(self):
        for node in self.first, self.second:
            for name in REPLICAS:
                shutil.copytree(self.nodes.data(node) / name, self.nodes.folder / f"copy{node}" / name)

    def put_copies_back(self):
        for node in self.first, self.second:
            for name in REPLICAS:
                shutil.rmtree(self.nodes.data(node) / name)
                shutil.copytree(self.nodes.folder / f"copy{node}" / name, self.nodes.data(node) / name)

    def empty(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.nodes.data(node) / "shards")

    def status(self):
        return once(self.nodes, "GET", "/v1/cluster", node=self.others[0], limit_s=2)[1]

    def answers(self, for_s=30):
        """Those that are not partial."""
        found, end_s = set(), time.monotonic() + for_s
        while time.monotonic() < end_s:
            status, reply = once(self.nodes, "POST", "/v1/tenants/t/search", {"text": "word"}, self.others[0], 3)
            if status == 200 and not reply["partial"]:
                found.add(" ".join(sorted(hit["record"] for hit in reply["hits"])))
            time.sleep(0.25)
        print(f"  answers: {sorted(found)}; problems: {self.status().get('problems')}", flush=True)
        return found


def old_primary(stage):
    """It lacks an erased person whom a record has gained, and the third disk of that write is down."""
    spare = stage.lose_the_third()
    stage.keep_copies()
    stage.write("late")
    stage.write("ticket", who="ada")
    erasing = stage.client.erase("t", "ada")
    stage.kill(stage.first, stage.second, spare)
    stage.put_copies_back()
    stage.start(stage.first, stage.second)
    assert not stage.answers()
    stage.start(spare, stage.away)
    assert stage.answers() == {"early late"}
    erasing.wait(120)


def dropped_replica(stage):
    """It was in sync, and is the only disk of a write that is not put back."""
    stage.keep_copies()
    stage.write("late")
    _drop_and_put_the_others_back(stage, stage.away)


def dropped_spare(stage):
    """It had lost its folder, and took a write after that."""
    spare = stage.lose_the_third()
    for store in (frozen := [stage.store_of(node) for node in stage.others]):
        store.suspend()
    stage.kill(spare)
    stage.empty(spare)
    stage.keep_copies()
    stage.start(spare)
    stage.write("late")
    need(not stage.status()["nodes"][spare]["replicas"] and stage.nbytes(spare), "the spare to be unfilled")
    _drop_and_put_the_others_back(stage, spare, frozen)


def _drop_and_put_the_others_back(stage, third, frozen=()):
    stage.kill(third)
    time.sleep(3)  # no call says when it has been dropped
    stage.kill(stage.first, stage.second)
    for store in frozen:
        with contextlib.suppress(psutil.NoSuchProcess):
            store.resume()
    stage.put_copies_back()
    stage.start(stage.first, stage.second)
    stage.answers(15)
    stage.start(third)
    stage.answers(20)
    assert stage.answers(10) == {"early late ticket"}


def _with_a_revoked_disk(stage, third, spare):
    stage.write("late")
    stage.nodes.kill(third)
    shutil.rmtree(stage.nodes.data(third))
    stage.start(third)
    if third == spare:
        need(within(60, lambda: stage.status()["nodes"][third]["data_key"] > 1, 0.01), "a revocation")
    else:
        need(within(60, lambda: stage.status()["nodes"][third]["state"].startswith("revok"), 0.005), "a revocation")
        stage.nodes.signal(third, signal.SIGKILL)
        need(within(60, lambda: stage.status()["nodes"][spare]["wanted"], 0.005), "its successor")
    stage.kill(stage.first, stage.second)
    stage.empty(stage.first, stage.second)
    stage.start(stage.first, stage.second, *[stage.away] * (third != stage.away))
    assert not stage.answers()
    command(stage.nodes, "give-up", "--shard=0", "--yes")


def revoked_spare(stage):
    """Both whole replicas then lose their folders."""
    _with_a_revoked_disk(stage, spare := stage.lose_the_third(), spare)
    assert stage.answers(15) == {"early ticket"}


def revoked_replica(stage):
    """The same, so that only its unfilled successor has anything."""
    stage.write_ballast()
    _with_a_revoked_disk(stage, stage.away, stage.lose_the_third())
    assert all("late" in answer for answer in need(stage.answers(15), "an answer"))


def emptied_spare(stage):
    """It loses its folder during a merge of partial replicas."""
    spare = stage.lose_the_third()
    stage.write_ballast()
    stage.write(*(late := [f"late{n}" for n in range(8)]))
    stage.kill(stage.first, stage.second)
    stage.start(stage.away)
    logs = [stage.nodes.log_path(node) for node in range(7)]
    need(within(60, lambda: any("made whole" in log.read_text() for log in logs), 0.01), "a regrouping")
    time.sleep(0.1)
    stage.kill(spare)
    need(stage.nbytes(stage.away) < stage.nbytes(spare) / 2, "the regrouping to be under way")
    stage.empty(spare)
    stage.start(spare)
    assert not stage.answers()
    stage.start(stage.first)
    assert stage.answers() == {" ".join(["early", *late, "ticket"])}


if __name__ == "__main__":
    for scene in old_primary, dropped_replica, dropped_spare, revoked_spare, revoked_replica, emptied_spare:
        if sys.argv[1:] in ([], [scene.__name__]):
            with tempfile.TemporaryDirectory() as folder, own_cluster(Path(folder), 7, shards=1) as made:
                print(scene.__name__, flush=True)
                scene(Stage(*made))
                print("  holds", flush=True)
