"""Losing a whole cluster, and going on from its snapshots, its bundle and the operator's key."""

import contextlib
import json
import shutil
from itertools import chain
from unittest import mock

from click.testing import CliRunner

from efface import Client
from efface.bundle import succession
from efface.cli.main import main
from efface.cluster.etcd.notes import memory_path
from efface.node import ports
from efface.node.local import LocalCluster, NodeGroup
from tests.snapshots.living import QUICK, checked, copy_of, erase, summary, ticket, until


def efface(*arguments):
    return CliRunner().invoke(main, [str(argument) for argument in arguments])


@contextlib.contextmanager
def restored(folder, *arguments, says="", size=3):
    with contextlib.ExitStack() as stack:
        blocks = [ports.reserve_block() for _ in range(size)]
        nodes = [f"--node=127.0.0.1:{port}" for port, marker in blocks if stack.enter_context(marker)]
        settings = ["--set=workers=1", "--set=stores=2", "--set=purge_interval_s=0.2"]
        short_waits = mock.patch.multiple(succession, WATCH_S=0.5, LOOK_LASTS_S=0.5)  # for one that is surely gone
        with contextlib.nullcontext() if "--take-over" in arguments else short_waits:
            result = efface("restore", folder, *nodes, *settings, *arguments)
        says = says or ("This is a drill" if "--drill" in arguments else "What cannot be brought back")
        assert says in result.output, (result.output, result.exception)
        group = NodeGroup(folder)
        for node, config in enumerate(group.configs):
            stack.callback(memory_path(config.cluster_id, config.me.name).unlink, missing_ok=True)
            stack.callback(group.kill, node)
            group.start(node)
        group.wait_healthy()
        yield group


def test_an_old_copy_of_the_snapshots_restores_everyone_but_the_erased(tmp_path):
    old, new, kept = tmp_path / "old", tmp_path / "new", tmp_path / "kept"
    with LocalCluster(old, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_tenant("acme", shards=2)
        client.put_records("acme", [ticket(name, name) for name in ("gone", "joined", "pending", "deleted", "a", "b")])
        client.put_artifacts("acme", [summary("mixed", "gone", "a"), summary("clean", "a", "b")])
        until(lambda: client.get_artifact("acme", "mixed") and client.get_artifact("acme", "clean"))
        client.create_snapshot()
        copy_of(old / "snapshots", kept / "snapshots")
        client.put_records("acme", [ticket("joined", "latecomer"), ticket("lost", "u1")])
        client.put_records("acme", [{"id": "id-deleted-end", "deleted": True}])
        (edit,) = client.put_records("acme", [ticket("b", "b", text="an edit after the snapshot")])
        newest = client.create_snapshot()
        certificates = [erase(client, old, "acme", subject)[0] for subject in ("gone", "latecomer")]
        cluster.kill(2)
        head = (old / "recovery/bundle/head").read_bytes()
        (pending,) = client.erase("acme", "pending").ids
        until(lambda: [one.name for one in client.erasure(pending).waiting_on] == ["n3"])
        assert (old / "recovery/bundle/head").read_bytes() != head
        client.create_snapshot()  # by its end, the bundle surely holds the log so far
    for name in ("recovery", "recovery.key", "cluster.pub"):
        shutil.move(old / name, kept / name)
    shutil.rmtree(old)
    sources = ["--snapshots", kept / "snapshots", "--bundle", kept / "recovery/bundle", "--key", kept / "recovery.key"]

    for wrong, reason in (
        (["--snapshot", newest.id], "cannot be restored"),
        (["--key", kept / "cluster.pub"], "not an X25519"),
        (["--bundle", tmp_path / "nothing"], "no recovery bundle"),
        (["--snapshots", tmp_path / "nothing"], "no whole snapshot"),
    ):
        options = dict(zip(sources[::2] + wrong[:1], sources[1::2] + wrong[1:], strict=True))
        assert reason in efface("restore", new, "--node=127.0.0.1:28500", *chain(*options.items())).output
        assert not new.exists()

    with restored(new, *sources) as group, Client(group.client_toml) as client:
        names = ("gone", "joined", "pending", "lost", "deleted", "a", "b")
        assert [name for name in names if client.get_record("acme", f"id-{name}-end")] == ["a", "b"]
        assert client.get_record("acme", "id-b-end").chunks[0].text == "wordsbend"
        assert [hit.record for hit in client.search("acme", "wordsaend wordsgoneend", kinds=["chunk"]).hits] == [
            "id-a-end"
        ]
        assert until(lambda: client.get_artifact("acme", "mixed")).text == "wordsaend"
        assert client.get_artifact("acme", "clean")
        again = client.put_records(
            "acme", [ticket("gone", "other"), ticket("x", "latecomer"), ticket("b", "b", text="new")]
        )
        assert [result.status for result in again] == ["erased", "erased", "stored"]
        assert again[2].version > edit.version
        client.erase("acme", "u1")
        assert client.put_records("acme", [ticket("lost", "other")])[0].status == "erased"

        until(lambda: client.erasure(pending).state == "complete")
        outcomes = {name: one.outcome for name, one in checked(client.certificate(pending), kept).items()}
        assert [name for name in sorted(outcomes) if outcomes[name] == "verified"] == ["n4", "n5", "n6", "snapshots"]
        assert [name for name in sorted(outcomes) if outcomes[name] != "verified"] == ["n1", "n2", "n3"]
        assert {outcomes[name] for name in ("n1", "n2", "n3")} == {"abandoned"}
        assert erase(client, kept, "acme", "a")[0]["removed"]["snapshot_items"] > 0
        later = json.loads(group._get(0, "/v1/proof/head"))
        (tmp_path / "head").write_text(json.dumps(later))
        for certificate in certificates:
            assert client.certificate(certificate["erasure"])["completed_at"] == certificate["completed_at"]
            sizes = f"first={certificate['log']['head']['size']}&second={later['size']}"
            (tmp_path / "proof").write_bytes(group._get(0, f"/v1/proof/consistency?{sizes}"))
            (tmp_path / "certificate").write_text(json.dumps(certificate))
            proofs = ["--head", tmp_path / "head", "--consistency", tmp_path / "proof"]
            assert efface("verify", tmp_path / "certificate", "--key", kept / "cluster.pub", *proofs).exit_code == 0

        group.stop()
        for node in range(3):
            group.start(node)
        group.wait_healthy()
        assert client.rebuild(client.create_snapshot().id).state == "done"
        assert client.get_record("acme", "id-b-end").chunks[0].text == "new"
