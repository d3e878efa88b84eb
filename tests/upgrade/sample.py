"""A small cluster as a release left it on disk, and what that release answered about it."""

import contextlib
import fcntl
import json
import os
import shutil
import tarfile
from collections.abc import Container, Iterator
from pathlib import Path

import msgspec
from click.testing import CliRunner

from efface import Client
from efface.base.config import layout, pki
from efface.bundle.tail import TAIL
from efface.cli.main import main
from efface.cluster.etcd.notes import memory_path
from efface.node.local import NodeGroup

HERE = Path(__file__).parent
# The log and etcd both name the nodes' addresses, so a sample runs only on these.
HOST, PORTS = "127.0.83.1", (9700, 9750, 9800)
SEVEN_PORTS = range(9300, 9650, 50)
RECORDS = {"plain": 120, "spread": 40, "waiting": 4, "left": 3}
# From 7b6c808b on, a sample also has the tenants `followed`, `quoted` and `outside`.
FOLLOWED, QUOTED = 7, "my divorce in zanzibar"
MIRROR = Path("/tmp/efface-sample-mirror")  # the log of a sample of policies names it, as it does the addresses


def record(tenant: str, number: int, *subjects: str, edition: str = "first") -> dict:
    vector = [1.0, number, number * number % 7, number % 3]
    return {
        "id": f"r{number}",
        "subjects": [f"u{number}", *subjects],
        "chunks": [{"text": f"{tenant} word{number} {edition}", "vector": vector}] * (20 if number == 9 else 1),
        "suggest": [f"phrase {number % 3}"],
        "meta": {"odd": number % 2 == 1},
    }


def contents(client: Client) -> dict:
    """Everything that can be read of the tenants."""
    found = {}
    for tenant, count in RECORDS.items():
        nearest = client.search(tenant, vector=[1.0, 7, 0, 1], k=1, kinds=["chunk"])
        matching = client.search(tenant, "word1 word2 word3 word9 second", k=100, meta={"odd": True})
        reached = client.lineage(tenant, subject="u2")
        found[tenant] = {
            "records": [client.get_record(tenant, f"r{number}") for number in range(count)],
            "artifacts": [client.get_artifact(tenant, name) for name in ("mixed", "clean", "top", "note", "doomed")],
            "nearest": [hit.record for hit in nearest.hits],
            "matching": sorted(f"{hit.record}/{hit.chunk}" for hit in matching.hits),
            "phrases": sorted(f"{one.text}/{one.count}" for one in client.suggest(tenant, "ph").suggestions),
            "reached": [sorted(reached.records), sorted(reached.artifacts)],
        }
    return plain(found)


def followed(client: Client) -> list:
    return plain([client.get_record("followed", f"r{number}") for number in range(FOLLOWED)])


def recent(client: Client) -> dict:
    """All of the one tenant in a sample of seven nodes."""
    records = sorted(client.scan("recent"), key=lambda one: one.id)
    note = client.get_artifact("recent", "note")
    return plain(
        {"records": [[one.id, one.subjects, one.chunks[0].text] for one in records], "note": note and note.text}
    )


def policies(client: Client) -> dict:
    """All that can be read in a sample of policies."""

    def nearest(model: str, vector: list[float]) -> list[str]:
        return sorted(hit.record for hit in client.search("models", vector=vector, model=model, k=10).hits)

    info, matched = client.get_tenant("models"), client.match_request(["bea@example.org", "+44 20 7946 0018"])
    return plain(
        {
            "holds": list(client.holds()),
            "held": {one.id: one.subjects for one in client.scan("held")},
            "requests": [client.get_request(name) for name in ("DSR-A", "DSR-B", "DSR-C", "DSR-D")],
            "data": sorted(one.id for one in client.request_data("DSR-B")),
            "matches": matched.matches,
            "retention": client.get_retention("retained"),
            "retained": sorted(one.id for one in client.scan("retained")),
            "models": [info.model, info.next_model, nearest("old", [1.0, 0, 0, 0]), nearest("new", [1.0, 0])],
        }
    )


def accounts(client: Client) -> dict:
    """Everything that the control log's readers say, and that a restart does not change."""
    complete = list(client.erasures(state="complete"))
    return plain(
        {
            "tenants": {tenant: (info := client.get_tenant(tenant)) and [info.shards, info.dim] for tenant in RECORDS},
            "tokens": client.tokens(),
            "snapshots": client.snapshots(),
            "audit": [entry for entry in client.audit() if entry.action != "look_up"],  # which reading adds
            "complete": {erasure.id: erasure for erasure in complete},
            "certificates": {erasure.id: client.certificate(erasure.id) for erasure in complete},
        }
    )


def plain(value: object):
    return json.loads(msgspec.json.encode(value))


def unpack(release: str, folder: Path) -> dict:
    """Writes the cluster's folder, with new TLS certificates since they expire. Returns the release's answers."""
    with tarfile.open(HERE / f"{release}.tar.xz") as packed:
        for member in packed:
            (folder / member.name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            (folder / member.name).write_bytes(packed.extractfile(member).read())
    configs = layout.load_nodes(folder)
    pki.create_authority(folder, configs[0].cluster_id)
    for config in configs:
        pki.issue(folder, config.me)
    return json.loads((folder / "answers.json").read_text())


def turn() -> contextlib.AbstractContextManager[None]:
    """Two runs of a sample on one machine would share its ports, and its nodes' rollback counters in memory."""
    return _locked("samples", fcntl.LOCK_EX)


@contextlib.contextmanager
def turn_to_restore(release: str) -> Iterator[None]:
    """A restore needs the samples' ports only to be silent, so those of different releases may run at once."""
    with _locked(f"sample-{release}", fcntl.LOCK_EX), _locked("samples", fcntl.LOCK_SH):
        yield


@contextlib.contextmanager
def mirror_at(folder: Path) -> Iterator[None]:
    """The sample's mirror lies in this folder before and afterwards, and at its own path meanwhile."""
    with _locked("sample-mirror", fcntl.LOCK_EX):
        shutil.rmtree(MIRROR, ignore_errors=True)
        shutil.move(folder, MIRROR)
        try:
            yield
        finally:
            shutil.move(MIRROR, folder)


@contextlib.contextmanager
def running(folder: Path, without: Container[int] = ()) -> Iterator[NodeGroup]:
    """It is healthy, unless it runs `without` some of its nodes."""
    with turn(), contextlib.ExitStack() as stack:
        group = NodeGroup(folder)
        if (folder / "recovery/bundle" / TAIL).exists():  # the sample was made at another path
            moving = CliRunner().invoke(main, ["cluster", "trust-backup", str(folder), "--moved"])
            assert not moving.exit_code, moving.output
        for node, config in enumerate(group.configs):
            memory = memory_path(config.cluster_id, config.me.name)
            memory.unlink(missing_ok=True)  # of a run that was killed; it would show the sample to be an old copy
            stack.callback(memory.unlink, missing_ok=True)
            if node not in without:
                stack.callback(group.kill, node)
                group.start(node)
        if without:
            group.wait_ready()
        else:
            group.wait_healthy()
        yield group


@contextlib.contextmanager
def _locked(name: str, kind: int) -> Iterator[None]:
    with open(os.open(f"/tmp/efface-{name}.lock", os.O_RDONLY | os.O_CREAT, 0o444)) as lock:
        fcntl.flock(lock, kind)
        yield
