"""The data folders that each release stored are input to a restore, and are left as they were."""

import shutil

import pytest

from efface import Client
from tests.snapshots.living import contents, erase, until
from tests.snapshots.test_folders import SAYS
from tests.snapshots.test_restore import restored
from tests.upgrade import sample
from tests.upgrade.test_releases import RELEASES, as_far_as, check_certificates, check_quoted, word_for


@pytest.mark.parametrize("has_snapshots", [True, False])
@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.restores
@pytest.mark.usefixtures("as_the_release_left_it")
def test_its_folders_restore_a_cluster(tmp_path, release, has_snapshots):
    answers = sample.unpack(release, old := tmp_path / "old")
    nodes = sorted(old.glob("n?"))
    before = [dict(contents(node)) for node in nodes]
    given = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    given += [f"--folder={node / 'data'}" for node in nodes] + word_for(old)
    if not has_snapshots:
        shutil.rmtree(old / "snapshots")
        given += ["--without", "snapshots"]
    with (
        sample.turn_to_restore(release),
        restored(tmp_path / "new", *given, says=SAYS, size=1) as new,
        Client(new.client_toml) as client,
    ):
        until(lambda: client.erasure(answers["waiting"]).state == "complete")
        assert as_far_as(answers["contents"], sample.contents(client)) == answers["contents"]
        check_certificates(client, old, answers["accounts"]["certificates"])
        if "followed" in answers:
            check_quoted(client)
        assert erase(client, old, "spread", "u3")[0]["removed"]["snapshot_items"] > 0
        assert not client.get_record("spread", "r3") and client.get_record("spread", "r4")
    assert [dict(contents(node)) for node in nodes] == before
