"""Legal holds through the commands and the client, on real nodes."""

import json
import uuid
from pathlib import Path

import pytest

from efface.cli.exits import Exit
from efface.client import Chunk, Deferred, Held, Record, Refused, Target


@pytest.fixture
def tenant(client):
    people = {"shared": ["ann", "bob"], "his": ["bob"], "other": ["cy"]}
    records = [Record(name, who, [Chunk("text")], meta={"old": name != "his"}) for name, who in people.items()]
    client.put_records(name := f"{uuid.uuid4().hex}/a", records)
    return name


def test_an_erasure_fails_while_it_is_deferred_and_the_release_completes_it(efface, client, tenant):
    case = uuid.uuid4().hex
    assert "T-9 has no record yet" in efface("hold", "place", tenant, "LIT/1", "ann", "--record", "T-9")
    assert "LIT/1" in efface("erase", tenant, "bob", "--dry-run")
    result = efface("erase", tenant, "bob", "cy", "--reference", case, "--yes", "--wait", "--json", code=Exit.FAILED)
    assert [(each["erasure"] is None, each["held_by"]) for each in result["targets"]] == [
        (True, ["LIT/1"]),
        (False, []),
    ]
    request = "request", "erase", f"DSR {case}", "bob", "--tenant", tenant, "--yes", "--wait"
    assert "a legal hold defers" in efface(*request, code=Exit.FAILED)
    assert client.wait_for_request(f"DSR {case}", timeout_s=0).state == "held"
    assert "legal hold" in efface("erase", tenant, "--everything", "--confirm", tenant, code=Exit.FAILED)
    [listed] = efface("hold", "list", "--tenant", tenant, "--json")["holds"]
    assert (listed["id"], listed["deferred"], [each.id for each in client.scan(tenant)]) == ("LIT/1", 1, ["shared"])
    assert "1 deferred target" in efface("hold", "release", tenant, "LIT/1", answer="n\n", code=Exit.NOT_CONFIRMED)
    assert "1 erasure began" in efface("hold", "release", tenant, "LIT/1", answer="y\n")
    assert (list(client.scan(tenant)), efface(*request, "--json")["state"]) == ([], "complete")
    assert "too late" in efface("hold", "place", tenant, "LIT-2", "bob", code=Exit.FAILED)
    assert "never held data" in efface("hold", "place", f"{tenant}x", "LIT-2", "--everything", code=Exit.FAILED)


def test_the_client_raises_an_import_fails_and_an_expiry_counts(efface, client, tenant):
    client.put_hold(tenant, "LIT-1", Target(record="shared"))
    with pytest.raises(Held) as held:
        client.put_records(tenant, [Record("shared", deleted=True), Record("new", ["bob", "BOB"])])
    assert (held.value.ids, held.value.results[1].status) == (["shared"], "stored")
    Path("rows.jsonl").write_text(json.dumps({"id": "shared", "subjects": ["ann"], "text": "edited"}))
    assert "line 1: a legal hold" in efface("import", tenant, "rows.jsonl", code=Exit.BAD_ROWS)
    assert "Left 1 under a legal hold" in efface("expire", tenant, "--filter", '{"meta": {"old": true}}', "--yes")
    assert client.expire(tenant, subject="ann").held == 1
    with pytest.raises(Deferred) as deferred:
        client.erase(tenant, "ann", "di")
    assert ([each.state == "held" for each in deferred.value.erasures], deferred.value.held_by) == (
        [True, False],
        ["LIT-1"],
    )
    with pytest.raises(Refused, match="case number"):
        client.release_hold(tenant, "ann@example.org")
    assert len(client.release_hold(tenant, "LIT-1")) == 1
