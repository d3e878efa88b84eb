"""What `complete` means on real disks, with a dead node too."""

import json
import shutil
import signal
import time
import uuid
from itertools import combinations

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner

from efface import Client
from efface.api.schemas import Target
from efface.base.disk import RealDisk
from efface.cli.main import main
from efface.cluster.keys.keeper import Share
from efface.cluster.keys.replica_keys import derive
from efface.cluster.keys.vault import combine
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Unreadable
from efface.engine.storage.segment_store import SegmentStore
from efface.node.local import LocalCluster
from tests.set_up import founding_two_nodes
from tests.snapshots.living import contents

PATIENCE_S = 120


def eventually(probe):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := probe()):
        assert time.monotonic() < deadline
        time.sleep(0.2)
    return found


class Person:
    """Every trace of one person is a string of bytes that stands nowhere else."""

    def __init__(self):
        self.subject, self.record, self.summary = (uuid.uuid4().hex for _ in range(3))
        self.traces = [name.encode() for name in (self.subject, self.record, self.summary)]

    def draft(self):
        text, phrase, meta = (uuid.uuid4().hex for _ in range(3))
        vector = np.random.default_rng().standard_normal(32).astype("<f4")
        vector /= np.linalg.norm(vector)
        self.traces += [text.encode(), phrase.encode(), meta.encode(), vector.tobytes()]
        chunks = [{"text": text, "vector": vector}, {"text": f"{text} again"}]
        return {
            "id": self.record,
            "subjects": [self.subject],
            "chunks": chunks,
            "suggest": [phrase],
            "meta": {"m": meta},
        }


def everything_under(folder):
    return b"\0".join(content.strip(b"\0") for _, content in contents(folder))


def shares_of(data):
    return [msgspec.msgpack.decode(path.read_bytes(), type=Share) for path in (data / "keys").iterdir()]


def keys_from(shares):
    """Every key that any few of these shares combine to."""
    groups = (some for size in (1, 2, 3) for some in combinations(shares, size))
    return {combine(some) for some in groups if len({share.index for share in some}) == len(some)}


def opened(data, keys):
    """The items on a disk that any of these keys opens."""
    items = []
    for folder in data.glob("shards/*/*/*"):
        for key in [*keys, *(derive(key, int(folder.parent.name)) for key in keys)]:
            try:
                items += [
                    item for item, _ in SegmentStore(RealDisk(data), str(folder.relative_to(data)), Cipher(key)).load()
                ]
            except Unreadable:
                continue
    return items


def verifies(cluster, certificate, tmp_path):
    (tmp_path / "certificate.json").write_text(json.dumps(certificate))
    key = cluster.client_toml.parent / "cluster.pub"
    return CliRunner().invoke(main, ["verify", str(tmp_path / "certificate.json"), "--key", str(key)]).exit_code == 0


def test_no_erased_byte_is_left_in_any_file(tmp_path, monkeypatch):
    (tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "tmp"))
    gone, kept, leaver = Person(), Person(), Person()
    settings = {"encrypt": False, "workers": 1, "stores": 1}
    with LocalCluster(tmp_path / "c", shards=2, **settings) as cluster, Client(cluster.client_toml) as client:
        client.put_tenant("t", shards=2, dim=32)
        client.put_records("leaving", [leaver.draft()])
        note = {"id": leaver.summary, "kind": "note", "parents": [{"record": leaver.record}], "text": leaver.summary}
        client.put_artifacts("leaving", [note])
        for _ in range(2):
            client.put_records("t", [gone.draft(), kept.draft()])
            parents = {gone.summary: [gone], kept.summary: [gone, kept]}
            summaries = [
                {"id": name, "kind": "summary", "recipe": "summary", "parents": [{"record": p.record} for p in people]}
                for name, people in parents.items()
            ]
            client.put_artifacts("t", summaries)
            eventually(lambda: client.get_artifact("t", gone.summary) and client.get_artifact("t", kept.summary))
            client.create_snapshot()
        before = everything_under(tmp_path)
        assert not [trace for trace in gone.traces + leaver.traces if trace not in before]

        client.erase("t", gone.subject).wait()
        client.erase("leaving", Target(everything=True)).wait()
        for node in range(3):
            cluster.signal(node, signal.SIGSTOP)  # frozen, so that no file changes while it is read
        after = everything_under(tmp_path)
        assert not [trace for trace in gone.traces + leaver.traces if trace in after]
        assert all(trace in after for trace in kept.traces[:3] + kept.traces[-4:])


@pytest.mark.parametrize(("nodes", "evict_after_s"), [(3, 25), (5, 25), (5, 5)])
def test_a_dead_node_is_revoked_and_its_disk_never_opens_again(tmp_path, nodes, evict_after_s):
    """Only the longer wait leaves the others time to erase before the eviction."""
    gone, kept, dead = Person(), Person(), 2
    settings = {"evict_after_s": evict_after_s, "workers": 1, "stores": 1}
    with LocalCluster(tmp_path / "c", nodes, shards=1, **settings) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml, urls=cluster.urls[:2]) as client:
            client.put_records("t", [gone.draft(), kept.draft()])
            assert gone.traces[3] not in everything_under(cluster.data(dead) / "shards")
            cluster.kill(dead)

            def what_opens():
                shares = [s for node in range(nodes) for s in shares_of(cluster.data(node)) if "/n3/" in s.secret]
                return {item.body.id for item in opened(cluster.data(dead), keys_from(shares))}

            assert what_opens() == {gone.record, kept.record}
            [erasure] = client.erase("t", gone.subject).ids
            if evict_after_s == 25:
                eventually(lambda: [w.name for w in client.erasure(erasure).waiting_on] == ["n3"])
            eventually(lambda: client.erasure(erasure).state == "complete")
            certificate = client.certificate(erasure)
            assert [c["name"] for c in certificate["custodians"] if c["outcome"] == "revoked"] == ["n3"]
            assert verifies(cluster, certificate, tmp_path)
            assert what_opens() == set()

            cluster.start(dead)
            eventually(lambda: [node.state for node in client.cluster().nodes] == ["active"] * nodes)
            cluster.wait_healthy()
            assert not (cluster.data(dead) / "shards" / "1").exists()
        for node in range(nodes):
            cluster.kill(node)
        for node in range(nodes):
            cluster.start(node)
        cluster.wait_healthy()
        for url in cluster.urls:
            with Client(cluster.client_toml, urls=[url]) as client:
                assert client.get_record("t", kept.record) and not client.get_record("t", gone.record)
                assert client.erasure(erasure).state == "complete"


@pytest.mark.parametrize(("nodes", "old_copy"), [(3, False), (3, True), (2, False)])
@founding_two_nodes
def test_a_disk_that_was_taken_out_never_opens_once_an_erasure_is_complete(tmp_path, nodes, old_copy):
    gone, kept, taken_out = Person(), Person(), tmp_path / "taken-out"
    with LocalCluster(tmp_path / "c", nodes, shards=1, workers=1, stores=1) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml, urls=cluster.urls[:1]) as client:
            client.put_records("t", [kept.draft()])
            if old_copy:
                cluster.stop(1)
                shutil.copytree(cluster.data(1), tmp_path / "copy", ignore=shutil.ignore_patterns("raft"))
                cluster.start(1)
                cluster.wait_healthy()
            client.put_records("t", [gone.draft()])
            cluster.kill(1)
            cluster.data(1).rename(taken_out)
            if old_copy:
                (tmp_path / "copy").rename(cluster.data(1))

            def what_opens():
                disks = [disk for disk in (taken_out, *map(cluster.data, range(nodes))) if (disk / "keys").exists()]
                shares = {share for disk in disks for share in shares_of(disk) if share.secret == "node/n2/1"}
                return {item.body.id for item in opened(taken_out, keys_from(shares))}

            assert what_opens() == {gone.record, kept.record}
            erasing = client.erase("t", gone.subject)
            cluster.start(1)
            [erasure] = erasing.wait(PATIENCE_S)
            cluster.wait_healthy()
            assert what_opens() == set()
            certificate = client.certificate(erasure.id)
            [revoked] = [custodian for custodian in certificate["custodians"] if custodian["outcome"] == "revoked"]
            assert (revoked["name"], revoked["keepers"]) == ("n2", ["n1", "n3"][: nodes - 1])
            assert verifies(cluster, certificate, tmp_path)

            assert client.get_record("t", kept.record)
            [later] = client.erase("t", kept.subject).wait(PATIENCE_S)
            listed = {custodian["name"]: custodian for custodian in client.certificate(later.id)["custodians"]}
            assert [receipt["incarnation"] for receipt in listed["n2"]["receipts"]] == ["2"]
