"""Cuts whatever grows with a burst or a tenant into parts that each fit an entry of the log, or a call."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

import msgspec

T = TypeVar("T")

_encode = msgspec.msgpack.Encoder().encode


def encoded_size(thing: object) -> int:
    return len(_encode(thing))


def in_parts(things: Iterable[T], most_bytes: int, size_of: Callable[[T], int] = encoded_size) -> Iterator[list[T]]:
    """In order. No part is empty, and only a part of one thing is larger than `most_bytes`."""
    part, size = list[T](), 0
    for thing in things:
        more = size_of(thing)
        if part and size + more > most_bytes:
            yield part
            part, size = [], 0
        part.append(thing)
        size += more
    if part:
        yield part
