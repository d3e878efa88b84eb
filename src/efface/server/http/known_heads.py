"""Clients repeat the heads of their requests byte for byte, so the parser's verdict on each is kept.

The head of a search is kept in two parts. Its request line names the tenant, and its header lines name the sender,
whatever the size of the body. So the parser sees each tenant and each sender once, and not every pair of them.
"""

from typing import TypeVar

from efface.server.http.responses import Response
from efface.server.http.router import SEARCH, Match

END_OF_HEAD = b"\r\n\r\n"
HEAD_BYTES = 1024  # A longer one is parsed each time.
_MOST_KEPT = 1 << 15

K = TypeVar("K")
V = TypeVar("V")
Sender = tuple[bytes, bytes]  # its token, and its `Efface-Recent`


class KnownHeads:
    def __init__(self) -> None:
        self.whole: dict[bytes, tuple[Match, Sender, int]] = {}  # with the size of the body
        self.search_lines: dict[bytes, Match] = {}
        self.search_fields: dict[tuple[bytes, int], Sender] = {}  # by the header lines and that size
        self._senders: dict[tuple[bytes, bytes], Sender] = {}  # by what those lines have around the size

    def remember(self, head: bytes, match: Match | Response, sender: Sender, body_bytes: int) -> None:
        """`head` is that of a POST, whose URL names no person or record."""
        has_bare_line_feed = head.count(b"\n") != head.count(b"\r\n")  # which might have ended it earlier
        if not isinstance(match, Match) or match.query or has_bare_line_feed:
            return
        _keep(self.whole, head, (match, sender, body_bytes))
        line, _, fields = head.partition(b"\r\n")
        before, size, after = fields.partition(b"ength: %d" % body_bytes)
        is_the_size = (b"\r\n" + before).lower().endswith(b"\r\ncontent-l") and after[:1] in b"\r"
        if match.route is SEARCH and size and is_the_size:
            _keep(self.search_lines, line, match)
            _keep(self._senders, (before, after), sender)

    def sender_of(self, fields: bytes, body_bytes: int) -> Sender | None:
        """For the header lines of a search that `search_fields` lacks, if they are known with another size."""
        before, size, after = fields.partition(b"ength: %d" % body_bytes)
        if sender := self._senders.get((before, after)) if size else None:
            _keep(self.search_fields, (fields, body_bytes), sender)
        return sender


def _keep(known: dict[K, V], key: K, value: V) -> None:
    if len(known) >= _MOST_KEPT:
        known.clear()
    known[key] = value
