"""What can happen to a stored file. Each takes its bytes, and gives the new ones, or None if it is gone."""

import re

BLOCK = 4096


def _middle(data: bytes) -> int:
    """Of the part that is in use."""
    return len(data.rstrip(b"\0")) // 2


def flipped(data: bytes) -> bytes:
    at = _middle(data)
    return data[:at] + bytes(byte ^ 1 for byte in data[at : at + 1]) + data[at + 1 :]


def zeroed(data: bytes) -> bytes:
    at = _middle(data) // BLOCK * BLOCK
    return data[:at] + bytes(len(data[at : at + BLOCK])) + data[at + BLOCK :]


def emptied(_: bytes) -> bytes:
    return b""


def deleted(_: bytes) -> None:
    return None


DAMAGES = [flipped, zeroed, emptied, deleted]


def kind_of(name: str) -> str:
    """A file's name without its numbers and digests."""
    return re.sub(r"\b[0-9a-f]*[0-9][0-9a-f]*\b", "*", name)
