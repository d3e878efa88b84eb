"""Prints for people and for scripts. Whatever users wrote, nothing printed here can steer a terminal."""

import json
import sys
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import click
import msgspec

# Joiners are part of ordinary text in Persian, in Indic scripts and in emoji.
_JOINERS = "\u200c\u200d"


def printable(text: str) -> str:
    """Spells out control characters, line breaks and invisible marks, as in `\\x1b` or `\\u202e`."""
    if text.isprintable():
        return text
    return "".join(
        char if char.isprintable() or char in _JOINERS else char.encode("unicode_escape").decode() for char in text
    )


def say(text: str = "") -> None:
    click.echo(printable(text))


def remark(text: str = "") -> None:
    """For what is not the command's result, so that stdout stays fit for a pipe."""
    click.echo(printable(text), err=True)


def print_json(value: Any) -> None:
    """One line of ASCII."""
    encoded = msgspec.json.encode(value)
    if not encoded.isascii() or b"\x7f" in encoded:
        encoded = json.dumps(msgspec.to_builtins(value), separators=(",", ":")).encode().replace(b"\x7f", b"\\u007f")
    sys.stdout.write(encoded.decode() + "\n")


def table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = [list(headings), *([_cell(value) for value in row] for row in rows)]
    widths = [max(map(_width, column)) for column in zip(*lines, strict=True)]
    return "\n".join(
        "  ".join([cell + " " * (width - _width(cell)) for cell, width in zip(line, widths, strict=True)]).rstrip()
        for line in lines
    )


def counted(count: int, noun: str, plural: str = "") -> str:
    return f"{count:,} {noun if count == 1 else plural or noun + 's'}"


@contextmanager
def progress_bar(label: str, total: int) -> Iterator[Callable[[int], None]]:
    """Yields a function that takes how far the work has come. Draws on stderr, and only if that is a terminal."""
    if not total or not sys.stderr.isatty():
        yield lambda _: None
        return
    with click.progressbar(length=total, label=label, file=sys.stderr) as bar:
        yield lambda done: bar.update(done - bar.pos)


def _cell(value: object) -> str:
    return "-" if value is None else printable(str(value))


def _width(text: str) -> int:
    if text.isascii():
        return len(text)
    return sum(0 if unicodedata.combining(char) else 1 + (unicodedata.east_asian_width(char) in "WF") for char in text)
