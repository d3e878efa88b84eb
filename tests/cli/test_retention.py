"""`efface retention`, and that `efface expire` reaches answers."""

import json
import time

import pytest

from efface.client import Artifact, Parent, Record, Refused, Rule

RULE = '{"field": "closed_at", "after_days": 730}'


@pytest.fixture
def tenant(client, request):
    name = request.node.name
    times = {"old": "2019-03-01", "young": "2999-01-01", "open": None}
    client.put_records(name, [Record(each, ["ada"], meta={"closed_at": at}) for each, at in times.items()])
    client.put_artifacts(name, [Artifact(f"of {each}", "answer", [Parent(each)], text="quote") for each in times])
    return name


def check_expired(client, tenant):
    end_s = time.monotonic() + 60
    while client.get_artifact(tenant, "of old"):
        assert time.monotonic() < end_s
        time.sleep(0.1)
    assert sorted(each.id for each in client.scan(tenant)) == ["open", "young"]
    assert client.get_artifact(tenant, "of young")


def test_rules_are_tried_set_run_shown_and_cleared(efface, client, tenant):
    tried = efface("retention", "set", tenant, "--rule", RULE, "--dry-run")
    assert "would delete 1 record and 0 artifacts by their age; 1 skipped" in tried
    assert client.get_retention(tenant).rules == []
    assert "730" in efface("retention", "set", tenant, "--rule", RULE, "--artifacts-after-days", "9", "--yes")
    counts = efface("retention", "run", tenant, "--json")
    assert counts == {"deleted": 1, "skipped": 1, "held": 0, "artifacts": 0, "next": None}
    check_expired(client, tenant)
    assert "deleted 1 record" in efface("retention", "show", tenant)
    assert "Resumed 0 tenants" in efface("retention", "resume", "--all")
    assert "nothing expires" in efface("retention", "clear", tenant)


def test_a_doubtful_rule_changes_nothing(efface, client, tenant):
    client.put_retention(tenant, [Rule("closed_at", 36_500)])
    doubtful = json.loads(RULE) | {"filter": {"meta": {"hold": {"$ne": True}}}}
    refused = efface("retention", "set", tenant, "--rule", json.dumps(doubtful), "--yes", code=2)
    assert "takes no `$ne`" in refused
    with pytest.raises(Refused, match=r"takes no `\$ne`"):
        client.put_retention(tenant, [doubtful])
    assert client.get_retention(tenant).rules == [Rule("closed_at", 36_500)]


def test_expire_cascades_and_takes_a_key_that_no_record_has_yet(efface, client, tenant):
    narrowing = {"meta": {"closed_at": {"$lt": "2024-01-01"}, "legal_hold": {"$ne": True}}}
    done = efface("expire", tenant, "--filter", json.dumps(narrowing), "--yes")
    assert "No record has the key 'legal_hold'" in done
    check_expired(client, tenant)
