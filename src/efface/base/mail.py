"""Reads raw mail that is pasted into a text, whole or in part, or quoted in JSON. No mail parser would take that."""

import binascii
import re
from urllib.parse import unquote

_LINE_END = r"(?:\r?\n|(?:\\r)?\\n)"
_SIGN = re.compile(rf"=(?:{_LINE_END}|[0-9A-F]{{2}}|\?)|(?i:encoding: ?base64)")
_QUOTED_PRINTABLE = re.compile(r"(?:=[0-9A-F]{2})+")
_SOFT_BREAK = re.compile(f"={_LINE_END}")
_ENCODED_WORD = re.compile(rf"=\?[\w-]{{1,40}}\?([qQbB])\?([^?\s]*)\?=(?:(?:\s|{_LINE_END})++(?==\?))?")
_BASE64_BODY = re.compile(
    rf"(?i:encoding: ?base64){_LINE_END}"
    rf"(?:(?:[\w-]{{1,40}}:|[ \t])(?:(?!{_LINE_END}).){{0,500}}{_LINE_END}){{0,30}}{_LINE_END}?"
    rf"((?:[A-Za-z0-9+/]++{_LINE_END}?)++)=*"
)
_NOT_BASE64 = re.compile(rf"{_LINE_END}|[^A-Za-z0-9+/]")


def may_be_mail(text: str) -> bool:
    return ("=" in text or "64" in text) and bool(_SIGN.search(text))


def has_base64_body(text: str) -> bool:
    return "64" in text and bool(_BASE64_BODY.search(text))


def decoded_mail(text: str) -> str:
    """The space between two encoded words of a header is none."""
    text = _BASE64_BODY.sub(lambda body: f" {_from_base64(body[1])} ", _ENCODED_WORD.sub(_from_word, text))
    return _QUOTED_PRINTABLE.sub(lambda run: unquote(run[0].replace("=", "%")), _SOFT_BREAK.sub("", text))


def _from_word(word: re.Match[str]) -> str:
    return word[2].replace("_", " ") if word[1] in "qQ" else _from_base64(word[2])


def _from_base64(encoded: str) -> str:
    """Nothing for an attachment that is no text. An address reads the same in every common character set."""
    digits = _NOT_BASE64.sub("", encoded)
    data = binascii.a2b_base64(digits[: len(digits) - (len(digits) % 4 == 1)] + "==")
    return "" if b"\0" in data else data.decode(errors="replace").replace("=", "=3D")
