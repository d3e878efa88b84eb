"""What each release stored opens whole, can be erased from, and can be restored from."""

import json
import shutil

import pytest

from efface import Client
from efface.base.digests import DIGEST_BYTES
from efface.base.errors import Refused
from efface.base.versions import SPOKEN
from efface.client import NotRedacted
from efface.cluster.control import commands as c
from efface.cluster.control import local_log
from efface.cluster.control.state import ClusterState
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.node.databases import Databases
from efface.outside import Fields, Purger
from efface.outside.memory import MemoryStore
from tests.snapshots.living import checked, erase, until
from tests.snapshots.test_restore import efface, restored
from tests.upgrade import previous, sample
from tests.upgrade.sample import record

EARLY_RELEASES = ["0.1.0", "e2178d0"]  # with one signing key for all nodes, unsealed slots, and only `exact` tenants
RELEASES = [*EARLY_RELEASES, "1d888f0", "e656f5a", "7b6c808b", "a36fbb64", "d807e266"]


@pytest.fixture(params=RELEASES)
def release(request):
    return request.param


@pytest.fixture
def answers(release, tmp_path):
    return sample.unpack(release, tmp_path)


def as_far_as(before, now):
    """Today's answer without the fields that were added since."""
    if isinstance(before, dict) and isinstance(now, dict):
        return {key: as_far_as(before[key], now[key]) for key in before if key in now}
    if isinstance(before, list) and isinstance(now, list) and len(before) == len(now):
        return list(map(as_far_as, before, now))
    return now


def check_certificates(client, folder, certificates):
    """Each is still valid, is issued again with the same facts, and is in the log that the cluster goes on with."""
    for erasure, before in certificates.items():
        now = client.certificate(erasure)
        assert checked(now, folder) == checked(before, folder)
        assert (now["log"]["index"], now["removed"]) == (before["log"]["index"], before["removed"])
        assert now["completed_at"] == before["completed_at"]


def check_version(client, release):
    """Only the previous release can be put back, so from the others there is nothing to finish."""
    is_previous = previous.description()["commit"].startswith(release)
    assert client.cluster().version == (SPOKEN.oldest if is_previous else SPOKEN.newest)


def await_own_rotation(group, client, release) -> list[dict]:
    """The first release's sample has a swapped disk, whose node rotates its key. Returns its line in the trail."""
    if release != "0.1.0":
        return []
    until(lambda: client.cluster().nodes[0].data_key == 2)
    group.wait_healthy()
    [line] = [entry for entry in client.audit() if entry.action == "rotate_data_key"]
    assert line.token == "n1"
    return [sample.plain(line)]


def check_pass(folder, release):
    """It has begun and ended by itself, and has found what the sample's history holds."""
    stored = local_log.LocalLog(Databases(folder / "n1/data").open(local_log.DATABASE))
    commands = [command for entry in stored.entries(0) for command in entry.commands]
    begun = next(command for command in commands if isinstance(command, c.Upgraded))
    assert begun.swapped == ({"n1": 1} if release == "0.1.0" else {})
    assert c.UpgradeEnded() in commands and c.AbandonSwappedDisks() not in commands
    backdated = (command for command in commands if isinstance(command, c.LogSubjects) and command.is_backdated)
    gained = {key: len(packed) // DIGEST_BYTES for each in backdated for key, packed in each.subjects.items()}
    assert list(gained.values()) == ([4, 4] if release in EARLY_RELEASES else [])  # r1 of `plain` and of `spread`


def check_outside_store(client, table, release):
    """A sweep leaves its custodian's rows as they are, and it then goes on."""
    fields = Fields(tenant="outside", record="ticket", subjects=("person",), revision="edit")
    (store := MemoryStore(dict(table["rows"]), fields)).notes.update(table["notes"])
    purger = Purger(client, "table", store)
    assert client.custodian("table").owes_sweep or release != "7b6c808b"
    until(lambda: purger.run_once() and not client.custodian("table").owes_sweep)
    [erasure] = client.erase("outside", "u3").ids
    until(lambda: purger.run_once() and client.erasure(erasure).state == "complete")
    assert store.rows == {name: row for name, row in table["rows"].items() if name != "row3"}


def check_followed(client, before):
    """Its records, markers and redactions keep their place among their source's events."""
    assert as_far_as(before, sample.followed(client)) == before
    assert [one and one["revision"] for one in before] == [5, 7, 5, None, 7, None, 7]
    repeat = record("followed", 4, edition="second") | {"revision": 7, "redact": True}
    repeats = [repeat, {"id": "r5", "revision": 7, "deleted": True, "redact": True}]
    assert all(result.status == "stored" and result.erasure for result in client.put_records("followed", repeats))
    with pytest.raises(NotRedacted):
        client.put_records("followed", [repeat | {"meta": {"struck": "more"}}])
    for revision, status in ((4, "stale"), (8, "stored")):
        events = [record("followed", n, edition="late") | {"revision": revision} for n in range(sample.FOLLOWED)]
        assert {result.status for result in client.put_records("followed", events)} == {status}
        assert (as_far_as(before, sample.followed(client)) == before) == (status == "stale")


def check_quoted(client):
    """Its erasure has left the person's words in the `meta` of the two artifacts that it had rebuilt."""
    found = {name: until(lambda name=name: client.get_artifact("quoted", name)) for name in ("week", "month", "other")}
    assert [each.meta for each in found.values()] == [{}, {}, {"headline": "nobody's words"}]
    hits = client.search("quoted", "quoted", meta={"headline": {"$exists": True}}).hits
    assert [hit.artifact for hit in hits] == ["other"]


def unsealed_slots(folder) -> int:
    segments = {path: layout.capacity_of(int(path.stem, 16)) for path in folder.glob("n?/data/shards/**/*.seg")}
    tables = (path.read_bytes()[layout.slot_offset(0) : layout.slot_offset(slots)] for path, slots in segments.items())
    return sum(len(layout.unsealed_slots(table, Cipher(bytes(32)))) for table in tables)


def test_the_log_replays_to_its_checkpoint_and_on(tmp_path, answers):
    stored = local_log.LocalLog(Databases(tmp_path / "n1/data").open(local_log.DATABASE))
    checkpoint, state = stored.last_checkpoint(), ClusterState()
    assert 0 < checkpoint.position < stored.tip().position
    while page := stored.read(state.position):
        for entry in map(c.decode, page):
            state.position = entry.position
            for command in entry.commands:
                state.apply(command)
            if state.position == checkpoint.position:
                assert state == checkpoint
    assert state.position == stored.tip().position


def test_its_certificates_verify_offline_and_only_as_they_were_issued(tmp_path, answers):
    def verified(certificate) -> bool:
        (tmp_path / "certificate").write_text(json.dumps(certificate))
        return efface("verify", tmp_path / "certificate", "--key", tmp_path / "cluster.pub").exit_code == 0

    certificates = answers["accounts"]["certificates"].values()
    assert len(certificates) >= 4 and all(map(verified, certificates))
    assert not any(verified(each | {"custodians": each["custodians"][1:]}) for each in certificates)


def test_the_cluster_opens_whole_and_goes_on(tmp_path, release, answers):
    is_early = release in EARLY_RELEASES
    for path in (tmp_path / "n2/data/control").glob("ledger.db*"):
        path.unlink()  # this node derives every past completion again
    assert bool(unsealed_slots(tmp_path)) == is_early
    with sample.running(tmp_path) as group, Client(group.client_toml) as client:
        until(lambda: client.erasure(answers["waiting"]).state == "complete")
        check_version(client, release)
        assert {"n3", "snapshots"} <= checked(client.certificate(answers["waiting"]), tmp_path).keys()
        certificates = answers["accounts"].pop("certificates")
        answers["accounts"]["audit"][:0] = await_own_rotation(group, client, release)
        for url in group.urls:
            with Client(group.client_toml, urls=[url]) as one:
                for before, now in (
                    (answers["contents"], sample.contents(one)),
                    (answers["accounts"], sample.accounts(one)),
                ):
                    assert as_far_as(before, now) == before
                check_certificates(one, tmp_path, certificates)
        oldest = min(certificates.values(), key=lambda certificate: certificate["position"])
        later = json.loads(group._get(1, "/v1/proof/head"))
        sizes = f"first={oldest['log']['head']['size']}&second={later['size']}"
        (tmp_path / "proof").write_bytes(group._get(1, f"/v1/proof/consistency?{sizes}"))
        (tmp_path / "head").write_text(json.dumps(later))
        (tmp_path / "certificate").write_text(json.dumps(oldest))
        proofs = ["--head", tmp_path / "head", "--consistency", tmp_path / "proof"]
        assert efface("verify", tmp_path / "certificate", "--key", tmp_path / "cluster.pub", *proofs).exit_code == 0

        with Client(group.client_toml, token=answers["reader"]) as reader:
            assert reader.get_record("plain", "r2")
            with pytest.raises(Refused):
                reader.get_record("spread", "r2")
        assert client.get_tenant("plain").subject_match == ("exact" if is_early else "email")
        assert [reach.near for reach in client.preview("spread", "U2", "u2.0")] == [["u2"], ["u2"]]
        assert {hit.record for hit in client.search("plain", "word2 word3", meta={"odd": {"$in": [True]}}).hits} == {
            "r3"
        }
        [old] = client.erasures(reference="CASE-1")
        assert (old.found, old.records, old.references) == (True, None if is_early else 1, ["CASE-1"])
        (job,) = until(lambda: client.lease_jobs(["outside"]))
        assert len(job.inputs) == 2
        [stranger] = client.erase(old.tenant, "stranger").wait()
        # Releases before e656f5a did not log whose records their erasures took.
        assert stranger.found is (False if release in RELEASES[3:] else None)
        if "followed" in answers:
            check_followed(client, answers["followed"])
            check_quoted(client)
        if "table" in answers:
            check_outside_store(client, answers["table"], release)

        for tenant in ("plain", "spread"):
            version = client.get_record(tenant, "r4").version
            late, edit = client.put_records(tenant, [record(tenant, 0), record(tenant, 4, edition="third")])
            assert (late.status, edit.status) == ("erased", "stored") and edit.version > version
            certificate, _ = erase(client, tmp_path, tenant, "u3")
            assert certificate["removed"]["snapshot_items"] > 0
            assert not client.get_record(tenant, "r3") and not client.get_artifact(tenant, "note")
            until(lambda tenant=tenant: client.get_artifact(tenant, "top"))
            assert client.lineage(tenant, subject="added").records == ["r1"]
        before = sample.contents(client)
        assert client.rebuild(answers["accounts"]["snapshots"][0]["id"]).state == "done"
        assert client.create_snapshot().state == "ready"
        group.stop()
        assert not unsealed_slots(tmp_path)
        if release not in RELEASES[4:]:  # which need none
            check_pass(tmp_path, release)
        for node in range(3):
            group.start(node)
        group.wait_healthy()
        assert sample.contents(client) == before


def word_for(folder):
    """Only the releases that read no tail need it."""
    return [] if (folder / "recovery/bundle/tail").exists() else ["--trust-backup"]


@pytest.mark.restores
@pytest.mark.usefixtures("as_the_release_left_it")
def test_its_snapshots_and_bundle_restore_a_cluster(tmp_path, release, answers):
    for folder in tmp_path.glob("n?"):
        shutil.rmtree(folder)
    places = ["--snapshots", tmp_path / "snapshots", "--bundle", tmp_path / "recovery/bundle"]
    with (
        sample.turn_to_restore(release),
        restored(tmp_path / "new", *places, "--key", tmp_path / "recovery.key", *word_for(tmp_path)) as group,
        Client(group.client_toml) as client,
    ):
        until(lambda: client.erasure(answers["waiting"]).state == "complete")
        check_version(client, release)
        assert as_far_as(answers["contents"], sample.contents(client)) == answers["contents"]
        check_certificates(client, tmp_path, answers["accounts"]["certificates"])
        if "followed" in answers:
            check_quoted(client)
        assert erase(client, tmp_path, "spread", "u3")[0]["removed"]["snapshot_items"] > 0
        assert not client.get_record("spread", "r3") and client.get_record("spread", "r4")
