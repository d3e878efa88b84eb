"""Rows become records, or name what is wrong with them."""

import dataclasses
import io
import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.client import Chunk, Record
from efface.importing.erasure_list import read_list
from efface.importing.sheet import BadFile
from efface.importing.tickets import Layout, read_csv, read_json_lines, read_records, split_text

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
        ('{"id": "1", "subjects": ["p1"], "subjects": ["p2"], "text": "x"}', "the key 'subjects' twice"),
        ('{"id": "1", "subjects": "p1@example.com, p2@example.com", "text": "x"}', "several people"),
        ('{"id": "1", "subjects": ["p1@example.com p2@example.com"], "text": "x"}', "several people"),
        ('{"id": "1", "subjects": ["p1;p2"], "text": "x"}', "several people"),
        ('{"id": "1", "subjects": [{"id": "p1"}], "text": "x"}', "such as subjects.id"),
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


def test_a_mistyped_field_is_noticed_before_any_record_is_given_even_in_a_pipe():
    class Pipe(io.StringIO):
        def seekable(self):
            return False

    lines = '{"id": "1", "from": "ada", "text": "x"}\n{"id": "2", "from": "ben", "cc": "cy", "text": "x"}\n'
    with pytest.raises(BadFile, match="'ccs', so nothing was imported"):
        next(read_json_lines(Pipe(lines), dataclasses.replace(LAYOUT, subjects=("from", "ccs"))))
    rows = read_json_lines(Pipe(lines), dataclasses.replace(LAYOUT, subjects=("from", "cc")))
    assert [record.subjects for _, record in rows] == [["ada"], ["ben", "cy"]]


@pytest.mark.parametrize(
    ("followers", "expected"),
    [
        ([{"id": "p2"}, {"id": 3}], ["p1", "p2", "3"]),
        ({"id": "p2"}, ["p1", "p2"]),
        ([], ["p1"]),
        (None, ["p1"]),
        ([{"id": "p2"}, {"name": "Cy"}], "someone in 'followers' has no 'id'"),
        ([{"id": None}], "someone in 'followers' has no 'id'"),
        (["p2"], "someone in 'followers' has no 'id'"),
    ],
)
def test_people_in_a_list_of_objects_are_all_read_or_the_row_is_bad(followers, expected):
    rows = [{"id": "1", "author": {"id": "p1"}, "followers": some, "text": "x"} for some in (followers, [{"id": "p9"}])]
    (_, found), _ = read(read_json_lines, "\n".join(map(json.dumps, rows)), subjects=("author.id", "followers.id"))
    assert getattr(found, "subjects", found) == expected


def test_a_mail_header_is_parted_outside_its_display_names():
    rows = [{"id": "1", "subjects": to, "text": "x"} for to in ('"Lee, Ann" <a@x.org>, b@x.org', "Lee, Ann <a@x.org>")]
    found = read(read_json_lines, "\n".join(map(json.dumps, rows)), subject_separator=",")
    assert [record.subjects for _, record in found] == [['"Lee, Ann" <a@x.org>', "b@x.org"], ["Lee, Ann <a@x.org>"]]


def test_every_column_under_a_repeated_heading_is_read():
    text = "key,Reporter,Watchers,Watchers,Comment,Comment\nT-1,p1,p2,p3,Try a cable.,That worked.\nT-2,p4,,,,\n"
    (_, first), (_, second) = read(read_csv, text, id="key", subjects=("Reporter", "Watchers"), text=("Comment",))
    assert (first, second) == (
        Record("T-1", ["p1", "p2", "p3"], [Chunk("Try a cable.\n\nThat worked.")]),
        Record("T-2", ["p4"], []),
    )


DAMAGED = ["8052.0", "9.876543210987654e+16", "1E+11", "NULL", "None", "undefined", "nan", "<NA>", "N/A", "\\N", "-"]
DAMAGED += ["8.052", "1.234.567", "8'052", "#N/A", "'8052", "3-Mar", "[object Object]", "ren\ufffde@example.com"]
DAMAGED += ["ren\u00c3\u00a9e@example.com", "mailto:ada@example.com", "'ada@example.com'", "8\u00a0052"]


@pytest.mark.parametrize("name", DAMAGED)
def test_a_damaged_id_is_bad_in_every_format_and_in_an_erasure_list(name):
    for record_id, subject in (name, "ada"), ("1", name):
        line = {"id": record_id, "subjects": [subject]}
        for reader, text in [
            (read_csv, f"id,subjects,text\n{record_id},{subject},x\n"),
            (read_json_lines, json.dumps(line | {"text": "x"})),
            (read_records, json.dumps(line | {"chunks": []})),
        ]:
            ((_, problem),) = read(reader, text)
            assert repr(name) in problem
            ((_, record),) = read(reader, text, literal_ids=True, subject_separator="")
            assert (record.id, record.subjects) == (record_id, [subject])
    with pytest.raises(BadFile, match="line 2"):
        read_list(io.StringIO(f"subject\n{name}\n"), "subject", "acme")


@pytest.mark.parametrize(
    "name", ["007", "1e5", "3e41", "1.10", "192.168.100.200", "v2.0", "nancy", "null@example.com", "T-12", "o'neil"]
)
def test_an_id_that_only_looks_odd_is_kept(name):
    ((_, record),) = read(read_csv, f"id,subjects,text\n{name},{name},x\n")
    assert (record.id, record.subjects) == (name, [name])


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
