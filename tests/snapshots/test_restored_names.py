"""What a restore keeps of how tenants match subjects, and of a follower's place in the events."""

import shutil

import pytest

from efface import Client
from efface.base.errors import Refused
from efface.node.local import LocalCluster
from tests.snapshots.living import QUICK, ticket
from tests.snapshots.test_restore import restored


def cursor_of(client):
    return list(client.events())[-1].next


def test_matching_survives_and_only_a_cursor_that_the_bundle_covers_goes_on(tmp_path):
    old, kept = tmp_path / "old", tmp_path / "kept"
    with LocalCluster(old, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("folding", [ticket("ann", "Ann@x.org"), ticket("ben", "ben@x.org")])
        client.create_snapshot()
        client.erase("folding", "ANN@x.org").wait(90)
        client.put_tenant("exact", subject_match="exact")
        covered = cursor_of(client)
        cluster.stop()
        for name in "snapshots", "recovery":
            shutil.copytree(old / name, kept / name)
        for node in range(3):
            cluster.start(node)
        cluster.wait_healthy()
        client.erase("folding", "lost")
        lost = cursor_of(client)
    places = ["--snapshots", kept / "snapshots", "--bundle", kept / "recovery/bundle", "--key", old / "recovery.key"]
    with restored(tmp_path / "new", *places, "--trust-backup") as group, Client(group.client_toml) as client:
        assert [client.get_tenant(name).subject_match for name in ("folding", "exact")] == ["email", "exact"]
        assert client.put_records("folding", [ticket("late", "Ann Lee <ann@X.org>")])[0].status == "erased"
        [erasure] = client.erase("folding", "BEN@x.org").wait(90)
        assert erasure.records == 1
        assert {event.erasure for page in client.events(covered) for event in page.events} == {erasure.id}
        with pytest.raises(Refused, match="start again") as refusal:
            list(client.events(lost))
        assert refusal.value.status == 409
