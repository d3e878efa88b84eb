"""Unites the logs that a restore is shown: the bundle's, and those of nodes that have survived."""

from collections.abc import AsyncIterable, AsyncIterator, Sequence

from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.rescue import rescued


class ForeignLog(Exception):
    """A log that does not begin as the bundle's does."""


async def united(bundled: AsyncIterable[list[bytes]], others: Sequence[LocalLog]) -> AsyncIterator[list[bytes]]:
    """Pages of one log: the bundle's, then what others add to it, then the irrevocable of those that have forked."""
    agreed, position, link = [0] * len(others), 0, b""

    def passed(page: list[bytes]) -> list[bytes]:
        nonlocal position, link
        for raw in page:
            position, link = position + 1, c.link_of(raw)
            for at, other in enumerate(others):
                if agreed[at] == position - 1 and other.link(position) == link:
                    agreed[at] = position
        return page

    async for page in bundled:
        yield passed(page)
    for at, other in enumerate(others):
        while agreed[at] == position and (page := other.read(position)):
            yield passed(page)
    for at, other in enumerate(others):
        if not (after := agreed[at]):
            raise ForeignLog(f"log number {at + 1} is empty, or of another cluster")
        for entry in rescued(other.entries(after)):
            yield passed([c.encode(c.Entry(c.FORMAT, position + 1, link, entry.at_ms, 0, entry.commands))])
