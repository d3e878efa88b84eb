"""A release's deep chains of summaries, on one shard and on three, under lineages that cite their parents."""

import pytest

from efface import Client
from tests.snapshots.living import until
from tests.snapshots.test_restore import restored
from tests.upgrade import chains, sample
from tests.upgrade.chains import LINKS, NAMES, NOTES, TENANTS, post

ADDED = ["new link", "new note", "new of r21", "homed"]
GONE = {*NOTES[4:], "new note", "latest", "of r21", "new of r21", "near"}


def shown(client, tenant):
    hits = client.search(tenant, vector=chains.vector(0), k=100, kinds=["summary"]).hits
    return sorted(hit.artifact for hit in hits)


def erase_and_check(client, tenant):
    post(client, tenant, "new link", 16, LINKS[-1], recipe=True)
    post(client, tenant, "new note", 17, NOTES[-1])
    post(client, tenant, "new of r21", None, "latest")
    post(client, tenant, "homed", 23)
    post(client, tenant, "near", 22)
    assert shown(client, tenant) == sorted(NAMES + ADDED)
    assert sorted(client.lineage(tenant, subject="u0").artifacts) == sorted([*LINKS, "new link"])
    before = {name: client.get_artifact(tenant, name) for name in NAMES + ADDED}
    assert "word3" in before["new link"].text

    erasing = client.erase(tenant, "u3", "u12", "u21", "u22")
    assert not GONE.intersection(shown(client, tenant)) and not client.search(tenant, "word3").hits
    erasing.wait(90)
    assert "word0" in until(lambda: client.get_artifact(tenant, "new link")).text
    assert shown(client, tenant) == sorted(before.keys() - GONE) and not client.search(tenant, "word3").hits
    for name in *LINKS[:3], *NOTES[:4], "of r20", "homed":
        now = client.get_artifact(tenant, name)
        assert (now.version, now.text) == (before[name].version, before[name].text)


@pytest.fixture
def answers(tmp_path):
    return sample.unpack("e2178d0-chains", tmp_path)


def restoring(tmp_path):
    places = ["--snapshots", tmp_path / "snapshots", "--bundle", tmp_path / "recovery/bundle"]
    return restored(tmp_path / "new", *places, "--key", tmp_path / "recovery.key")


def test_they_are_cited_erased_from_and_restored_from_the_releases_snapshot(tmp_path, answers):
    with sample.running(tmp_path) as group, Client(group.client_toml) as client:
        assert chains.contents(client) == answers
        for tenant in TENANTS:
            erase_and_check(client, tenant)
    with restoring(tmp_path) as group, Client(group.client_toml) as client:
        for tenant in TENANTS:
            assert "word0" in until(lambda tenant=tenant: client.get_artifact(tenant, LINKS[-1])).text
            assert shown(client, tenant) == sorted(set(NAMES) - GONE) and not client.search(tenant, "word3").hits
            client.erase(tenant, "u20", "u8").wait(90)
            assert shown(client, tenant) == sorted(LINKS)
