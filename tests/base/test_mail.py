"""An address is found in mail as Python's own library writes it, wherever its lines and chunks end."""

import json
import quopri
import time
from email.header import Header
from email.message import EmailMessage
from email.mime.text import MIMEText

import pytest

from efface.base.items import Body, Chunk, RecordDetail
from efface.base.mentions import addresses_in, count_at_signs
from efface.engine.traces import texts_of
from efface.importing.tickets import split_text

ADA = "ada.lovelace@example.com"
LATER_HEADERS = (
    "X-MS-Exchange-CrossTenant-originalarrivaltime: 1\nDKIM-Signature: v=1;\n"
    + f" {'AAb3' * 17}\n" * 3
    + "X-H: 1\n" * 31
) * 6


def printable(text):
    return quopri.encodestring(text.encode()).decode()


def with_attachment(text):
    message = EmailMessage()
    message.set_content(text, cte="base64")
    message.add_attachment(bytes(range(256)) * 9, "image", "png", filename="a.png")
    return message.as_string().replace("\n", "\r\n")


MAILS = {
    "base64": lambda before: MIMEText(f"{before} f\u00fcr {ADA} bitte").as_string(),
    "attachment": lambda before: with_attachment(f"{before} {ADA}"),
    "long headers": lambda before: (
        MIMEText(f"f\u00fcr {ADA}")
        .as_string()
        .replace("base64\n", "base64 \n" + LATER_HEADERS[: len(before) // 7 * 14].rpartition("\n")[0] + "\n")
    ),
    "forwarded": lambda before: "> " + MIMEText(f"{before} f\u00fcr {ADA} bitte").as_string().replace("\n", "\n> "),
    "header": lambda before: "Subject: " + Header(f"{before[:150]} \u0434\u043b\u044f {ADA}", "utf-8").encode(),
    "link": lambda before: printable(f"{before} https://shop.example/u?e={ADA.replace('@', '%40')} ok"),
    "html": lambda before: printable(f"{before} <b>{ADA.replace('@', '&#64;')}</b> ok"),
    "chinese": lambda before: printable(
        "\u8ba2" * (len(before) // 5) + before[: len(before) % 5] + f"\u8ba2{ADA}\u8ba2" + "\u8ba2" * 200
    ),
}


def is_found(chunks, meta=b"{}"):
    texts = texts_of(Body("r", "chunk", list(map(Chunk, chunks)), b""), RecordDetail([], [], meta))
    return any(ADA in addresses_in(text) for text in filter(count_at_signs, texts))


@pytest.mark.parametrize("kind", MAILS)
def test_an_address_is_found_in_mail_that_is_imported_quoted_or_in_meta(kind):
    for length in range(0, 1200, 1 if kind == "chinese" else 7):
        mail = MAILS[kind](("the parcel was late " * 60)[:length])
        quoted = json.dumps({"raw": mail})
        assert (is_found(split_text(mail, 1000)), is_found([quoted]), is_found([], quoted.encode())) == (True,) * 3, (
            mail
        )


@pytest.mark.parametrize(
    "text", ["Encoding: base64\nA", "=?utf-8?b?A===?=", "Encoding: base64\n" * 9999, "=?a?b?" * 9999], ids=range(4)
)
def test_what_only_begins_like_mail_holds_no_address(text):
    assert not count_at_signs(text) and not addresses_in(text)


@pytest.mark.parametrize("line", [" encoding:base64\n", "AAAABBBBCCCCD\n", "> ", "=41 ", "=?a?b?AAAA?= x", "A"])
def test_no_text_costs_far_more_to_read_as_mail_than_others(line):
    def cpu_s(text):
        began_s = time.process_time()
        assert not is_found(["Content-Transfer-Encoding: base64\n", *[text * (65_000 // len(text))] * 16])
        return time.process_time() - began_s

    assert min(cpu_s(line) for _ in range(3)) < 20 * cpu_s("=41 AAAABBBBCCCC\nAAAABBBBCCCC=\n")


def test_a_record_with_base64_is_still_read_a_chunk_at_a_time():
    chunks = [MAILS["base64"](""), *["some text"] * 9]
    assert set(chunks) <= set(texts_of(Body("r", "chunk", list(map(Chunk, chunks)), b""), RecordDetail([], [], b"{}")))


@pytest.mark.parametrize("size", [299, 500])
def test_an_address_is_found_in_base64_that_a_writer_has_cut_anywhere(size):
    for length in range(0, 800, 3):
        mail = MAILS["base64"](("the parcel was late " * 60)[:length])
        lines = mail.splitlines(keepends=True)
        assert is_found(["".join(lines[at : at + 5]) for at in range(0, len(lines), 5)]), mail
        assert is_found([mail[at : at + size] for at in range(0, len(mail), size)]), mail
