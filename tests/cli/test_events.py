"""Rows with revisions and deletions."""

import dataclasses
import io
import itertools
import json
import os
import random
import threading
import uuid
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from efface.cli.exits import Exit
from efface.client import Chunk, Record
from efface.importing.deletions import Signs
from efface.importing.histories import Survey, histories
from efface.importing.sheet import BadFile
from efface.importing.tickets import Layout, read_csv, read_json_lines

OPTIONAL = frozenset({"revision", "deleted", "subjects", "text"})
LAYOUT = Layout(
    "id", ("subjects",), ("text",), (), (), None, None, 1000, False, False, (), "revision", "deleted", OPTIONAL
)
HEADER = "id,subjects,text,revision,deleted\n"


def read(text, reader=read_csv, **layout):
    rows = list(reader(io.StringIO(text, newline=""), dataclasses.replace(LAYOUT, **layout)))
    return [record for _, record in sorted(row for history in histories(rows, Survey(rows)) for row in history)]


@pytest.mark.parametrize(
    ("cell", "revision"),
    [
        *(("7", 7), ("", None), ("NULL", None), ("1970-01-01T00:00:01Z", 10**6)),
        *(("1970-01-01 01:00:01.5+01", 1_500_000), ("1970-01-01 00:00:02 UTC", 2 * 10**6)),
    ],
)
def test_a_revision_is_a_number_or_a_time(cell, revision):
    assert read(f"{HEADER}1,ada,x,{cell},\n") == [Record("1", ["ada"], [Chunk("x")], revision=revision)]


@pytest.mark.parametrize(
    ("cell", "deleted"), [("TRUE", True), ("t", True), ("2026-05-01 10:00:00", True), ("0", False), ("\\N", False)]
)
def test_a_deletion_has_no_content(cell, deleted):
    [record] = read(f"{HEADER}1,ada,x,3,{cell}\n")
    assert (record.deleted, record.revision, record.subjects, bool(record.chunks)) == (deleted, 3, ["ada"], not deleted)


@pytest.mark.parametrize(
    "cells", [f"{cell}," for cell in ("-1", "1.5", "4E+15", "v2", "03/04/2026", 2**63)] + [",maybe", ",0001-01-01"]
)
def test_a_cell_that_is_neither_makes_a_bad_row(cells):
    [problem] = read(f"{HEADER}1,ada,x,{cells}\n")
    assert "-column ''" in problem


@pytest.mark.parametrize("cells", ["2026-03-01 10:00 PST,", "3,2026-03-01 10:00:00 IST"])
def test_a_zone_with_no_single_offset_is_named_as_the_cause(cells):
    assert "no single offset" in read(f"{HEADER}1,ada,x,{cells}\n")[0]


def test_a_time_that_is_yet_to_come_deletes_nothing():
    soon = datetime.now(UTC) + timedelta(hours=2)
    for cell in "9999-12-31 23:59:59", "9999-12-31T23:59:59-08:00", soon.date() + timedelta(days=30), soon:
        [problem] = read(f"{HEADER}1,ada,x,3,{cell}\n")
        assert "yet to come" in problem
    assert read(f"{HEADER}1,ada,x,3,{soon.replace(tzinfo=None)}\n")[0].deleted  # by a clock east of UTC


def test_a_field_of_events_in_another_letter_case_is_not_ignored():
    line = '{"id": 1, "subjects": "ada", "text": "x", "Deleted": true}'
    assert "--deleted-column" in read(line, read_json_lines)[0]
    assert read(line, read_json_lines, deleted="Deleted")[0].deleted
    assert not read(line, read_json_lines, deleted="")[0].deleted


def in_both_formats(name, value, **layout):
    """What a ticket with this further column becomes."""
    line = json.dumps({"id": 1, "subjects": "ada", "text": "x", name: value})
    return read(f"id,subjects,text,{name}\n1,ada,x,{value}\n", **layout) + read(line, read_json_lines, **layout)


@pytest.mark.parametrize(
    ("name", "living", "gone"),
    [
        *(("status", "open", "deleted"), ("Status", "", "Deleted"), ("_fivetran_deleted", False, True)),
        *(("_FIVETRAN_DELETED", 0, 1), ("__deleted", "false", "true"), ("IsDeleted", False, True)),
        *(("_ab_cdc_deleted_at", "", "2026-03-02T10:00:00Z"), ("_sdc_deleted_at", None, "2026-03-02 10:00:00")),
    ],
)
def test_the_deletions_of_common_exports_need_no_option(name, living, gone):
    assert [record.deleted for record in in_both_formats(name, gone)] == [True, True]
    assert [record.deleted for record in in_both_formats(name, living)] == [False, False]
    assert [record.deleted for record in in_both_formats(name, gone, deleted="")] == [False, False]


@pytest.mark.parametrize(
    ("name", "living", "gone"),
    [
        *(("deleted_at", "0000-00-00 00:00:00", "2026-03-02"), ("deletedAt", 0, 1772445600), ("del_flag", "N", "Y")),
        *(("trashed", False, True), ("delete_after", "9999-12-31", "2026-03-02"), ("state", "open", "Removed")),
        *(("op", "u", "d"), ("eventName", "MODIFY", "REMOVE"), ("type", "ticket.created", "ticket.soft_deleted")),
        *(("_fivetran_active", True, False), ("requester.is_deleted", False, True), ("status", "new", "trash")),
        *(("workflow_state", "active", "auto_deleted"), ("tags", "vip", "soft-deleted")),
    ],
)
def test_any_other_sign_of_a_deletion_makes_a_bad_row_whose_advice_works(name, living, gone):
    assert [record.deleted for record in in_both_formats(name, living)] == [False, False]
    assert [record.deleted for record in in_both_formats(name, gone, signs=Signs(ignored=(name,)))] == [False, False]
    problem, same = in_both_formats(name, gone)
    assert problem == same and f"--ignore-column {name!r}" in problem
    advised = {"deleted": name} if "--deleted-column" in problem else {"signs": Signs(((name, str(gone)),))}
    assert [record.deleted for record in in_both_formats(name, gone, **advised)] == [True, True]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("title", "My account was deleted"), ("can_delete", True), ("grade", "D"), ("model", 7), ("tags", "delete")),
        *(("Nombre del cliente", "Ana"), ("stato_del_ticket", "aperto"), ("allowDelete", True), ("delete_url", "/1")),
        *(("tags", "account_deleted"), ("reason", "item_removed")),
    ],
)
def test_other_columns_say_nothing_of_deletions(name, value):
    assert [record.deleted for record in in_both_formats(name, value)] == [False, False]


@pytest.mark.parametrize("nobody", ["-1", "[deleted]", "Deleted User"])
def test_a_deletion_counts_though_its_source_has_scrubbed_its_person(nobody):
    gone, problem = read(f"id,subjects,text,status\n1,{nobody},SCRUBBED,deleted\n2,{nobody},x,open\n")
    assert gone == Record("1", deleted=True) and repr(nobody) in problem


def test_a_nested_sign_deletes_only_if_it_is_the_tickets_own():
    def line(**fields):
        return json.dumps({"subjects": "ada", "text": "x", "ticket": {"id": 1}} | fields)

    assert read(line(ticket={"id": 1, "status": "deleted"}), read_json_lines, id="ticket.id")[0].deleted
    for fields in {"requester": {"status": "deleted"}}, {"comments": [{"deleted": True}]}, {"_meta": {"op": "d"}}:
        assert "may mean that the ticket is deleted" in read(line(**fields), read_json_lines, id="ticket.id")[0]


def test_a_status_deletes_though_it_is_stored_and_an_option_names_other_values(efface, client):
    Path("in.csv").write_text("id,subjects,text,status\n1,ada,x,open\n2,ada,x,open\n3,ada,x,open\n")
    efface("import", tenant := uuid.uuid4().hex, "in.csv", "--meta-column", "status")
    Path("in.csv").write_text("id,subjects,text,status\n1,ada,x,deleted\n2,ada,x,Spam\n3,ada,x,solved\n")
    said = efface("import", tenant, "in.csv", "--meta-column", "status", "--deleted-when", "status=spam")
    assert "1 row had a deletion in 'status'" in said and [record.id for record in client.scan(tenant)] == ["3"]
    assert "no heading 'state'" in efface("import", tenant, "in.csv", "--deleted-when=state=x", code=Exit.BAD_INPUT)
    assert "status=deleted" in efface("import", tenant, "in.csv", "--deleted-when=status", code=Exit.BAD_INPUT)


def test_a_file_of_deletions_needs_only_ids():
    gone = Record("1", deleted=True)
    assert read("id,deleted\n1,true\n2,false\n") == [
        gone,
        "it has no field 'text'; name the right one with --text-column",
    ]
    assert read('{"id": 1, "deleted": true}\n', read_json_lines) == [gone]
    for text, reader in ("id,revision\n1,2\n", read_csv), ('{"id": 1, "revision": 2}', read_json_lines):
        with pytest.raises(BadFile, match="subjects"):
            read(text, reader)


def test_an_id_comes_again_only_where_revisions_give_the_order():
    rows = read(f"{HEADER}1,ada,a,1,\n1,ada,b,2,\n1,ada,b,2,\n1,ada,c,2,\n1,ada,d,,\n2,ben,a,,\n2,ben,b,1,\n")
    assert [isinstance(row, Record) for row in rows] == [True, True, True, False, False, True, False]


def test_events_in_any_order_leave_the_latest(efface, client):
    tenant, rng = uuid.uuid4().hex, random.Random(1)
    rows = [f"T-{n},p{n}-{at},text {at},{at},{at == 3 and n % 5 == 0}\n" for n in range(500) for at in (1, 2, 3)]
    for stale in 0, 1000:
        Path("in.csv").write_text(HEADER + "".join(rng.sample(rows, len(rows))))
        tally = efface("import", tenant, "in.csv", "--json")
        assert (tally["stored"], tally.get("stale", 0), tally["deleted"]) == (1500 - stale, stale, 100)
        found = {each.id: (each.revision, each.chunks[0].text, len(each.subjects)) for each in client.scan(tenant)}
        assert found == {f"T-{n}": (3, "text 3", 3) for n in range(500) if n % 5}
    client.erase(tenant, "p1-1")
    said = efface("import", tenant, "in.csv")
    assert "Deleted 100. Left out 3 that an erasure covers" in said and "998 as stale" in said


def test_a_column_that_an_option_names_deletes_nothing(efface, client):
    Path("in.csv").write_text(f"{HEADER}1,ada,x,A,true\n")
    efface("import", tenant := uuid.uuid4().hex, "in.csv", "--meta-column", "Deleted", "--revision-column", "")
    assert client.get_record(tenant, "1").meta == {"Deleted": True}


@pytest.fixture
def load(efface):
    def run(tenant, rows, *options, code=0):
        Path("in.csv").write_text("\n".join(["id,subjects,text,revision,deleted,redact", *rows]))
        return efface("import", tenant, "in.csv", "--subject-separator", "|", "--json", *options, code=code)

    return run


@pytest.mark.parametrize("revision", [1772445600, 1772445600000, 20260302100000, 7])
def test_a_row_in_another_unit_is_not_called_stale(load, client, revision):
    tenant, first = uuid.uuid4().hex, "1,ada,card,2026-03-01T10:00:00Z,,"
    together = load(tenant, [first, deletion := f"1,ada,,{revision},true,"], code=Exit.BAD_ROWS)
    assert ["different units" in row["problem"] for row in together["bad_rows"]] == [True, True]
    load(tenant, [first])
    for row, options in itertools.product((deletion, f"1,ada,edited,{revision},,"), ([], ["--dry-run"])):
        [bad] = load(tenant, [row], *options, code=Exit.BAD_ROWS)["bad_rows"]
        assert "one unit" in bad["problem"]
    assert load(tenant, ["1,ada,,2026-02-28T10:00:00Z,true,"])["stale"] == 1
    assert load(tenant, ["1,ada,,2026-03-02T10:00:00Z,true,"])["deleted"] == 1
    assert load(tenant, [deletion])["stale"] == 1  # nothing is left to delete


def test_an_older_row_in_a_finer_unit_replaces_nothing(load, client):
    load(tenant := uuid.uuid4().hex, ["1,ada,second,1772445600,,"])
    [bad] = load(tenant, ["1,ada,first,2026-03-01T10:00:00Z,,"], code=Exit.BAD_ROWS)["bad_rows"]
    assert "one unit" in bad["problem"] and client.get_record(tenant, "1").chunks[0].text == "second"
    assert load(tenant, ["1,ada,first,2026-03-01T10:00:00Z,,", "1,ada,third,2026-03-03T10:00:00Z,,"])["stale"] == 1


@pytest.mark.parametrize(("first", "others"), [(0, []), (24_000_000, [90_000_000, 300_000_000])])
def test_neither_a_backfill_at_zero_nor_a_growing_counter_is_in_another_unit(load, first, others):
    rows = [f"1,ada,first,{first},,", "1,ada,second,900000000,,", *(f"{at},ada,x,{at},," for at in others)]
    assert load(tenant := uuid.uuid4().hex, rows)["stored"] == len(rows)
    assert load(tenant, rows)["stale"] == 1


def test_a_deletion_with_no_revision_is_not_called_older_than_a_redaction(load):
    load(tenant := uuid.uuid4().hex, ["1,ada,clean,2,,true"])
    assert "revision is missing" in load(tenant, ["1,ada,,,true,"], code=Exit.BAD_ROWS)["bad_rows"][0]["problem"]


def test_a_stale_row_brings_back_no_person_whom_a_redaction_dropped(load, client):
    client.put_records(tenant := uuid.uuid4().hex, [Record("1", ["ada"], [Chunk("late")], revision=2, redact=True)])
    load(tenant, ["1,ada|ben,late,1,,", "1,ada,it has come,3,,"])
    assert client.get_record(tenant, "1").subjects == ["ada"]


def test_a_row_is_not_blamed_for_an_erased_person_in_another(load, client):
    load(tenant := uuid.uuid4().hex, ["0,ben,his,1,,", "1,ada,first,1,,", "2,ada,first,1,,"])
    client.erase(tenant, "ben")
    rows = ["1,ada|ben,reply,2,,", "2,ada|ben,reply,2,,", "1,ada,latest,3,,", "2,ada,,3,true,"]
    assert load(tenant, rows, code=Exit.FAILED)["has_erased_subject"] == [2, 3]
    assert [(record.id, record.revision) for record in client.scan(tenant)] == [("1", 3)]


def test_a_redaction_is_made_wherever_it_stands_in_the_file(load, client, monkeypatch):
    monkeypatch.setattr("efface.api.limits.BATCH", 4)
    orders = list(itertools.permutations(["ben,card 4111,1,,", "ada,card,2,,true", "ada|cy,card and thanks,3,,"]))
    load(tenant := uuid.uuid4().hex, [f"{n},ben,card 4111,1,," for n in range(len(orders))])
    rows = [f"{n},{order[turn]}" for turn in range(3) for n, order in enumerate(orders)]
    for _ in range(2):
        assert len(load(tenant, rows)["redactions"]) == len(orders)
        assert [(each.subjects, each.revision) for each in client.scan(tenant)] == [(["ada", "cy"], 3)] * len(orders)


def test_a_bad_redaction_can_still_be_made_once_its_row_is_corrected(load, client):
    load(tenant := uuid.uuid4().hex, ["1,ada|ben,card 4111,1,,"])
    load(tenant, ["1,ada,thanks,3,,", "1,#N/A,card,2,,true"], code=Exit.BAD_ROWS)
    assert len(load(tenant, ["1,ada,thanks,3,,", "1,ada,card,2,,true"])["redactions"]) == 1
    assert client.get_record(tenant, "1").subjects == ["ada"]


def test_no_row_of_a_strangers_history_reaches_the_stored_ticket(load, client):
    load(tenant := uuid.uuid4().hex, ["1,ada,hers,2,,true"])
    stored = client.get_record(tenant, "1")
    for options in ["--dry-run"], []:
        said = load(tenant, ["1,ben,his,1,,", "1,cy,hers too,3,,", "1,,,4,true,"], *options, code=Exit.BAD_ROWS)
        assert ["--reassign" in row["problem"] for row in said["bad_rows"]] == [True] * 3
    assert client.get_record(tenant, "1") == stored


def test_a_pipe_is_put_in_order_as_a_file_is(efface, client):
    os.mkfifo("in.csv")
    text = "id,subjects,text,revision,redact\n1,ada,thanks,3,\n1,ada,card,2,true\n"
    threading.Thread(target=Path("in.csv").write_text, args=(text, "utf-8-sig"), daemon=True).start()
    assert "Stored 2 records. Redacted 1" in efface("import", uuid.uuid4().hex, "in.csv")


def test_a_dry_run_ends_as_the_import_does(load, efface, client):
    load(tenant := uuid.uuid4().hex, ["1,ada,card 4111,5,,", "2,ada,card 4111,5,,"])
    rows, before = ["1,ada,card,4,,true", "2,ada,card,6,,true", "2,ada,old,3,,"], list(client.scan(tenant))
    said = load(tenant, rows, "--dry-run", code=Exit.BAD_ROWS)
    assert "1 row would redact" in efface("import", tenant, "in.csv", "--dry-run", code=Exit.BAD_ROWS)
    assert list(client.scan(tenant)) == before and not list(client.erasures(tenant=tenant))
    done = load(tenant, rows, code=Exit.BAD_ROWS)
    assert (said["bad_rows"], said["stale"], said["redactions"]) == (done["bad_rows"], 1, [{"line": 3}])


@pytest.fixture
def load_records(efface):
    """Imports one id's events, with revisions from 1, after a dry run that must find the same bad rows."""

    def run(tenant, events, code=0):
        rows = ({"id": "1", "revision": n} | event for n, event in enumerate(events, 1))
        Path("in.jsonl").write_text("\n".join(map(json.dumps, rows)))
        command = "import", tenant, "in.jsonl", "--format=records", "--json"
        said, done = efface(*command, "--dry-run", code=code), efface(*command, code=code)
        assert said["bad_rows"] == done["bad_rows"]
        return done

    return run


def ticket(text, person="ada", **more):
    return {"subjects": [person], "chunks": [{"text": text}], **more}


@pytest.mark.parametrize("person", ["#N/A", "erased"])
@pytest.mark.parametrize("later", [ticket("thanks"), {"deleted": True}, {"deleted": True, "revision": 2}])
def test_no_later_row_overtakes_a_bad_redaction(load_records, client, person, later):
    client.erase(tenant := uuid.uuid4().hex, "erased", allow_unknown_tenant=True)
    code = Exit.FAILED if person == "erased" else Exit.BAD_ROWS
    load_records(tenant, [ticket("card 4111"), ticket("card", person, redact=True), later], code)
    assert len(load_records(tenant, [ticket("card 4111"), ticket("card", redact=True), later])["redactions"]) == 1


def test_a_dry_run_follows_a_history_that_is_longer_than_a_request(load_records, monkeypatch):
    monkeypatch.setattr("efface.api.limits.BATCH", 4)
    patches = [{"patch": True, "meta": {"n": n}} for n in range(9)]
    assert load_records(uuid.uuid4().hex, [ticket("x"), *patches])["stored"] == 10


def test_a_patch_between_a_deletion_and_an_upsert_is_taken_by_the_first_import(load_records, client):
    upsert, patch = ticket("four", patch=True, upsert=True), {"patch": True, "meta": {"set_at": 3}}
    load_records(tenant := uuid.uuid4().hex, [ticket("one"), {"deleted": True}, patch, upsert])
    assert client.get_record(tenant, "1").meta == {"set_at": 3}


def test_a_mistyped_field_is_noticed_before_any_record_is_stored_even_in_a_pipe(efface, client):
    def run(field, code):
        os.mkfifo(pipe := Path(f"{field}.jsonl"))
        threading.Thread(target=pipe.write_text, args=(lines,), daemon=True).start()
        return efface("import", tenant, str(pipe), "--subject-column=from", f"--subject-column={field}", code=code)

    lines = '{"id": "1", "from": "ada", "text": "x"}\n{"id": "2", "from": "ben", "cc": "cy", "text": "x"}\n'
    tenant = uuid.uuid4().hex
    assert "'ccs', so nothing was imported" in run("ccs", Exit.BAD_INPUT)
    assert client.get_tenant(tenant) is None
    run("cc", 0)
    assert sorted(record.subjects for record in client.scan(tenant)) == [["ada"], ["ben", "cy"]]


def test_a_dry_run_refuses_another_language_as_the_import_does(load, efface):
    load(tenant := uuid.uuid4().hex, ["1,ada,x,1,,"])
    for mode in ["--dry-run"], []:
        assert "language is none" in efface("import", tenant, "in.csv", "--language=german", *mode, code=Exit.FAILED)
