"""A restore that is given a copy of the snapshots may be a rehearsal, so it touches only what it is given."""

import json
import os
import shutil
import subprocess
import sys

from efface import Client
from efface.base.config import abandonments
from efface.bundle import succession
from efface.proof.documents import LOST_CLUSTER
from efface.proof.report import render
from tests.snapshots.living import copy_of, erase, mount_again
from tests.snapshots.test_living_cluster import living, sources
from tests.snapshots.test_restore import efface, restored


def restore_from_copies(tmp_path, befall_originals):
    old, snapshots = tmp_path / "old", tmp_path / "snapshots"
    with living(old, builtin_workers=True, snapshot_dir=str(snapshots)):
        pass
    copies = copy_of(snapshots, tmp_path / "copy"), copy_of(old / "recovery/bundle", tmp_path / "given")
    befall_originals(snapshots)
    arguments = ["restore", tmp_path / "new", "--node=127.0.0.1:24000", *sources(old, *copies), "--trust-backup"]
    done = subprocess.run([sys.executable, "-m", "efface", *arguments], capture_output=True, text=True, timeout=150)
    assert done.returncode == 0, done.stderr
    return snapshots


def test_a_restore_from_copies_of_both_places_claims_no_originals(tmp_path):
    assert not list(restore_from_copies(tmp_path, lambda _: None).glob("claims/*/*"))


def test_a_restore_from_a_copy_ends_though_the_originals_hang(tmp_path):
    def hang(snapshots):
        for file in [path for path in snapshots.rglob("*") if path.is_file()]:
            file.unlink()
            os.mkfifo(file)

    restore_from_copies(tmp_path, hang)


def refusal(folder, *arguments):
    result = efface("restore", folder, "--node=127.0.0.1:24000", *arguments)
    assert result.exit_code and not folder.exists() and "add --trust-backup" in result.output, result.output
    assert result.output.index("place any legal hold") < result.output.index("repeat any such erasure")
    return result.output


def test_a_copy_of_the_bundle_needs_the_operators_word_and_certificates_say_so(tmp_path, monkeypatch):
    monkeypatch.setattr(succession, "WATCH_S", 0.1)
    old, new, bundle = tmp_path / "old", tmp_path / "new", tmp_path / "old/recovery/bundle"
    with living(old, builtin_workers=True):
        pass
    copies = sources(old, copy_of(old / "snapshots", tmp_path / "s"), copy_of(bundle, tmp_path / "b"))
    assert f"Give the original, at {bundle}" in refusal(new, *copies)
    shutil.copytree(renamed := bundle.rename(tmp_path / "renamed"), bundle)
    assert "may be a copy" in refusal(new, *sources(old), "--take-over")
    checks = [efface("restore", "--check", *sources(old, bundle=place)).output for place in (bundle, renamed)]
    assert [("would work" in said, "needs --trust-backup" in said) for said in checks] == [(True, True), (True, False)]

    with restored(new, *copies, "--trust-backup", size=1) as group, Client(group.client_toml) as client:
        certificate, _ = erase(client, new, "acme", "a")
        assert LOST_CLUSTER in client.erasure(certificate["erasure"]).abandoned  # which the console shows
        client.erase("acme", "b", reference="case").wait()
        (case := tmp_path / "case.json").write_text(json.dumps(client.certificates("case")))
    assert "may have forgotten erasures" in efface("verify", case, "--key", new / "cluster.pub").output
    assert f"which was {tmp_path / 'b'}" in refusal(tmp_path / "third", *sources(old, bundle=renamed))
    assert "would work" in (said := efface("restore", "--check", *copies).output) and "--trust-backup" not in said
    (file := tmp_path / "certificate.json").write_text(json.dumps(certificate))
    assert "restored on the operator's word" in efface("verify", file, "--key", new / "cluster.pub").output
    assert "Restored on trust" in render(certificate)


def test_places_that_were_abandoned_while_away_and_old_folders_need_the_operators_word(tmp_path, monkeypatch):
    monkeypatch.setattr(succession, "WATCH_S", 0.1)
    old, new, mount = tmp_path / "old", tmp_path / "new", tmp_path / "mount"
    first, second = (mount / "s", mount / "b"), (tmp_path / "s", tmp_path / "new bundle")
    with living(old, builtin_workers=True, snapshot_dir=str(first[0]), bundle_path=str(first[1])) as (cluster, client):
        cluster.stop(0)
        backup = shutil.copytree(old / "n1", tmp_path / "backup", ignore=shutil.ignore_patterns("*.sock"))
        cluster.start(0)
        cluster.wait_healthy()
        away = mount.rename(tmp_path / "away")
        failed = efface("snapshot", "move", "--abandon", "-y", "--bundle", old / "client.toml/b", "-c", old)
        assert "it failed" in failed.output and not abandonments.read(old)
        moved = efface(
            "snapshot", "move", "--abandon", "-y", "--snapshots", second[0], "--bundle", second[1], "-c", old
        )
        assert "is done" in moved.output and f"Keep {old / abandonments.FILE}" in moved.output
        erase(client, old, "acme", "a")
    mount_again(away, mount)
    assert f"which was {second[1]}" in refusal(new, *sources(old, *first))
    assert efface("restore", "--check", *sources(old, *first)).exit_code == 1
    folders = "--folder", backup / "data", "--without", "snapshots"
    empty = sources(old, tmp_path / "third-s", tmp_path / "third-b")
    said = efface("restore", "--check", *sources(old, *second), *folders).output
    assert "would work" in said and "5 records" in said and "--trust-backup" not in said
    (old / abandonments.FILE).unlink()
    assert "there is no bundle" in refusal(new, *empty, *folders, "--without", "bundle")

    monkeypatch.setattr(succession, "LOOK_LASTS_S", 0)
    unstarted = tmp_path / "unstarted", "--node=127.0.0.1:24000"
    assert not efface("restore", *unstarted, *empty, *folders, "--without", "bundle", "--trust-backup").exit_code
    (old / abandonments.FILE).unlink()
    assert "a restore that rested on your word" in refusal(new, *empty, *folders)
