"""The writes that a release has copied to its bundle outlast the disks of their shard, through the upgrade."""

import contextlib

import pytest

from efface import Client
from efface.base.errors import Refused, Unavailable
from tests.snapshots.living import erase, until
from tests.snapshots.test_restore import restored
from tests.upgrade import sample
from tests.upgrade.test_releases import word_for

SAMPLES = ["a36fbb64-seven", "d807e266-seven"]


def give_up(client):
    with contextlib.suppress(Refused, Unavailable):  # until the cluster knows that the shard is lost
        return client.give_up_shard(0)


@pytest.mark.parametrize("release", SAMPLES)
@pytest.mark.parametrize("is_lost_before_the_start", [False, True])
def test_a_give_up_keeps_the_writes_since_the_snapshot(tmp_path, release, is_lost_before_the_start):
    answers = sample.unpack(release, tmp_path)
    holders = answers["holders"]
    with sample.running(tmp_path, without=holders if is_lost_before_the_start else ()) as group:
        others = [url for node, url in enumerate(group.urls) if node not in holders]
        with Client(group.client_toml, urls=others) as client:
            if not is_lost_before_the_start:
                assert sample.recent(client) == answers["recent"]
                for node in holders:
                    group.kill(node)
            until(lambda: give_up(client))
            until(lambda: not client.search("recent", "recent").partial)
            assert sample.recent(client) == answers["recent"]
            erase(client, tmp_path, "recent", "u7")
            assert not client.get_record("recent", "r7") and not client.get_artifact("recent", "note")


@pytest.mark.parametrize("release", SAMPLES)
@pytest.mark.restores
@pytest.mark.usefixtures("as_the_release_left_it")
def test_a_restore_keeps_the_writes_since_the_snapshot(tmp_path, release):
    answers = sample.unpack(release, old := tmp_path / "old")
    given = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    with (
        sample.turn_to_restore(release),
        restored(tmp_path / "new", *given, *word_for(old), says="writes since", size=1) as new,
        Client(new.client_toml) as client,
    ):
        until(lambda: not client.search("recent", "recent").partial)
        assert sample.recent(client) == answers["recent"]
