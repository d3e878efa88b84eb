"""Aliases and requests through the commands and the client, on real nodes."""

import json
import uuid
from pathlib import Path

import pytest

from efface.cli.exits import Exit
from efface.client import Ambiguous, Artifact, Chunk, Record, Refused


def unique():
    return uuid.uuid4().hex


def test_one_request_hands_over_and_erases_her_data_in_all_tenants(efface, client):
    tenants, address, case = sorted([unique(), unique()]), f"{unique()}@example.org", f"{unique()}/a b"
    Path("aliases.jsonl").write_text(json.dumps({"subject": "ada", "aliases": [address], "revision": 1}) + "\n\n")
    for tenant in tenants:
        client.put_records(tenant, [Record("T-1", ["ada", "ben"], [Chunk("late")], meta={"a": 1})])
        client.put_artifacts(tenant, [Artifact("A-1", "answer", text="soon", subjects=["ada"])])
        assert efface("aliases", tenant, "aliases.jsonl", "--json") == {"stored": 1, "stale": 0, "erased": 0}
    assert efface("request", "match", address, "--json")["matches"] == [
        {"tenant": t, "subject": "ada"} for t in tenants
    ]
    efface("request", "access", f"look {case}", address)
    remark, *lines = sorted(efface("request", "data", f"look {case}").splitlines())
    items = [(kind, its["id"], its["shared"], its["meta"]) for line in lines for kind, its in json.loads(line).items()]
    assert sorted(items) == 2 * [("artifact", "A-1", False, {})] + 2 * [("record", "T-1", True, {"a": 1})]
    assert "2 items marked `shared`" in remark
    assert tenants[0] in efface("request", "erase", case, address, answer="n\n", code=Exit.NOT_CONFIRMED)
    assert client.get_record(tenants[0], "T-1")
    assert "2 records in 2 tenants" in efface("request", "erase", case, address, answer="y\n")
    assert [client.get_record(tenant, "T-1") for tenant in tenants] == [None, None]
    assert efface("request", "erase", case, address, "--wait", "--json")["state"] == "complete"
    assert "not_access" in efface("request", "data", case, code=Exit.FAILED)


def test_an_unmatched_or_ambiguous_request_fails(efface, client):
    tenant, address, case = unique(), f"{unique()}@example.org", unique()
    assert "nothing was blocked" in efface("request", "erase", case, address, "--yes", code=Exit.FAILED)
    assert "unmatched" in efface("request", "status", case, "--wait", code=Exit.FAILED)
    for who in "ada", "ben":
        client.put_aliases(tenant, who, [address], revision=1)
    with pytest.raises(Ambiguous) as caught:
        client.create_request(other := unique(), "erasure", [address])
    assert [each.subject for each in caught.value.matches] == ["ada", "ben"]
    assert "ben" in efface("request", "erase", other, address, code=Exit.FAILED)
    efface("request", "erase", other, "ben", "--tenant", tenant, "--yes")
    with pytest.raises(Refused, match="no such request"):
        client.get_request(address)
    with pytest.raises(TypeError):
        client.put_aliases(tenant, "ada", address, revision=2)


def test_a_file_of_aliases_is_read_whole_before_anything_is_stored(efface, client):
    tenant, good = unique(), '{"subject": "ada", "aliases": ["a@example.org"], "revision": 1}\n'
    assert "line 2" in efface("aliases", tenant, "-", answer=good + '{"subject": "ben"}', code=Exit.BAD_INPUT)
    assert client.get_tenant(tenant) is None
    several = good.replace("a@example.org", "a@example.org, b@example.org")
    printed = efface("aliases", tenant, "-", answer=several + good, code=Exit.BAD_ROWS)
    assert ("1 stored" in printed, "line 1: `aliases[0]`" in printed) == (True, True)


def line(subject, *aliases, revision=1):
    return json.dumps({"subject": subject, "aliases": aliases, "revision": revision}) + "\n"


@pytest.mark.parametrize(
    ("lines", "problem"),
    [
        (line("Ada@x.org", "old@x.org") + line("ben") + line("ada@x.org", "new@x.org"), "lines 1 and 3"),
        (line("ada", "a@x.org").replace('"revision"', '"aliases": [], "revision"'), "'aliases' twice"),
        ("\n", "no lines"),
    ],
)
def test_a_file_of_aliases_that_would_drop_some_is_refused(efface, client, lines, problem):
    assert problem in efface("aliases", tenant := unique(), "-", answer=lines, code=Exit.BAD_INPUT)
    assert client.get_tenant(tenant) is None


def test_a_file_of_aliases_may_have_a_history_and_no_damaged_id(efface, client):
    history = line("ada", "a") + line("ada", "b") + 2 * line("ada", "c", revision=2)
    printed = efface("aliases", tenant := unique(), "-", answer=history + line("4417.0", "d"), code=Exit.BAD_ROWS)
    assert ("line 5: '4417.0'" in printed, "is new" in printed) == (True, True)
    assert [alias for alias in "abcd" if client.match_request([alias], tenants=[tenant]).matches] == ["c"]
    assert "1 stored" in efface("aliases", tenant, "-", "--literal-ids", answer=line("4417.0", "d"))


def test_a_request_that_may_have_left_something_out_fails(efface, client):
    tenant, case, address = unique(), unique(), f"{unique()}@example.org"
    client.put_records(tenant, [Record("T-1", [address]), Record("T-2", [address.replace("@", "+shop@")])])
    assert "almost alike" in efface("request", "access", f"look {case}", address, code=Exit.FAILED)
    assert "T-1" in efface("request", "data", f"look {case}", code=Exit.FAILED)
    assert "almost alike" in efface("request", "erase", case, address, answer="n\n", code=Exit.NOT_CONFIRMED)
    assert "complete" in efface("request", "erase", case, address, "--yes", "--wait", code=Exit.FAILED)
    assert "almost alike" in efface("request", "status", case, code=Exit.FAILED)


def test_an_export_is_not_copied_into_a_tenant_that_lacks_its_aliases(efface, client):
    tenant, copy, address = unique(), unique(), f"{unique()}@example.org"
    client.put_records(tenant, [Record("T-1", ["ada"])])
    client.put_aliases(tenant, "ada", [address], revision=1)
    assert "follows no alias" in efface("export", tenant, "--subject", address, code=Exit.FAILED)
    [exported] = (each for each in efface("export", tenant).splitlines() if each.startswith("{"))
    Path("export.jsonl").write_text(exported)
    assert "would miss the copy" in efface("import", copy, "export.jsonl", code=Exit.FAILED)
    assert client.get_tenant(copy) is None
    client.put_aliases(copy, "ada", [address], revision=1)
    efface("import", copy, "export.jsonl")
    efface("import", other := unique(), "export.jsonl", "--without-aliases")
    assert all(client.get_record(each, "T-1") for each in (copy, other))
