"""`efface restore` and `efface snapshot move` beside a cluster that lives."""

import contextlib

import pytest

from efface import Client
from efface.base.errors import Refused, Unavailable
from efface.node.local import LocalCluster
from efface.proof.check import Invalid
from efface.snapshots.restore import liveness
from tests.snapshots.living import QUICK, checked, copy_of, erase, summary, ticket, until
from tests.snapshots.test_restore import efface, restored

NAMES = "abcdef"


@contextlib.contextmanager
def living(folder, **settings):
    with LocalCluster(folder, nodes=1, **QUICK | settings) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket(name, name) for name in NAMES])
        client.put_artifacts("acme", [summary("both", "a", "b"), summary("other", "c")])
        until(lambda: client.get_artifact("acme", "both") and client.get_artifact("acme", "other"))
        assert client.create_snapshot().state == "ready"
        yield cluster, client


def sources(folder, snapshots=None, bundle=None):
    snapshots, bundle = snapshots or folder / "snapshots", bundle or folder / "recovery/bundle"
    return "--snapshots", snapshots, "--bundle", bundle, "--key", folder / "recovery.key"


def served(client):
    return "".join(name for name in NAMES if client.get_record("acme", f"id-{name}-end"))


def test_no_slip_harms_a_living_cluster(tmp_path, monkeypatch):
    old, new = tmp_path / "old", tmp_path / "new"

    def refusal(*arguments):
        result = efface("restore", new, "--node=127.0.0.1:24000", *arguments)
        assert result.exit_code and not new.exists()
        return result.output

    async def nobody(_):
        return False

    with living(old, builtin_workers=True) as (_, client):
        bundle, snapshots = copy_of(old / "recovery/bundle", tmp_path / "b"), copy_of(old / "snapshots", tmp_path / "s")
        assert "n1 reads another bundle" in refusal(*sources(old, snapshots, bundle), "--take-over")
        monkeypatch.setattr(liveness.succession, "WATCH_S", 4.0)
        assert "its node n1 answers" in refusal(*sources(old))
        assert "its node n1 answers" in refusal(*sources(old, snapshots, bundle))
        assert "give three nodes, or one" in refusal(*sources(old), "--take-over", "--node=127.0.0.1:24050")
        assert "is not HOST:PORT" in refusal(*sources(old), "--take-over", "--node=typo")
        assert "is a copy" in refusal(*sources(old, bundle=bundle), "--take-over")
        assert "lies in one of them" in refusal(*sources(old), "--drill", f"--set=snapshot_dir={old}/snapshots")
        on_copies = (*sources(old, snapshots, bundle), "--drill")
        assert "is in use" in refusal(*on_copies, f"--set=bundle_path={old}/recovery/bundle")
        monkeypatch.setattr(liveness, "_answers", nobody)
        assert f"writing to {old}/recovery/bundle" in refusal(*sources(old, snapshots))
        assert f"writing to {old}/snapshots" in refusal(*sources(old, bundle=bundle))

        check = efface("restore", *sources(old), "--check")
        assert check.exit_code == 0 and "1 tenant, 6 records, 6 chunks, 2 artifacts" in check.output
        assert erase(client, old, "acme", "a")[1]["snapshots"].outcome == "verified"
        assert client.cluster().healthy and served(client) == NAMES[1:]


def test_a_drill_never_speaks_for_the_cluster(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    with living(old, builtin_workers=True, snapshot_keep=30) as (_, client):
        erase(client, old, "acme", "f")
        reader = client.create_token("read").token
        with (
            restored(new, *sources(old), "--drill", says="It is an export") as group,
            Client(group.client_toml) as drill,
        ):
            assert served(drill) == NAMES[:-1] and drill.settings()["snapshot_keep"] == 30
            assert until(lambda: [text for text in drill.cluster().warnings if "is a drill" in text])
            with pytest.raises(Refused, match="token"), Client(group.client_toml, token=reader) as stranger:
                stranger.search("acme", "wordsaend")
            for live in ({"snapshots": str(old / "snapshots")}, {"bundle": str(old / "snapshots")}):
                for abandon in (False, True):
                    assert "another cluster's" in drill.move_snapshots(**live, abandon=abandon).detail
            certificate, _ = erase(drill, new, "acme", "a")
            with pytest.raises(Invalid):
                checked(certificate, old)
            assert not {config.me.name for config in group.configs} & {f"n{number}" for number in range(1000)}
        assert served(client) == NAMES[:-1] and client.cluster().healthy
        assert erase(client, old, "acme", "b")[0]["removed"]["snapshot_items"] > 0


def test_after_a_move_only_the_new_places_restore_and_a_flipped_bit_costs_one_record(tmp_path):
    old, new, snapshots, bundle = (tmp_path / name for name in ("old", "new", "snapshots", "bundle"))
    with living(old, builtin_workers=True, encrypt=False) as (cluster, client):
        moved = efface("snapshot", "move", "--snapshots", snapshots, "--bundle", bundle, "-c", cluster.client_toml)
        assert "is done" in moved.output and client.settings()["bundle_path"] == str(bundle)
        assert not any(path.is_file() for path in old.glob("snapshots/content-*/*/*"))
        assert f"has moved from {old}/recovery/bundle to {bundle}" in efface("restore", *sources(old), "--check").output
        erase(client, old, "acme", "f")

        (snapshot,) = client.snapshots()
        (file,) = [path for path in snapshots.glob("content-*/*/*") if b"id-a-end" in path.read_bytes()]
        file.write_bytes(file.read_bytes().replace(b"wordsaend", b"wordsAend"))
        places = (*sources(old, snapshots, bundle), "--snapshot", snapshot.id)
        check = efface("restore", *places, "--check")
        assert check.exit_code == 1 and "damaged: 1 item of acme" in check.output

        with (
            restored(new, *places, "--take-over", says="damaged: 1 item of acme") as group,
            Client(group.client_toml) as successor,
        ):
            assert served(successor) == "bcde" and successor.settings()["encrypt"] is False
            assert until(lambda: successor.get_artifact("acme", "both")).text == "wordsbend"
            assert "1 item of acme" in next(one.detail for one in successor.snapshots() if one.id == snapshot.id)
            assert successor.put_records("acme", [ticket("a", "a")])[0].status == "stored"
            with pytest.raises(Unavailable), Client(cluster.client_toml, retry_s=1) as shut_out:
                shut_out.erase("acme", "c")


def test_a_cluster_moves_into_a_bucket_and_an_old_bundle_needs_a_surviving_log(tmp_path, minio, monkeypatch):
    for name, value in minio.items():
        monkeypatch.setenv(name, value)
    old, snapshots = tmp_path / "old", "s3://efface/moved"
    with living(old, builtin_workers=True) as (cluster, client):
        assert client.move_snapshots(snapshots).state == "done"
        earlier = copy_of(old / "recovery/bundle", tmp_path / "earlier")
        erase(client, old, "acme", "a")
        assert "5 records" in efface("restore", *sources(old, snapshots), "--check").output
        places = (*sources(old, snapshots, earlier), "--check")
        until(lambda: "is an old copy" in efface("restore", *places).output)
        cluster.stop()
        assert "A restore would work" in efface("restore", *places, "--log", cluster.data(0)).output
        (cluster.data(0) / "control/log.db").write_bytes(b"not a database" * 1000)
        for beside in cluster.data(0).glob("control/log.db-*"):
            beside.unlink()
        assert "is damaged" in efface("restore", *places, "--log", cluster.data(0)).output
