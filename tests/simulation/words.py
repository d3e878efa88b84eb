"""Canaries. Every id and every piece of content is one word, of a shape that can be found in any bytes."""

import re

WORD = re.compile(rb"qz[a-z][0-9]{5}x")


def make_word(kind: str, number: int) -> str:
    return f"qz{kind}{number:05}x"


def words_in(content: bytes | str) -> list[str]:
    raw = content.encode() if isinstance(content, str) else content
    return [word.decode() for word in dict.fromkeys(WORD.findall(raw))]
