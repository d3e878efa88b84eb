"""Rows with revisions and deletions."""

import dataclasses
import io
import random
import uuid
from pathlib import Path

import pytest

from efface.client import Chunk, Record
from efface.importing.events import in_any_order
from efface.importing.sheet import BadFile
from efface.importing.tickets import Layout, read_csv, read_json_lines

OPTIONAL = frozenset({"revision", "deleted", "subjects", "text"})
LAYOUT = Layout(
    "id", ("subjects",), ("text",), (), (), None, None, 1000, False, False, (), "revision", "deleted", OPTIONAL
)
HEADER = "id,subjects,text,revision,deleted\n"


def read(text, reader=read_csv, **layout):
    rows = reader(io.StringIO(text, newline=""), dataclasses.replace(LAYOUT, **layout))
    return [record for _, record in in_any_order(rows)]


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
    for _ in range(2):
        Path("in.csv").write_text(HEADER + "".join(rng.sample(rows, len(rows))))
        tally = efface("import", tenant, "in.csv", "--json")
        assert (tally["stored"] + tally["stale"], tally["deleted"]) == (1500, 100)
        found = {each.id: (each.revision, each.chunks[0].text, len(each.subjects)) for each in client.scan(tenant)}
        assert found == {f"T-{n}": (3, "text 3", 3) for n in range(500) if n % 5}
    client.erase(tenant, "p1-1")
    said = efface("import", tenant, "in.csv")
    assert "Deleted 100. Left out 3 that an erasure covers" in said and "998 as stale" in said


def test_a_column_that_an_option_names_deletes_nothing(efface, client):
    Path("in.csv").write_text(f"{HEADER}1,ada,x,A,true\n")
    efface("import", tenant := uuid.uuid4().hex, "in.csv", "--meta-column", "Deleted", "--revision-column", "")
    assert client.get_record(tenant, "1").meta == {"Deleted": True}
