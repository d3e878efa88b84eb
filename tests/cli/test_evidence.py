"""Finding erasures, listing a period, and one file for a case."""

import json
import shutil
import time
import urllib.request
import uuid
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import pytest

from efface.base.config import trust
from efface.cli.exits import Exit
from efface.client import Record


@pytest.fixture
def tenant():
    return f"evidence-{uuid.uuid4().hex}"


def test_find_and_a_period(efface, client, tenant):
    client.put_records(tenant, [Record("T-1001", ["ada@example.com"]), Record("T-1002", ["ben@example.com"])])
    [ada] = client.erase(tenant, "ada@example.com", reference="CASE-1").wait()
    [ticket] = efface("erase", tenant, "T-1002", "--records", "--yes", "--json")["targets"]
    found = efface("erasure", "find", tenant, "Ada@example.com", "T-1002", "--json")
    assert [each["erasure"] and each["erasure"]["id"] for each in found] == [ada.id, None]
    assert ticket["erasure"] in efface("erasure", "find", tenant, "T-1002", "--records")

    def listed(*period):
        return [each["id"] for each in efface("erasure", "list", "--tenant", tenant, *period, "--json")]

    later = client.erasure(ticket["erasure"]).blocked_at
    assert (listed("--until", later), listed("--since", later)) == ([ada.id], [ticket["erasure"]])
    assert client.count_erasures(tenant=tenant, since=datetime.fromisoformat(later)) == 1
    trail = efface("audit", "--since", ada.blocked_at, "--until", later, "--json")
    assert [each["detail"] for each in trail if (each["action"], each["tenant"]) == ("erase", tenant)] == [
        f"{ada.id}, reference CASE-1"
    ]
    assert "must be a date" in efface("audit", "--since", "last week", code=Exit.BAD_INPUT)


def test_one_file_proves_a_case_of_500_people(efface, client, cluster, tenant):
    people, reference = [f"p{n}@example.com" for n in range(500)], f"CASE {tenant[-8:]}"
    client.put_records(tenant, [Record(person, [person]) for person in people])
    client.erase(tenant, people[0], reference="EARLIER")
    ids = [each.id for each in client.erase(tenant, *people, reference=reference).wait()]
    efface("erasure", "certificate", "--reference", reference, "-o", "case.json")
    case, key = json.loads(Path("case.json").read_text()), ("--key", cluster.folder / "cluster.pub")
    certificates = case["certificates"]
    assert sorted(each["erasure"] for each in certificates) == sorted(ids)
    shown = efface("verify", "case.json", *key)
    assert "valid: 500 erasures are complete" in shown and "1 first requested under another reference" in shown
    about = *key, "--audit-key", cluster.folder / "audit.key", "--tenant", tenant, "--subject"
    assert ids[7] in efface("verify", "case.json", *about, people[7])
    assert "another target" in efface("verify", "case.json", *about, "stranger", code=Exit.FAILED)

    assert f"these are all erasures that had the reference {reference} at" in shown
    [stranger] = client.erase(tenant, "stranger").wait()
    for change, complaint in [
        ({"certificates": [certificates[0], certificates[1] | {"records": 2}]}, "certificate 2, of erasure"),
        ({"certificates": certificates[:1] * 2}, "listed twice"),
        ({"certificates": []}, "no certificate"),
        ({"next": "more"}, "others follow"),
        ({"certificates": certificates[1:]}, "499 certificates are not those of the 500"),
        ({"certificates": [client.certificate(stranger.id), *certificates[1:]]}, "are not those"),
        ({"reference": "MINE"}, "another reference"),
        ({"lists": []}, "lacks the signed list"),
        ({"lists": case["lists"][:1] * 2}, "needs the signatures of 2 nodes"),
        ({"lists": [one | {"case": one["case"] | {"count": 1}} for one in case["lists"]]}, "has been changed"),
    ]:
        Path("bad.json").write_text(json.dumps(case | change))
        assert complaint in efface("verify", "bad.json", *key, code=Exit.FAILED)
    earlier = {"format": "efface-case-1", "reference": "MINE", "certificates": certificates[:2], "next": None}
    Path("old.json").write_text(json.dumps(earlier))
    assert "lacks the signed list" in efface("verify", "old.json", *key, code=Exit.FAILED)
    Path("old.json").write_text(json.dumps(earlier | {"certificates": list(map(client.certificate, ids[:2]))}))
    shown = efface("verify", "old.json", *key)
    assert "does NOT prove that the case is whole" in shown and "MINE" not in shown
    asked = urllib.request.Request(  # as the clients of 0.2.0 ask
        f"{cluster.urls[0]}/v1/lookup/certificates",
        json.dumps({"reference": "EARLIER", "tenant": tenant}).encode(),
        {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"},
    )
    with urllib.request.urlopen(asked) as reply:
        Path("old.json").write_text(json.dumps(unlisted := json.load(reply)))
    assert unlisted.keys() == earlier.keys() and unlisted["format"] == earlier["format"]
    assert "does NOT prove that the case is whole" in efface("verify", "old.json", *key)
    efface("erasure", "certificate", "--reference", "EARLIER", "--tenant", tenant, "-o", "part.json")
    assert "all one tenant's erasures" in efface("verify", "part.json", *key)
    efface("erasure", "certificate", "--reference", "no such case", "-o", "none.json", code=Exit.FAILED)
    assert not Path("none.json").exists()


def test_find_says_what_a_records_id_does_not_find(efface, client, tenant):
    client.put_records(tenant, [Record("T-1001", ["ada"])])
    client.erase(tenant, "ada")
    said = efface("erasure", "find", tenant, "T-1001", "--records")
    assert "went with its person" in said and "A redaction is in" in said


def test_each_command_names_what_was_abandoned(efface, client, tenant):
    client.put_records(tenant, [Record("T-1001", ["ada"])])
    client.put_custodian(store := f"db-{tenant[-8:]}", [tenant])
    client.retire_custodian(store, abandon=True)
    [ada] = client.erase(tenant, "ada").wait()
    assert f"{store} (abandoned" in efface("erasure", "show", ada.id)
    for command in ("find", tenant, "ada"), ("list", "--tenant", tenant):
        assert f"not checked: {store}" in efface("erasure", *command)
    client.put_records(tenant, [Record("T-1002", ["ben"])])
    assert f"not checked: {store}" in efface("erase", tenant, "ben", "--yes", "--wait")


def test_a_key_file_vouches_for_later_certificates_only_for_a_year(efface, client, cluster, tenant, monkeypatch):
    client.put_records(tenant, [Record("T-1001", ["ada"])])
    (folder := Path("operator")).mkdir()
    for name in "client.toml", "signing.key":
        shutil.copy(cluster.folder / name, folder)
    efface("cluster", "publish-key", folder)
    before = (folder / "cluster.pub").rename("before.pub")
    [ada] = client.erase(tenant, "ada").wait()
    Path("ada.json").write_text(json.dumps(client.certificate(ada.id)))
    efface("cluster", "publish-key", folder)
    assert "the date of the key file" in efface("verify", "ada.json", "--key", before)

    monkeypatch.setattr(trust, "time", SimpleNamespace(time=lambda: time.time() + 367 * 24 * 3600))
    assert "over a year old" in efface("verify", "ada.json", "--key", before, code=Exit.FAILED)
    assert "only the operator's word" in efface("verify", "ada.json", "--key", before, "--trust-old-key")
    assert "key file" not in efface("verify", "ada.json", "--key", folder / "cluster.pub")
    before.write_bytes(before.read_bytes().partition(b"-----BEGIN EFFACE")[0])  # as earlier releases wrote it
    assert "or has no date" in efface("verify", "ada.json", "--key", before, code=Exit.FAILED)
    assert "the key file has no date" in efface("verify", "ada.json", "--key", before, "--trust-old-key")
    monkeypatch.setattr(trust, "time", SimpleNamespace(time=lambda: trust.UNDATED_MS / 1000 + 365 * 24 * 3600))
    assert "the key file has no date" in efface("verify", "ada.json", "--key", before)
