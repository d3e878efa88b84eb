"""Reads raw mail that is pasted into a text, whole or in part, or quoted in JSON. No mail parser would take that.

No pattern here backtracks, since a text may have megabytes.
"""

import binascii
import re
from collections.abc import Iterator, Sequence
from itertools import pairwise

_SIGN = re.compile(r"=(?:\r?\n|\\[rn]|[0-9A-F]{2}|\?)")
_ENCODED_WORD = re.compile(r"=\?[\w-]{1,40}+\?([qQbB])\?([^?\s]*+)\?=(?:\s++(?==\?))?")
_SAYS_BASE64 = re.compile(r"(?i)encoding: ?base64")
_DIGIT = "[A-Za-z0-9+/]"
_BASE64_LINES = re.compile(
    rf'(?m)^[> ]*+(?={_DIGIT}{{12}})((?:(?:{_DIGIT}{{4}})++[ \r]*+\n[> ]*+)*+(?:{_DIGIT}++(?=[="]|[ \r]*+$))?)'
)
_NOT_DIGITS = str.maketrans("", "", "> \r\n=")
_OVERLAP = 600  # of the chunk before, in which an address may begin


def is_quoted_mail(text: str) -> bool:
    return "=" in text and bool(_SIGN.search(text))


def unquoted_mail(text: str) -> str:
    """With its headers and a quoted-printable body decoded. The space between two encoded words is none."""
    text = _ENCODED_WORD.sub(_from_word, _with_line_ends(text))
    return binascii.a2b_qp(text.encode(errors="replace")).decode(errors="replace")


def says_base64(text: str) -> bool:
    return ":" in text and "64" in text and bool(_SAYS_BASE64.search(text))


def base64_bodies(chunks: Sequence[str]) -> Iterator[str]:
    """What each chunk holds in base64, from the first that says so."""
    is_announced = False
    for before, chunk in pairwise(["", *chunks]):
        if is_announced := is_announced or says_base64(chunk):
            overlap = _with_line_ends(before[-_OVERLAP:]).partition("\n")[2]
            # A cut may fall inside a line, or take a line's end away.
            after, across = overlap.rstrip() + "\n" + chunk.lstrip(), overlap + chunk[:_OVERLAP]
            runs = _BASE64_LINES.findall(_with_line_ends(f"{after}\n\n{across}" if overlap else chunk))
            yield " ".join(map(_from_base64, filter(None, runs)))


def _with_line_ends(text: str) -> str:
    return text.replace("\\r\\n", "\n").replace("\\n", "\n")


def _from_word(word: re.Match[str]) -> str:
    return word[2].replace("_", " ") if word[1] in "qQ" else _from_base64(word[2]).replace("=", "=3D")


def _from_base64(encoded: str) -> str:
    """Next to nothing of an attachment that is no text. An address reads the same in every common character set."""
    try:
        data = binascii.a2b_base64(encoded.translate(_NOT_DIGITS) + "==")
    except ValueError:
        return ""
    return data.rpartition(b"\0")[2].decode(errors="replace")
