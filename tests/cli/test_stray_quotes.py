"""A file that holds other rows if its quotes are text is refused whole, until an option says which is meant."""

import csv
import io
import itertools
import uuid
from pathlib import Path

import pytest

from efface.cli.exits import Exit
from efface.client import Chunk, Record
from efface.importing.sheet import BadFile
from efface.importing.tickets import Layout, read_csv

HEADER = "id,subjects,text\n"


def read(text, quotes=None):
    layout = Layout("id", ("subjects",), ("text",), (), (), None, None, 1000, quotes=quotes)
    return [record for _, record in read_csv(io.StringIO(text, newline=""), layout)]


@pytest.mark.parametrize(
    "text",
    [
        f'{HEADER}1001,4711,"urgent\nWEB-7,ada@example.org,my screen is 27"',
        f'{HEADER}1001,4711,"urgent\n,ada@example.org,my screen is 27"',
        f'{HEADER}abc,ada,"urgent\nxyz, ben, my screen is 27"',
        f'{HEADER}1,ada,"urgent\nand more\nT2, ben, my screen is 27"',
        f'{HEADER}1,ada,"Out of stock, it says\n3,cy,my passport\n4,di,it is 27"',
        f'{HEADER}1,ada,"Out of stock\r\n3,cy,well, it is 27"',
        f'{HEADER}1,",x\n3,",y',
        *(f'{HEADER}T1,ada,"Urgent\nT2,{rest} is 27"' for rest in ("ben, it", " ben, it", "ben,a screen,it")),
        *(f'{HEADER}999,ada,"Urgent\n{start}ben, it is 27"' for start in ("998, ", "120, ", "1002, ", "7,", "7, ")),
        'id\tsubjects\ttext\n1\tada\t"Out of stock\n2\tben\tmy passport\n3\tcy\tit is 27"',
        *(
            f'id\tsubjects\ttext\nT1\tann@x.org\t"Urgent\nT2\t{person}\tit is 15"'
            for person in ("Mary Jo Smith", "Mary (mary@x.org)", "8052")
        ),
        *(
            f'id,title,subjects,text\n9870,,{first},"Urgent\n10234,{title},{second},I paid 1,299 for a TV 55"'
            for title in ("", "404 error")
            for first, second in [("ada", "bob"), ("C-17", "C-52"), ("ada@x.org", "bob@x.org")]
        ),
    ],
)
def test_a_line_that_could_be_a_row_stops_the_file_whatever_its_ids_look_like(text):
    with pytest.raises(BadFile, match=r"line 2: a quoted cell runs on over a row .* on line [34].*--quotes"):
        read(text)
    assert len(read(text, "csv")) == 1
    assert len(read(text, "literal")) == text.count("\n")


@pytest.mark.parametrize(
    "line", ["12, Rue Victor Hugo, Paris", "I paid 1,200,000", "To: a@x.org, b@x.org, c@x.org", '{"a":1,"b":2,"c":3}']
)
def test_a_text_with_such_a_line_is_whole_once_that_is_said(line):
    cell = line.replace('"', '""')
    [record] = read(f'{HEADER}1,ada,"Hello\n{cell}\nThanks"', "csv")
    assert record.chunks[0].text == f"Hello\n{line}\nThanks"


@pytest.mark.parametrize(
    "text",
    [
        "Hi\nI paid 1,200,000",
        "Forwarded\nTo: a@x.org, b@x.org, c@x.org\nDate: today",
        'Error:\n{"code":500,"ok":false,"n":1}\nhelp',
        "I was charged\n$1,234,567\nplease refund",
        "I paid $1,200 and not $1,100.\nPlease refund",
        "Hello\n12, Rue Victor Hugo, Paris, France\nThanks",
        "Hello\n10023, 10024, 10031\nThanks",
        "Hello\n1,299.00 on May 3, 2024, twice\nThanks",
    ],
)
@pytest.mark.parametrize("who", ["ada", "Ada Lee", "8052"])
def test_prose_that_could_be_rows_is_read_whole_or_asked_about_in_any_order_of_columns(text, who):
    for columns in itertools.permutations(["id", "subjects", "text"]):
        file, cells = io.StringIO(newline=""), {"id": "1001", "subjects": who, "text": text}
        csv.writer(file).writerows([columns, map(cells.get, columns)])
        assert read(file.getvalue(), "csv") == (whole := [Record("1001", [who], [Chunk(text)])])
        try:
            assert read(file.getvalue()) == whole
        except BadFile as refusal:
            assert "--quotes csv" in str(refusal)


def test_nothing_is_stored_before_the_file_is_refused(efface, client):
    sound = "".join(f"{n},ben,hello\n" for n in range(1001))
    Path("in.csv").write_text(f'{HEADER}{sound}1001,4711,"urgent\nWEB-7,ada@example.org,it is 27"\n')
    tenant = uuid.uuid4().hex
    assert "--quotes literal" in efface("import", tenant, "in.csv", code=Exit.BAD_INPUT)
    assert client.get_tenant(tenant) is None
    efface("import", tenant, "in.csv", "--quotes", "literal")
    assert [client.get_record(tenant, name).chunks[0].text for name in ("1001", "WEB-7")] == ['"urgent', 'it is 27"']


def test_a_list_to_erase_takes_the_same_option(efface, client):
    client.put_records(tenant := uuid.uuid4().hex, [Record("1", ["ada"]), Record("2", ["C-7"])])
    Path("list.csv").write_text('subject,note\nada,"urgent\nC-7,has 27"\n')
    command = "erase", tenant, "--list", "list.csv", "--dry-run"
    assert "--quotes" in efface(*command, code=Exit.BAD_INPUT)
    assert [len(efface(*command, "--json", "--quotes", quotes)["targets"]) for quotes in ("csv", "literal")] == [1, 2]
