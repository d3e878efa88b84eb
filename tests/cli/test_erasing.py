"""The command erases the person who was meant, and says only what is true."""

import hashlib
import re
import uuid
from pathlib import Path

import pytest

from efface.cli.exits import Exit
from efface.client import Artifact, AsyncClient, Chunk, Client, HasNearIds, Parent, Record, Refused, Unavailable
from efface.outside import Fields, Purger
from efface.outside.memory import MemoryStore
from tests.snapshots.living import until

INPUTS = Path(__file__).parent / "inputs"
RENEE = "ren\u00e9e@example.com"


@pytest.fixture
def tenant():
    return f"erasing-{uuid.uuid4().hex}"


def left(client, tenant):
    return sorted(hit.record for hit in client.search(tenant, "receipt").hits)


def test_every_spelling_goes_and_the_certificate_is_about_each(efface, cluster, client, tenant):
    efface("import", tenant, INPUTS / "same-person.jsonl")
    [target] = efface("erase", tenant, RENEE, "--yes", "--wait", "--json")["targets"]
    assert (target["records"], target["found"], left(client, tenant)) == (5, True, [])
    assert client.erasure(target["erasure"]).records == 5
    efface("erasure", "certificate", target["erasure"], "-o", "proof.json")
    check = ["verify", "proof.json", "--key", cluster.folder / "cluster.pub", "--tenant", tenant]
    check += ["--audit-key", cluster.folder / "audit.key", "--subject"]
    assert "removed 5 records" in efface(*check, f"Ren\u00e9e Roy <{RENEE.upper()}>")
    efface(*check, "renee@example.com", code=Exit.FAILED)


def test_near_ids_stop_a_script_until_they_are_included_or_declined(efface, cluster, client, tenant):
    client.put_tenant(tenant, subject_match="exact")
    spellings = [RENEE, "Ren\u00e9e@Example.com", "rene\u0301e@example.com", f"{RENEE} ", f"\u200b{RENEE}"]
    client.put_records(tenant, [Record(f"T-{n}", [who], [Chunk("receipt")]) for n, who in enumerate(spellings)])
    shown = efface("erase", tenant, RENEE, "--yes", "--allow-unmatched", code=Exit.NOT_CONFIRMED)
    assert all(part in shown for part in ("4 stored ids", r"'rene\u0301e@", r"'\u200bren", "--include-near"))
    assert len(left(client, tenant)) == 5
    [target] = efface("erase", tenant, RENEE, "--yes", "--ignore-near", "--wait", "--json")["targets"]
    assert left(client, tenant) == ["T-1", "T-2", "T-3", "T-4"]
    efface("erasure", "certificate", target["erasure"], "-o", "proof.json")
    check = ["--key", cluster.folder / "cluster.pub", "--audit-key", cluster.folder / "audit.key", "--tenant", tenant]
    efface("verify", "proof.json", *check, "--subject", spellings[1], code=Exit.FAILED)
    efface("erase", tenant, RENEE, "--yes", "--include-near")
    assert left(client, tenant) == []


@pytest.mark.parametrize(("answer", "stays"), [("y\ny\n", []), ("n\ny\n", ["T-2"])])
def test_a_person_at_the_terminal_is_asked_about_near_ids(efface, client, tenant, answer, stays):
    people = {"T-1": "8052", "T-2": "8052.0"}
    client.put_records(tenant, [Record(name, [who], [Chunk("receipt")]) for name, who in people.items()])
    efface("erase", tenant, "8052", answer=answer)
    assert left(client, tenant) == stays


def test_what_quotes_the_person_is_named_to_those_who_may_see_ids(efface, cluster, client, tenant):
    efface("import", tenant, INPUTS / "quoted-reply.csv")
    client.put_artifacts(tenant, [Artifact("profile/ines@example.com", "note", [Parent(record="T-2")], text="x")])
    with Client(cluster.client_toml, token=client.create_token("audit").token) as auditor:
        [reach] = auditor.preview(tenant, "Ines@example.com")
        assert (reach.mentions_count, reach.named_artifacts_count) == (1, 1)
        assert (reach.near, reach.mentions, reach.named_artifacts) == (None, None, None)
        shown = efface("erase", tenant, "ines@example.com", "--yes", "--wait")
        [erasure] = client.erasures(tenant=tenant)
        assert (auditor.remains(erasure.id).mentions, auditor.remains(erasure.id).mentions_count) == (None, 1)
    for text in shown, efface("erasure", "show", erasure.id):
        assert "1 other record, which this does not erase:\n  T-2\n" in text and "  profile/ines@example.com" in text
    assert "Still to deal with: 1 other record" in shown and "0142" not in shown
    efface("erasure", "report", erasure.id, "-o", "report.html")
    page = Path("report.html").read_text()
    assert "1 other record holds the address" in page and "T-2" in page and "ines" not in page


def test_a_list_may_have_addresses_in_its_title_and_one_person_twice(efface, client, tenant):
    efface("import", tenant, INPUTS / "quoted-reply.csv")
    Path("list.csv").write_text("From a@x.org and b@x.org\nsubject\nines@example.com\nInes <INES@example.com>\n")
    assert "In all: 1 target and 1 record." in efface("erase", tenant, "--list", "list.csv", "--yes", "--wait")
    assert client.count_erasures(tenant=tenant) == 1


def test_an_unknown_tenant_is_named_and_needs_its_own_consent(efface, client, tenant):
    with pytest.raises(Refused, match="not known to have held data"):
        client.erase(tenant, "ada")
    assert "is not known to" in efface("erase", tenant, "ada", "--yes", "--allow-unmatched", code=Exit.NOT_CONFIRMED)
    assert f"{tenant} is unknown" in efface("search", tenant, "words")
    assert client.count_erasures(tenant=tenant) == 0
    result = efface("erase", tenant, "ada", "--yes", "--allow-unknown-tenant", "--json")
    assert (result["unknown_tenant"], result["targets"][0]["found"]) == (True, False)


def test_a_hash_of_an_address_is_said_to_have_found_nothing(efface, client, tenant):
    efface("import", tenant, INPUTS / "same-person.jsonl")
    shown = efface("erase", tenant, hashlib.sha256(RENEE.encode()).hexdigest(), "--yes", "--allow-unmatched", "--wait")
    assert "is a hash" in shown and "Nothing was found for 1 target" in shown and "is gone" not in shown
    assert "nothing found" in efface("erasure", "list", "--tenant", tenant)


def test_the_command_does_not_say_that_nothing_was_found_where_nobody_can_tell(efface, client, tenant):
    mailings = range(33)
    client.put_records(tenant, [Record(f"m{m}", ["ada", *(f"p{m}_{at}" for at in range(999))]) for m in mailings])
    client.erase(tenant, "ada").wait()
    for words in ["p0_1"], ["p0_2", "--wait"]:
        [target] = efface("erase", tenant, *words, "--yes", "--allow-unmatched", "--json")["targets"]
        assert target["found"] is None


def test_a_second_request_shows_the_true_state_and_is_listed_under_its_reference(efface, client, tenant):
    efface("import", tenant, INPUTS / "same-person.jsonl")
    [first] = client.erase(tenant, RENEE).wait()
    [again] = efface("erase", tenant, RENEE, "--reference", "CASE-99 ", "--yes", "--json")["targets"]
    assert (again["erasure"], again["state"]) == (first.id, "complete")
    [listed] = efface("erasure", "list", "--tenant", tenant, "--reference", "CASE-99", "--json")
    assert (listed["id"], listed["references"]) == (first.id, ["CASE-99"])
    assert "`reference` is empty" in efface("erasure", "list", "--reference", "", code=Exit.FAILED)


def test_pages_through_one_hit_a_record(efface, client, tenant):
    client.put_records(tenant, [Record(f"T-{n}", ["u"], [Chunk("receipt" + " x" * n)] * 3) for n in range(5)])
    hits = efface("search", tenant, "receipt", "--collapse", "--offset", "2", "-k", "2", "--json")["hits"]
    assert [hit["record"] for hit in hits] == ["T-2", "T-3"]
    assert "`offset` and `k`" in efface("search", tenant, "receipt", "--offset", "995", code=Exit.FAILED)


def test_pages_by_a_cursor(efface, client, tenant):
    client.put_records(tenant, [Record(f"T-{n}", ["u"], [Chunk("receipt" + " x" * n)]) for n in range(3)])
    cursor = efface("search", tenant, "receipt", "--paged", "-k", "2").partition("--cursor=")[2].split()[0]
    last = efface("search", tenant, "receipt", "--cursor", cursor, "--json")
    assert [hit["record"] for hit in last["hits"]] == ["T-2"] and not last.get("next")
    assert "another search" in efface("search", tenant, "refund", "--cursor", cursor, code=Exit.FAILED)


def test_filters_by_range_and_shows_meta(efface, client, tenant):
    client.put_records(tenant, [Record(f"T-{n}", ["u"], [Chunk("receipt")], meta={"n": n}) for n in range(4)])
    hits = efface("search", tenant, "receipt", "--meta", 'n:={"$gt":2}', "--with-meta", "--json")["hits"]
    assert [(hit["record"], hit["meta"]) for hit in hits] == [("T-3", {"n": 3})]
    assert "is null" in efface("search", tenant, "receipt", "--meta", "n:=null", code=Exit.FAILED)


def test_a_cursor_past_the_end_stops_the_feed_and_says_how_to_start_again(efface):
    Path("cursor").write_text("999999999999-0123456789abcdef\n")
    assert "delete cursor and run this again" in efface("events", "--cursor-file", "cursor", code=Exit.FAILED)


def test_a_typo_that_was_blocked_is_not_later_called_erased(efface, client, tenant):
    client.put_records(tenant, [Record("T-1", ["ada"], [Chunk("receipt")])])
    client.erase(tenant, "ada", "adda").wait()
    assert [reach.found for reach in client.preview(tenant, "ada", "adda", "ben")] == [True, False, None]
    assert "erased already" in efface("erase", tenant, "ada", "--dry-run")
    shown = efface("erase", tenant, "adda", "--dry-run")
    assert "blocked already, and matched nothing" in shown and "erased already" not in shown


def test_including_near_ids_does_not_take_those_that_are_only_near_them(efface, client, tenant):
    people = ["+12025550142", "202 555 0142", "+442025550142"]
    client.put_records(tenant, [Record(f"T-{n}", [who], [Chunk("receipt")]) for n, who in enumerate(people)])
    efface("erase", tenant, people[0], "--yes", "--include-near")
    assert left(client, tenant) == ["T-2"]


def test_the_client_hides_its_targets_and_then_stops_at_near_ids(client, tenant):
    people = ["cust-77", "CUST-77", "cust-0077", "cust-78", "CUST-78"]
    client.put_records(tenant, [Record(f"T-{n}", [who], [Chunk("receipt")]) for n, who in enumerate(people)])
    with pytest.raises(HasNearIds) as raised:
        client.erase(tenant, "cust-77")
    assert raised.value.near == {"cust-77": ["CUST-77", "cust-0077"]} and "77" not in str(raised.value)
    assert left(client, tenant) == ["T-1", "T-2", "T-3", "T-4"]
    erasing = client.erase(tenant, "cust-77", near="include")
    assert erasing.ids == raised.value.ids and list(erasing.included) == ["CUST-77", "cust-0077"]
    erasing.wait(60)
    assert {client.erasure(each.id).state for each in erasing.included.values()} == {"complete"}
    client.erase(tenant, "cust-78", near="ignore")
    assert left(client, tenant) == ["T-4"]


def test_the_client_only_warns_of_an_address_with_another_tag(client, tenant, caplog):
    client.put_records(tenant, [Record(who, [who], [Chunk("receipt")]) for who in ("ada@x.org", "ada+shop@x.org")])
    client.erase(tenant, "ada@x.org").wait(60)
    assert caplog.text.count("differ by a +tag") == 1 and "ada" not in caplog.text


def test_near_ids_that_no_shard_could_name_at_first_stop_the_wait(client, tenant, monkeypatch):
    async def unavailable(*_):
        raise Unavailable("a shard of this tenant cannot answer now")

    client.put_records(tenant, [Record(who, [who], [Chunk("receipt")]) for who in ("u1", "U1")])
    with monkeypatch.context() as outage:
        outage.setattr(AsyncClient, "near", unavailable)
        erasing = client.erase(tenant, "u1")
    assert left(client, tenant) == ["U1"]
    with pytest.raises(HasNearIds):
        erasing.wait(60)


@pytest.mark.parametrize(("is_swept", "option"), [(False, "--allow-unknown-tenant"), (True, "--allow-unmatched")])
def test_an_id_that_is_only_in_unread_rows_is_not_called_mistyped(efface, client, tenant, is_swept, option):
    rows = {"bob": {"ticket": "of bob", "person": "bob"}}
    purger = Purger(client, tenant, MemoryStore(rows, Fields(tenant=tenant, record="ticket", subjects=("person",))))
    client.put_custodian(tenant, [tenant])
    if is_swept:
        until(lambda: purger.run_once() and not client.custodian(tenant).owes_sweep)
    rows["ann"] = {"ticket": "of ann", "person": "ann"}
    refused = efface("erase", tenant, "ann", "--yes", code=Exit.NOT_CONFIRMED)
    assert f"Rows of {tenant} are unread" in refused and option in refused
    assert efface("erase", tenant, "ann", "--dry-run", "--json")["unread_stores"] == [tenant]
    asked = efface("erase", tenant, "ann", answer="y\n")
    assert "also the ids that may be in an unread store?" in asked
    assert not re.search("mistyped|match|nothing (was )?found", asked + refused.replace(option, ""), re.IGNORECASE)
    until(lambda: purger.run_once() and client.find_erasures(tenant, "ann")[0].state == "complete")
    assert list(rows) == ["bob"]
    client.retire_custodian(tenant)


def test_a_person_above_the_header_who_may_be_in_unread_rows_is_no_title(efface, client, tenant, tmp_path):
    client.put_records(tenant, [Record("of bob", subjects=["bob"])])
    client.put_custodian(tenant, [tenant])
    options = "--list", str(path := tmp_path / "sorted.csv"), "--dry-run"
    path.write_text("ann@example.org\nsubject\nbob\n")
    assert "may be an id in an unread store" in efface("erase", tenant, *options, code=Exit.BAD_INPUT)
    path.write_text("Requests of March\nsubject\nbob\n")
    assert "Read as a title" in efface("erase", tenant, *options)
    client.retire_custodian(tenant, abandon=True)
