"""The holds, deferrals, aliases, requests, retention, mirror and two models that a release has stored go on."""

import pytest

from efface import Client
from efface.client import Held
from tests.snapshots.living import until
from tests.snapshots.test_restore import restored
from tests.upgrade import sample
from tests.upgrade.test_releases import as_far_as

SAMPLE = "d807e266-policies"


def check_whole(client, answers):
    until(lambda: not client.search("models", "models").partial)
    assert as_far_as(answers, sample.policies(client)) == answers


def check_going_on(client):
    with pytest.raises(Held):
        client.put_records("held", [{"id": "r0", "deleted": True}])
    assert len(client.release_hold("held", "LIT-KEPT")) == 1
    until(lambda: client.get_request("DSR-D").state == "complete")
    assert [one.id for one in client.scan("held")] == ["r3"]

    client.create_request("DSR-E", "erasure", ["bea@example.org"])
    until(lambda: client.get_request("DSR-E").state == "complete")
    assert sorted(one.id for one in client.scan("people")) == ["r2", "r3"]
    assert not client.get_artifact("people", "answer")

    for number in 1, 2:
        chunks = [{"text": f"models word{number} first", "vector": [1.0, number]}]
        client.put_records("models", [sample.record("models", number) | {"chunks": chunks, "revision": 2}], model="new")
    assert client.finish_reembed("models", "new").model == "new"
    assert len(client.search("models", vector=[1.0, 0], model="new").hits) == 3


@pytest.mark.parametrize("is_finished", [False, True])
def test_they_open_whole_and_go_on(tmp_path, is_finished):
    answers = sample.unpack(SAMPLE, tmp_path)
    (tmp_path / "emptied").mkdir()  # a cluster that has moved leaves the original's mirror alone
    with sample.mirror_at(tmp_path / "emptied"), sample.running(tmp_path) as group, Client(group.client_toml) as client:
        if is_finished:
            client.finish_upgrade()
        check_whole(client, answers)
        assert client.settings()["bundle_mirrors"] == str(sample.MIRROR)
        check_going_on(client)


@pytest.mark.parametrize("release", [SAMPLE])
@pytest.mark.restores
@pytest.mark.usefixtures("as_the_release_left_it")
def test_they_outlast_a_restore(tmp_path, release):
    answers = sample.unpack(release, old := tmp_path / "old")
    given = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    with (
        sample.mirror_at(old / "mirror"),
        sample.turn_to_restore(release),
        restored(tmp_path / "new", *given, "--mirror", sample.MIRROR) as new,
        Client(new.client_toml) as client,
    ):
        answers["retention"]["paused"] = True  # as after every loss
        check_whole(client, answers)
        check_going_on(client)
