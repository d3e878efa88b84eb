"""Rows become records, or name what is wrong with them."""

import csv
import dataclasses
import io
import itertools
import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.client import Chunk, Record
from efface.importing.erasure_list import read_list
from efface.importing.rounding import unrounded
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


@pytest.mark.parametrize("row", ["Total,2,", "Grand Total,35,2", "T-2 Total,18,", "SUM:,35,"])
def test_a_row_of_totals_is_no_ticket(row):
    text = f"id,subjects,text\nT-1,17,help\ntotal,18,a ticket with an odd id\n{row}\n"
    (_, first), (_, odd), (line, problem) = read(read_csv, text)
    assert (first.id, odd.id, line) == ("T-1", "total", 4) and "row of totals" in problem
    assert all(isinstance(record, Record) for _, record in read(read_csv, text, literal_ids=True))


@pytest.mark.parametrize("person", ["2", "17.5"])
@pytest.mark.parametrize(
    "label",
    [
        *(f"{group} {name}" for group in ("T-1", "Grand") for name in ("Sum", "Count", "Average", "Max", "StDev")),
        *("Average", "Min:", "Total (2)", "Grand Totals (2 records)", "Total: 2", "Sub-total"),
    ],
)
def test_a_footer_with_another_label_is_no_ticket(label, person):
    text = f"id,subjects,text\nT-1,17,help\n{label},{person},\n"
    _, (line, problem) = read(read_csv, text)
    assert line == 3 and "row of totals" in problem and "--literal-ids" in problem
    assert read(read_csv, text, literal_ids=True)[1][1].id == label


@pytest.mark.parametrize(
    "row", ["product:17,17,", "MAX-12,17,", "SUM2,17,", "Lee Min,lee@example.com,", "Average,17,too slow", "admin,17,"]
)
def test_a_ticket_that_only_resembles_a_footer_is_taken(row):
    [(_, record)] = read(read_csv, f"id,subjects,text\n{row}\n")
    assert record.id == row.partition(",")[0]


def test_a_second_table_is_seen_by_its_one_heading_in_common():
    text = "id,subjects,text\nT-1,ada,id\n"
    assert [record.id for _, record in read(read_csv, text)] == ["T-1"]
    assert len(read(read_csv, "id,subjects,text,country\nxyz,ben,hi,ID\n", literal_ids=True)) == 1
    for above in "", "abc,ada,hi\n":
        with pytest.raises(BadFile, match=r"second header.*--literal-ids"):
            read(read_csv, f"id,subjects,text\n{above}requester,ID,body\nben,T-2,help\n")
    with pytest.raises(BadFile, match="line 3: it looks like a second header"):
        read(read_csv, f"{text}requester,ID,body\nben,T-2,help\n")


def test_a_tickets_subject_line_is_never_taken_for_a_person():
    with pytest.raises(BadFile, match=r"no heading 'subjects'.*--subject-column"):
        read(read_csv, "id,Subject,text\n1,Printer on fire,help\n")


@pytest.mark.parametrize(
    ("row", "message"),
    [
        (",ada,x", "one id"),
        ("1,,x", "at least one person"),
        ("1,ada;ben,x", "may name several people"),
        *((f"1,ada{mark}ben,x", "may name several people") for mark in "\uff0c\uff1b\u3001\u060c"),
        ("1,a@x.jp\u3001,x", "may name several people"),
        *((f"1,u17{mark}Ann <a@x.jp>,x", "may name several people") for mark in "\uff0c\u3001\u060c\uff5c"),
        ("1,ben\u061b Ann <a@x.jp>,x", "may name several people"),
        ("1,1.2E+11,x", "spreadsheet"),
        ("1,ada,hello, world", "4 cells for 3 headings"),
        ("1,ada", "2 of the 3 cells"),
        ("1,Lee, Ann,", "4 cells for 3 headings"),
        ("1,cust-881|Ann Lee <a@x.org>,x", "may name several people"),
        ('1,"cust-881,Ann Lee <a@x.org>",x', "may name several people"),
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


@pytest.mark.parametrize(
    ("entry", "is_bad"),
    [
        ({"email": "ada@x.org"}, True),
        ({"user": None, "email": "ada@x.org"}, True),
        ("ada", True),
        ({"user": []}, False),
    ],
)
def test_an_entry_that_lacks_a_middle_part_of_the_path_makes_a_bad_row(entry, is_bad):
    line = {"id": "1", "cc": [{"user": {"email": "ben@x.org"}}, entry], "text": "x"}
    ((_, found),) = read(read_json_lines, json.dumps(line), subjects=("cc.user.email",))
    assert found == "someone in 'cc' has no 'user.email'" if is_bad else found.subjects == ["ben@x.org"]


@pytest.mark.parametrize("before", range(20, 41))
def test_an_address_is_not_cut_in_two(before):
    assert any("ada@example.com" in chunk for chunk in split_text("\u8bf7" * before + "ada@example.com\u8c22", 40))


@pytest.mark.parametrize(
    ("cell", "separator", "expected"),
    [
        ('"Lee, Ann" <a@x.org>, b@x.org', ",", ['"Lee, Ann" <a@x.org>', "b@x.org"]),
        ("a@x.org (Lee, Ann), b@x.org", ",", ["a@x.org (Lee, Ann)", "b@x.org"]),
        ("Lee, Ann <a@x.org>", None, ["Lee, Ann <a@x.org>"]),
        ("Lee, Ann <a@x.org>; Doe, Jo <j@x.org>", ";", ["Lee, Ann <a@x.org>", "Doe, Jo <j@x.org>"]),
        ("Ann | Sales <a@x.org>", "", ["Ann | Sales <a@x.org>"]),
        ("cust-881,Ann Lee <a@x.org>", ",", ["cust-881", "Ann Lee <a@x.org>"]),
        ("bob|Ann Lee <a@x.org>", "|", ["bob", "Ann Lee <a@x.org>"]),
        ("cust-881 <a@x.org>", " ", ["cust-881", "<a@x.org>"]),
        ("bob, Ann Lee <a@x.org>", ",", None),
        ("Lee, Ann <a@x.org>, b@x.org", ",", None),
        ("Ann Lee <a@x.org>", " ", None),
    ],
)
def test_people_are_parted_outside_display_names_or_the_row_is_bad(cell, separator, expected):
    line = json.dumps({"id": "1", "subjects": cell, "text": "x"})
    ((_, found),) = read(read_json_lines, line, subject_separator=separator)
    assert found.subjects == expected if expected else "put quotes around the name" in found


@pytest.mark.parametrize(
    "text",
    [
        "Hello,\nwell, yes, thanks",
        "1,200 dollars\n\nRegards,\nAda",
        "a\n\n,,\nb",
        "Hi,\nPlease refund\nThanks,",
        "I paid $1,200 and not $900.\nPlease refund",
    ],
)
@pytest.mark.parametrize("columns", [*itertools.permutations(["id", "subjects", "text"])])
def test_prose_of_several_lines_is_not_taken_for_rows(text, columns):
    file = io.StringIO()
    csv.writer(file).writerows([columns, [{"id": "1", "subjects": "ada", "text": text}[name] for name in columns]])
    assert read(read_csv, file.getvalue()) == [(2, Record("1", ["ada"], [Chunk(text)]))]


def test_a_row_with_two_values_that_are_also_headings_is_no_header():
    ((_, record),) = read(read_csv, "id,subjects,text,email,channel,country\nT1,ada,hi,a@x.org,email,ID\n")
    assert record.id == "T1"


def test_a_shifted_row_is_bad_also_after_a_spreadsheet_has_padded_the_others():
    (_, record), (_, problem) = read(read_csv, "id,text,subjects,\n1,hello,ada,\n2,Passport, please,ben\n")
    assert record.subjects == ["ada"] and "right of the last heading" in problem


@pytest.mark.parametrize(
    "header", ["id,agent,subjects,text", "agent,text,subjects,id", "Ticket,agent,subjects,text", "id;agent;subjects"]
)
def test_no_row_below_a_second_header_is_read_by_the_first(header):
    rows = read_csv(io.StringIO(f"id,subjects,agent,text\n1,ada,eve,x\n{header}\n2,eve,ben,x\n"), LAYOUT)
    assert next(rows)[1].id == "1"
    with pytest.raises(BadFile, match="line 3: it looks like a second header"):
        next(rows)


@pytest.mark.parametrize(
    ("row", "is_ticket"),
    [
        ("1000,ada,,hello", True),
        ("1000,ada,,", True),
        ("1000,,,hello", True),
        ("abc,ada,,hello, you", True),
        ("Tickets of January,,,", False),
        ("Exported by:,Ada,,", False),
    ],
)
def test_a_ticket_above_the_header_is_reported_and_a_title_is_not(row, is_ticket):
    *bad, _ = read(read_csv, f"{row}\nid,subjects,cc,text\n1,ben,,x\n", subjects=("subjects", "cc"))
    assert bad == [(1, "it looks like a ticket, but is above the header on line 2")] * is_ticket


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
DAMAGED += ["'+15550142", "'-7", "'@ada", "'=ada"]
DAMAGED += ["#REF!", "#NV", "#BEZUG!", "#\u00a1VALOR!", "#\u041d/\u0414", "#Deleted", "Err:502", "4.4E+15", "4.4E15"]
DAMAGED += ["System.Object[]", "System.Collections.Generic.List`1[System.String]", "Array", "[object Promise]"]
DAMAGED += ["[Ljava.lang.String;@1b6d3586", "com.acme.User@1b6d3586", "ARRAY(0x55d0c8)", "[Record]", "<nil>", "NaT"]
DAMAGED += ["NA", "(blank)", "[deleted]", "<no value>", "character(0)", "Infinity", "-1", "2147483647", "{{user.id}}"]
DAMAGED += ["00000000-0000-0000-0000-000000000000", "ada.lovelace@exam...", "a***@example.com"]
DAMAGED += ["{4417", "4423}", "{4417}", "{}", "4423]", "(4417)", "'4417'", "\u201cada\u201d", "{ada@example.com"]
DAMAGED += ["b'ada'", "np.int64(17)", "ObjectId(5f43a1)", "Some(ada)", "@{id=17}", "CORP\\\\ada", "ada@example.com\\r"]
DAMAGED += ["System.__ComObject", "[Circular]", "4294967295", "0000-00-00", "j?rg@example.com"]
DAMAGED += ["17\\n23", "ren\\u00e9e", "4417_x000D_"]
DAMAGED += [
    name.encode().decode("cp1252") for name in ("gro\u00df", "\u00d6mer", "micha\u0142", "\u0418\u0432", "\u738b")
]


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
    "name",
    [
        *("007", "1e5", "3e41", "1.10", "192.168.100.200", "v2.0", "nancy", "null@example.com", "T-12", "o'neil"),
        *("(202) 555-0142", "Ann (Sales)", "dependabot[bot]", "#1042", "CORP\\nancy", "James'", "0", "Na"),
        *("{6F9619FF-8B86-D011-B42D-00C04FC964FF}", "<ada@example.com>", "empty", "array", "a.B@cafe.de", "ada@beef"),
        *("+15550142", "'t-hooft", "JOS\u00c9\u2019S", "\u00c5sa", "Ni\u00f1o", "m\u00e1\u0161"),
    ],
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


@pytest.mark.parametrize("cell", ["8,052", "1,234,567", "8052,00", "1,23E+11"])
def test_a_number_with_a_comma_is_not_parted_into_people(cell):
    text = f'id,subjects,text\nT1,"{cell}",x\n'
    [(_, problem)] = read(read_csv, text, subject_separator=",")
    assert "format the column as text" in problem
    [(_, record)] = read(read_csv, text, subject_separator=",", literal_ids=True)
    assert record.subjects == cell.split(",")


@pytest.mark.parametrize("space", [" ", ","])
@pytest.mark.parametrize("end", ["\n", "\r\n"])
def test_raw_mail_is_not_cut_at_a_soft_break_in_an_address(space, end):
    address = f"ada.lovela={end}ce@example.com"
    chunks = split_text(f"late{space}" * 16 + address + f"{space}and so on" * 5, 100)
    assert any(address in chunk for chunk in chunks)


def test_a_column_of_people_that_a_spreadsheet_has_rounded_stops_the_import():
    def rows(*people):
        text = "id,subjects,text\n" + "".join(f"t{at},{person},hello\n" for at, person in enumerate(people))
        return list(unrounded(read(read_csv, text)))

    with pytest.raises(BadFile, match=r"line 4: every long id so far ends in zeros"):
        rows("ada", 123456789012345000, 223456789012345000)
    assert len(rows(123456789012345001, 123456789012345000, 223456789012345000, 323456789012345000)) == 4
    assert len(rows(*[123456789012345000] * 9)) == 9


def people_in(cell, **layout):
    csv.writer(file := io.StringIO()).writerows([("id", "subjects", "cc", "text"), ("1", cell, "cy", "x")])
    [(_, found)] = read(read_csv, file.getvalue(), subjects=("subjects", "cc"), **layout)
    return found if isinstance(found, str) else found.subjects[:-1]


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        *((cell, ["4417", "4423"]) for cell in ("{4417,4423}", "[4417, 4423]", '["4417","4423"]', "['4417', '4423']")),
        ("{4417}", ["4417"]),
        ("{8,520}", ["8", "520"]),
        ('{"Lee, Ann <a@x.org>",b@x.org}', ["Lee, Ann <a@x.org>", "b@x.org"]),
        (r'["CORP\\ada", "ren\u00e9e"]', ["CORP\\ada", "ren\u00e9e"]),
        *((cell, []) for cell in ("{}", "[]", "NULL", "\\N")),
    ],
)
def test_the_marks_of_an_exported_list_come_off(cell, expected):
    assert people_in(cell, subject_separator=",") == expected


@pytest.mark.parametrize("separator", [None, "", ",", ";", " "])
@pytest.mark.parametrize(
    "cell",
    [
        *("(4417, 4423)", "('4417',)", 'c("a", "b")', "[4417 4423]", "['a' 'b']", "{4417;4423}", "{{1,2},{3,4}}"),
        *('{"id": 17}', "{id=17, name=Ada}", "[{'id': 17}]", '"4417","4423"', "'4417,4423'", '"ada@example.com"'),
        *('a:1:{i:0;s:4:"4417";}', "[object Object]", "[List]", "[u'ada']", "{4417,NULL}", "17;#Ada", "{4417,44"),
    ],
)
def test_marks_that_cannot_be_taken_off_for_sure_make_a_bad_row(cell, separator):
    assert isinstance(people_in(cell, subject_separator=separator), str)


@pytest.mark.parametrize("address", [{"email": ""}, {"email": None}, {}])
def test_a_person_needs_only_one_of_the_fields_that_name_people(address):
    paths = ("author.id", "author.email", "cc.id", "cc.email")
    full = {"id": "u1", "email": "a@x.org"}
    lines = [
        {"id": "1", "author": {"id": "u2"} | address, "cc": [full, {"id": "u3"} | address], "text": "x"},
        {"id": "2", "author": full, "cc": [{"name": "Cy"} | address], "text": "x"},
    ]
    (_, record), (_, problem) = read(read_json_lines, "\n".join(map(json.dumps, lines)), subjects=paths)
    assert (record.subjects, problem) == (["u2", "u1", "u3", "a@x.org"], "someone in 'cc' has no 'id'")


def test_a_databases_text_export_is_read_with_its_escapes():
    lines = [
        "id\tsubjects\tcc\ttext",
        '1\tCORP\\\\ada\t\\N\t"Hello\\nRefund\\tC:\\\\new',
        "2\tben\tcy\tone\\",
        "two\\\tthree",
    ]
    text = "\n".join([*lines, "3\tdi\t\\N\t\\N", "\\.", ""])
    layout = dataclasses.replace(LAYOUT, subjects=("subjects", "cc"))
    assert list(read_csv(io.StringIO(text, newline=""), layout, escaped=True)) == [
        (2, Record("1", ["CORP\\ada"], [Chunk('"Hello\nRefund\tC:\\new')])),
        (3, Record("2", ["ben", "cy"], [Chunk("one\ntwo\tthree")])),
        (5, Record("3", ["di"], [])),
    ]
    with pytest.raises(BadFile, match="--format copy"):
        read(read_csv, text)
