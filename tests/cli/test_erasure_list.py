"""A list gives the same people however a spreadsheet saved it, or stops with the line and the cause."""

import io

import pytest

from efface.importing.erasure_list import read_list
from efface.importing.sheet import BadFile

KNOWN = {"ada", "ben", "Doe, Jo", " padded", "padded"}


def read(text, column="subject"):
    listed = read_list(io.StringIO(text, newline=""), column, "acme")
    listed.settle(lambda names: [name in KNOWN for name in names])
    return [entry.id for entry in listed.entries]


@pytest.mark.parametrize(
    "text",
    [
        "subject\nada\nben",
        "case,subject\r\n1,ada\r\n2,ben\r\n",
        "case,subject\r1,ada\r2,ben\r",
        "case;subject;note\n1;ada;a, b\n2;ben;\n",
        "case\tsubject\n1\tada\n2\tben\n",
        "subject,role\nada,subject\nben,Subject\n",
        "case|subject\n1|ada\n2|ben\n",
        "sep=;\ncase;subject\n1;ada\n2;ben\n",
        "Erasure requests, January;;\n;;\ncase;subject;\n1;ada;\n;;\n\n2;ben;\n;;\n",
        '"case"," Subject "\n"1"," ada"\n"2","ben\u00a0"\n',
        'case, subject\n1, "ada"\n2, ben\n',
        '"date of\nrequest",subject\n1,ada\n2,ben\n',
        'subject,note\nada,"two\nlines"\nben\n',
        "subject,tenant\nada,acme\nben,acme\nada,acme\n",
        "subject,case\nada,1\n\ufeffsubject,case\nben,2\n",
        ",subject\n,ada\n,ben,,\n",
        'subject,note\nada,"Hello,\nplease delete my data.\nThanks,\nAda"\nben,\n',
        'case,subject,day\n"C-17\nsecond line",ada,1\nC-18,ben,2\n',
    ],
)
def test_the_same_people_in_any_dress(text):
    assert read(text) == ["ada", "ben"]


def test_ids_are_text():
    assert read('subject\n007\n1e5\n"Doe, Jo"\nJo <jo@x.org>\n') == ["007", "1e5", "Doe, Jo", "Jo <jo@x.org>"]


def test_a_file_with_no_header_keeps_its_first_line():
    assert read("ada\n\nben\n", column=None) == ["ada", "ben"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "it is empty"),
        ("subject\n", "lists no ids"),
        ("ada\nben\n", "no row has the heading 'subject'.*--no-header"),
        ("name;email\nAda;ada\n", "line 1 has 'name', 'email'.*--column"),
        ("subject,Subject\nada,ben\n", "heading 'subject' 2 times"),
        ("case,subject\n1,ada\n2,\n", "line 3: its id is empty"),
        ("name,subject\nDoe, Jo,ada\n", "line 2: it has 3 cells for 2 headings"),
        ("case,subject,agent\nada,ben\n", "line 2: it has 2 of the 3 cells"),
        ("subject\nada,ben\n", "line 2: it has 2 cells"),
        ("refund,subject,note\n1,200,ada,\n", "line 2: it has 4 cells for 3 headings"),
        ("refund,subject,\n1,200,ada\n", "line 2: it has a cell to the right of the last heading"),
        ('why,subject\nphone,ada\n",new1\n",new2\n', "line 3: a quoted cell runs on over a row .* line 4"),
        ('subject,note\nada,"oops\nben"\n', "line 2: a quoted cell runs on over a row for 'ben'"),
        ('subject,"note\nada,27"\nben,\n', "line 1: a quoted cell runs on over a row for 'ada'"),
        ("subject\ncust-881|Ann <a@x.org>\n", "line 2: .* may name several people"),
        ("subject\nada;ben\n", "line 2: 'ada;ben' matches nothing and does not look like one id"),
        ("subject\nada\nTotal: 1 row\n", "line 3: .* does not look like one id"),
        ("subject\nad\u200ba\n", "line 2: .* does not look like one id"),
        ("subject\n12.0\n", "line 2: '12.0' is a whole number that has gained"),
        ("subject\n1.23457E+11\n", "line 2: .* format the column as text"),
        ("subject\na@x.org b@x.org\n", "line 2: .* may name several people"),
        ("subject\n#N/A\n", "line 2: .* spreadsheet"),
        ("subject\n" + "x" * 513, "line 2: an id is longer"),
        ('subject,note\nada,"oops\nben,fine\n', "line 2 has a stray or unclosed quote"),
        ('subject,note\nada,"oops\nben,fine"\n', "line 2: a quoted cell runs on over a row for 'ben'"),
        ("ada\nsubject\nben\n", "line 1: 'ada' is a known id, but above the header"),
        ("subject\n padded\n", "line 2: an id with these spaces"),
        ("subject,tenant\nada,acme\nben,globex\n", "line 3: its tenant is 'globex'"),
        ("Matched on,Subject\n\nSubject,Requester\nada,ben\n", "line 3: it looks like a second header"),
        ("subject,case\nada,1\nrequester,subject\neve,ben\n", "line 3: it looks like a second header"),
        ("Matched on,Subject\nSubject,Parent1\nada,ben\n", "line 2: it looks like a second header"),
        ("subject,case\nada,1\nrequester,sub-ject\neve,ben\n", "line 3: it looks like a second header"),
        ("subject,case\nada,1\nsubject,agent\nben,2\n", "line 3: it looks like a second header"),
        ("subject,agent\nada,eve\nagent,subject\neve,ben\n", "line 3: it looks like a second header"),
    ],
)
def test_anything_ambiguous_stops(text, message):
    with pytest.raises(BadFile, match=message):
        read(text)


def test_a_person_whose_id_is_the_heading_is_not_skipped():
    with pytest.raises(BadFile, match="line 3: 'ben' is a known id, but reads like the header"):
        read("Ben\nada\nben\n", "Ben")
    assert read("subject\nada\nsubject\nben\n") == ["ada", "ben"]


def test_a_swallowed_person_is_seen_though_a_space_follows_the_comma():
    with pytest.raises(BadFile, match="runs on over a row for 'ben'"):
        read('subject,note\nada,"Urgent\nben, has 27"\n')
