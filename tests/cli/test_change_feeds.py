"""An import never wipes a stored field because a row has left it out."""

import json
import uuid
from pathlib import Path

import pytest

from efface.cli.exits import Exit
from efface.importing.ahead import ROWS_AHEAD

TICKET = {"title": "Late", "body": "Where is my parcel?", "status": "open", "team": "post"}
META = "--meta-column=status", "--meta-column=team"
COLUMNS = "--text-column=title", "--text-column=body", "--suggest-column=title", *META
UNCHANGED = "__debezium_unavailable_value"
TEXT = "Late\n\nWhere is my parcel?"


@pytest.fixture
def tenant():
    return uuid.uuid4().hex


@pytest.fixture
def feed(efface, client, tenant):
    """Imports a change of the stored ticket, beside a whole row of another. Gives the ticket's text and `meta` then."""

    def run(change, *options, code=0):
        rows = [{"id": "1", "subjects": "ada"} | change, {"id": "2", "subjects": "ben"} | TICKET]
        Path("in.jsonl").write_text("\n".join(map(json.dumps, rows)))
        for mode in ["--dry-run"], []:
            efface("import", tenant, "in.jsonl", *(options or COLUMNS), *mode, code=code)
        record = client.get_record(tenant, change.get("id", "1"))
        return "".join(chunk.text for chunk in record.chunks), record.meta

    run(TICKET)
    return run


def test_a_field_stays_unless_a_row_empties_it_or_is_said_to_be_whole(feed):
    text = {"title": "Late", "body": TICKET["body"]}
    assert feed(text | {"status": "solved"}) == (TEXT, {"status": "solved", "team": "post"})
    assert feed(text | {"status": None, "team": UNCHANGED}) == (TEXT, {"team": "post"})
    assert feed({"title": "Late"}, *COLUMNS, "--replace") == ("Late", {})


def test_a_text_that_a_feed_says_is_unchanged_stays(feed):
    change = {"body": UNCHANGED, "status": "solved"}
    assert feed(change, "--text-column=body", *META) == (TEXT, {"status": "solved", "team": "post"})
    assert feed(change, "--text-column=body", "--replace", code=Exit.BAD_ROWS)[0] == TEXT


@pytest.mark.parametrize(
    "change",
    [
        {"title": "Very late"},
        {"title": "Late", "body": UNCHANGED},
        {"title": None, "body": ""},
        {"title": "Late", "body": "Where?", "revision": 2, "redact": True},
    ],
)
def test_a_row_that_cannot_keep_what_it_leaves_out_is_bad(feed, change):
    assert feed(change, code=Exit.BAD_ROWS) == (TEXT, {"status": "open", "team": "post"})


def test_a_ticket_that_never_had_the_field_is_imported_and_changed(feed):
    for status in "open", "open", "solved":
        assert feed({"id": "3", "title": "Hello", "status": status}) == ("Hello", {"status": status})


def test_a_token_that_may_not_read_wipes_no_text_either(feed, cluster, client, tenant):
    token = client.create_token("write", tenant).token
    Path("write.toml").write_text(f'urls = {json.dumps(cluster.urls)}\ntoken = "{token}"\n')
    assert feed({"id": "3", "title": "Hello"}, *COLUMNS, "-c", "write.toml")[0] == "Hello"
    assert feed({"title": "Hello"}, *COLUMNS, "-c", "write.toml", code=Exit.BAD_ROWS)[0] == TEXT


@pytest.mark.usefixtures("feed")
def test_a_table_with_fewer_columns_keeps_the_others(efface, client, tenant):
    Path("in.csv").write_text("id,subjects,text,status,due\n1,ada,It has come,,12/30/2026\n")
    said = efface("import", tenant, "in.csv", "--meta-column=status", "--meta-column=due")
    assert "'due' holds dates such as '12/30/2026'" in said
    record = client.get_record(tenant, "1")
    assert (record.suggest, record.meta) == (["Late"], {"team": "post", "due": "12/30/2026"})


def test_a_later_row_of_the_same_file_wipes_no_text_of_an_earlier_one(efface, client, tenant):
    rows = [{"revision": 3, "title": "Late"}, {"revision": 2} | TICKET, {"revision": 1, "title": "Late"}]
    Path("in.jsonl").write_text("\n".join(json.dumps({"id": "1", "subjects": "ada"} | row) for row in rows))
    for _ in range(2):
        [bad] = efface("import", tenant, "in.jsonl", *COLUMNS, "--json", code=Exit.BAD_ROWS)["bad_rows"]
        assert (bad["line"], client.get_record(tenant, "1").chunks[0].text) == (1, TEXT)


@pytest.mark.parametrize("empty", [None, [], {"by": None}, [{"by": []}]])
def test_a_null_or_an_empty_list_removes_the_fields_below_it(efface, client, tenant, empty):
    closed = {"id": "1", "subjects": "ada", "text": "x", "closed": {"by": {"name": "Bo"}}}
    for row, is_kept in (closed, True), (closed | {"closed": UNCHANGED}, True), (closed | {"closed": empty}, False):
        Path("in.jsonl").write_text("\n".join(map(json.dumps, [row, closed | {"id": "2"}])))
        efface("import", tenant, "in.jsonl", "--meta-column=closed.by.name")
        assert client.get_record(tenant, "1").meta == ({"closed.by.name": "Bo"} if is_kept else {})


@pytest.mark.parametrize("team", [{}, {"team": [UNCHANGED]}])
def test_a_redaction_drops_no_people_whose_field_it_leaves_out(feed, client, tenant, team):
    options = "--text-column=body", "--subject-column=subjects", "--subject-column=team"
    feed(TICKET, *options)
    feed((redaction := {"body": "Where?", "revision": 2, "redact": True}) | team, *options, code=Exit.BAD_ROWS)
    assert client.get_record(tenant, "1").subjects == ["ada", "post"]
    feed(redaction | {"team": None}, *options)
    assert client.get_record(tenant, "1").subjects == ["ada"]


def test_a_row_with_no_text_changes_a_stored_ticket_and_makes_no_empty_one(feed, efface, client, tenant):
    assert feed({"status": "solved"}) == (TEXT, {"status": "solved", "team": "post"})
    assert "with its text" in efface("import", other := f"{tenant}-2", "in.jsonl", *COLUMNS, code=Exit.BAD_ROWS)
    assert client.get_record(other, "1") is None


def test_the_last_row_of_a_revision_sets_its_fields_whether_or_not_it_has_a_text(feed):
    for row in {"status": "closed"}, TICKET | {"status": "reopened"}, {"status": "solved"}:
        assert feed(row | {"revision": 2})[1]["status"] == row["status"]


@pytest.mark.parametrize("first", ["", "7"])
@pytest.mark.parametrize(("separator", "late"), [(";", "1.299"), ("\t", "1,299")])
def test_a_number_with_two_readings_stays_text_however_late_it_comes(efface, client, tenant, first, separator, late):
    amounts = ["amount", *[first] * ROWS_AHEAD, late, "12"]
    rows = [(str(n), "ada", "x", cell) if n else ("id", "subjects", "text", cell) for n, cell in enumerate(amounts)]
    Path("in.csv").write_text("\n".join(map(separator.join, rows)))
    assert f"{late!r} are not surely numbers" in efface("import", tenant, "in.csv", "--meta-column=amount")
    assert [client.get_record(tenant, str(ROWS_AHEAD + n)).meta["amount"] for n in (1, 2)] == [late, 12]


def test_a_deletions_if_version_is_never_passed_over(feed, efface, client, tenant):
    Path("in.jsonl").write_text(json.dumps({"id": "1", "deleted": True, "if_version": 99}))
    assert "--format records" in efface("import", tenant, "in.jsonl", code=Exit.BAD_ROWS)
    assert client.get_record(tenant, "1")
