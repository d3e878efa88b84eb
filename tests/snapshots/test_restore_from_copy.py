"""A restore that is given a copy of the snapshots may be a rehearsal, so it touches only what it is given."""

import os
import subprocess
import sys

from tests.snapshots.living import copy_of
from tests.snapshots.test_living_cluster import living, sources


def restore_from_copies(tmp_path, befall_originals):
    old, snapshots = tmp_path / "old", tmp_path / "snapshots"
    with living(old, builtin_workers=True, snapshot_dir=str(snapshots)):
        pass
    copies = copy_of(snapshots, tmp_path / "copy"), copy_of(old / "recovery/bundle", tmp_path / "given")
    befall_originals(snapshots)
    arguments = ["restore", tmp_path / "new", "--node=127.0.0.1:24000", *sources(old, *copies)]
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
