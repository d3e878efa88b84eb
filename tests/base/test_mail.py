"""An address is found in mail as Python's own library writes it, wherever its lines and chunks end."""

import json
import quopri
from email.header import Header
from email.message import EmailMessage
from email.mime.text import MIMEText

import pytest

from efface.base.items import Body, Chunk, RecordDetail
from efface.base.mentions import addresses_in, count_marks
from efface.engine.traces import texts_of
from efface.importing.tickets import split_text

ADA = "ada.lovelace@example.com"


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
    "header": lambda before: "Subject: " + Header(f"{before[:150]} \u0434\u043b\u044f {ADA}", "utf-8").encode(),
    "link": lambda before: printable(f"{before} https://shop.example/u?e={ADA.replace('@', '%40')} ok"),
    "html": lambda before: printable(f"{before} <b>{ADA.replace('@', '&#64;')}</b> ok"),
    "chinese": lambda before: printable(
        "\u8ba2" * (len(before) // 5) + before[: len(before) % 5] + f"\u8ba2{ADA}\u8ba2" + "\u8ba2" * 200
    ),
}


def is_found(chunks, meta=b"{}"):
    texts = texts_of(Body("r", "chunk", list(map(Chunk, chunks)), b""), RecordDetail([], [], meta))
    return any(ADA in addresses_in(text) for text in filter(count_marks, texts))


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
    assert not count_marks(text) and not addresses_in(text)
