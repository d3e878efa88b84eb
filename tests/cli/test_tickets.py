"""Rows become records, or name what is wrong with them."""

import dataclasses
import io
import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.client import Chunk, Record
from efface.importing.sheet import BadFile
from efface.importing.tickets import Layout, read_csv, read_json_lines, split_text

LAYOUT = Layout("id", ("subjects",), ("text",), (), (), None, None, 1000)


def read(reader, text, /, **layout):
    return list(reader(io.StringIO(text, newline=""), dataclasses.replace(LAYOUT, **layout)))


def test_csv_columns_are_mapped():
    text = 'Export\n\nTicket ID;From;CC;Title;Body;Status\n007;ada;ben, cy;Hi;"two\nlines; one cell";open\n'
    rows = read(
        read_csv,
        text,
        id="ticket_id",
        subjects=("from", "cc"),
        subject_separator=",",
        text=("title", "body"),
        suggest=("title",),
        meta=("status",),
    )
    chunks = [Chunk("Hi\n\ntwo\nlines; one cell")]
    assert rows == [(4, Record("007", ["ada", "ben", "cy"], chunks, ["Hi"], {"status": "open"}))]


def test_json_fields_are_mapped():
    line = {"id": 7, "by": {"id": 12}, "cc": None, "comments": ["a", "b"], "v": [1, 2], "rank": 0}
    layout = {"subjects": ("by.id", "cc"), "text": ("comments",), "vector": "v", "meta": ("rank",)}
    rows = read(read_json_lines, f"\n{json.dumps(line)}\n", **layout)
    assert rows == [(2, Record("7", ["12"], [Chunk("a\n\nb", [1.0, 2.0])], meta={"rank": 0}))]


def test_a_tickets_subject_line_is_never_taken_for_a_person():
    with pytest.raises(BadFile, match=r"no heading 'subjects'.*--subject-column"):
        read(read_csv, "id,Subject,text\n1,Printer on fire,help\n")


@pytest.mark.parametrize(
    ("row", "message"),
    [
        (",ada,x", "one id"),
        ("1,,x", "at least one person"),
        ("1,ada;ben,x", "may name several people"),
        ("1,1.2E+11,x", "spreadsheet"),
        ("1,ada,hello, world", "4 cells for 3 headings"),
        ("1,ada", "2 of the 3 cells"),
        (f"1,{'é' * 300},x", "longer than 512 bytes"),
    ],
)
def test_a_bad_csv_row_is_reported_by_line_and_the_next_is_read(row, message):
    (bad_line, problem), (_, record) = read(read_csv, f"id,subjects,text\n{row}\n2,ben,fine\n")
    assert (bad_line, record.id) == (2, "2")
    assert message in problem


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("{", "not valid JSON"),
        ("7", "Expected `object`"),
        ('{"id": "1", "subjects": [1.0], "text": "x"}', "holds a float"),
        ('{"id": "1", "subjects": true, "text": "x"}', "holds a bool"),
        ('{"id": "1", "subjects": "ada", "body": "x"}', "no field 'text'"),
        ('{"id": "1", "subjects": "ada", "text": "\\ud800"}', "not valid JSON"),
        pytest.param('{"a":' * 100_000, "nested too deeply", id="deep"),
    ],
)
def test_a_bad_json_line_is_reported_by_line_and_the_next_is_read(line, message):
    (bad_line, problem), (_, record) = read(read_json_lines, line + '\n{"id": "2", "subjects": "ben", "text": ""}\n')
    assert (bad_line, record.id) == (1, "2")
    assert message in problem


def test_a_mistyped_second_subject_field_is_noticed():
    with pytest.raises(BadFile, match="no line has the field 'ccs'"):
        read(read_json_lines, '{"id": "1", "from": "ada", "cc": "ben", "text": "x"}', subjects=("from", "ccs"))


def test_a_json_array_is_refused_with_the_way_to_convert_it():
    with pytest.raises(BadFile, match="jq -c"):
        read(read_json_lines, '[\n  {"id": "1"}\n]')


def test_text_is_cut_at_a_sentence():
    assert split_text("One two three four. Five six seven eight.", 30) == [
        "One two three four.",
        "Five six seven eight.",
    ]


@given(st.text("ab .\n", max_size=300), st.integers(2, 50))
def test_cutting_loses_nothing_and_keeps_the_limit(text, most):
    chunks = split_text(text, most)
    assert "".join("".join(chunks).split()) == "".join(text.split())
    assert all(0 < len(chunk) <= most for chunk in chunks)
