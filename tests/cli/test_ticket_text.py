"""What an import makes of a row's text and of its `meta`."""

import base64
import csv
import io
import random

import pytest

from efface.importing.markup import LEFT_OUT
from efface.importing.tickets import Layout, read_csv

PICTURE = b"\x89PNG\r\n\x1a\n" + random.Random(1).randbytes(30_000)


def read(rows, separator=",", **options):
    csv.writer(file := io.StringIO(), delimiter=separator).writerows(
        [("id", "subjects", "text", "n"), *((f"T-{at}", "ada", *row) for at, row in enumerate(rows))]
    )
    layout = Layout("id", ("subjects",), ("text",), (), ("n",), None, None, **{"chunk_chars": 1000} | options)
    return [record for _, record in read_csv(io.StringIO(file.getvalue(), newline=""), layout)], layout.notes


def text_of(body, **options):
    [record], notes = read([(body, "")], **options)
    return "".join(chunk.text for chunk in record.chunks), list(notes.of_rows)


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        (
            "<p>Bitte um R&uuml;ck<b>erstattung</b></p>\n<p>d&#233;fectueux&nbsp;!</p>",
            "Bitte um Rückerstattung\n\ndéfectueux !",
        ),
        ("<div>one<br>two</div><ul><li>a</li><li>b</li></ul>", "one\ntwo\n\na\nb"),
        ("<html><head><style>p {color: red}</style></head><body>Hi<!-- x --><script>y</script></body></html>", "Hi"),
        ("<table><tr><td>a</td><td>b</td></tr></table>", "a b"),
        ('<p>See <a href="https://x.org/1">this</a></p>', "See this (https://x.org/1)"),
        ('<p><a href="mailto:a@x.org">a@x.org</a>, Ben <ben@x.org> &lt;b&gt;</p>', "a@x.org, Ben <ben@x.org> <b>"),
        ("<pre>if a:\n    b</pre>", "if a:\n    b"),
        ("<div>" * 3000 + "deep" + "</div>" * 3000, "deep"),
    ],
    ids=lambda value: value[:20],
)
def test_html_is_stored_as_its_text(body, expected):
    text, [note] = text_of(body)
    assert text == expected and "HTML" in note
    assert text_of(body, literal_text=True, chunk_chars=50_000) == (body, [])


@pytest.mark.parametrize(
    "body",
    [
        *("My <div> is not closed by </div>", "<ada@example.com> wrote: 1 < 2 >", "<p> gives me too much space"),
        "<order><id>17</id></order>",
        "My token is " + base64.b64encode(PICTURE[:900]).decode(),
        "Content-Transfer-Encoding: base64\n\n"
        + base64.encodebytes(b"Write to ada@example.com. " * 400).decode().strip(),
        PICTURE[:4000].hex(),
    ],
    ids=lambda value: value[:20],
)
def test_other_text_is_stored_as_it_is(body):
    assert text_of(body, chunk_chars=16_000) == (body, [])


@pytest.mark.parametrize(
    ("body", "encode", "expected"),
    [
        (
            'Blank. <img src="data:image/png;base64,{}"> Thanks',
            base64.b64encode,
            f'Blank. <img src="{LEFT_OUT}"> Thanks',
        ),
        ("![shot](data:image/png;base64,{}) Thanks", base64.b64encode, f"![shot]({LEFT_OUT}) Thanks"),
        ('<p>Blank. <img alt="shot" src="data:image/png;base64,{}"></p>', base64.encodebytes, "Blank. shot"),
        ("Content-Type: image/png\n\n{}\n--end", base64.encodebytes, f"Content-Type: image/png\n\n{LEFT_OUT}\n\n--end"),
    ],
)
def test_a_pasted_file_is_left_out(body, encode, expected):
    text, notes = text_of(body.format(encode(PICTURE).decode()))
    assert text == expected and any("left out" in note for note in notes)


def test_a_text_past_a_limit_is_refused_with_the_cause():
    assert "too long" in read([("word " * 900_000, "")])[0][0]
    assert "--chunk-chars" in read([("word " * 20_000, "")], chunk_chars=20)[0][0]
    assert "--literal-text" in read([("<div>" * 30_000, "")])[0][0]


@pytest.mark.parametrize(
    ("cells", "separator", "expected"),
    [
        (["5", "-40", "19.90", "1e-05", "n/a"], ",", [5, -40, 19.9, 1e-05, "n/a"]),
        (["1.125", "7"], ",", [1.125, 7]),
        (["1,299.00", "1,300"], ",", [1299, 1300]),
        (["19,90", "1.299", "12\u00a0000"], ";", [19.9, 1299, 12000]),
        (["TRUE", "false"], ",", [True, False]),
        (["{billing,vip}", '["7", 7]', "{}"], ",", [["billing", "vip"], ["7", 7], []]),
    ],
)
def test_a_column_gets_its_type(cells, separator, expected):
    records, notes = read([("x", cell) for cell in cells], separator)
    assert [record.meta["n"] for record in records] == expected
    assert "--text-meta-column" in notes.of_columns[0]
    records, notes = read([("x", cell) for cell in cells], separator, text_meta=("n",))
    assert ([record.meta["n"] for record in records], notes.of_columns) == (cells, [])


@pytest.mark.parametrize(
    ("cells", "separator"),
    [
        *((["12345", odd], ",") for odd in ("01234", "+4930123", "1.2.3", "1234567890123456789", "1,299")),
        (["7", "1.299"], ";"),
        (["$40", "$5"], ","),
    ],
)
def test_a_column_that_may_not_be_numbers_stays_text_and_says_so(cells, separator):
    records, notes = read([("x", cell) for cell in cells], separator)
    assert [record.meta["n"] for record in records] == cells
    assert "no range of numbers matches" in notes.of_columns[0]
