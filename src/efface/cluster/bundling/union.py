"""Unites the logs that a restore is shown: the bundle's, and those of nodes that have survived."""

from collections.abc import AsyncIterable, AsyncIterator, Callable, Sequence

from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.rescue import rescued


class ForeignLog(Exception):
    """A log that does not begin as the bundle's does."""


async def united(
    bundled: AsyncIterable[list[bytes]],
    others: Sequence[LocalLog],
    following: Callable[[int, bytes], list[bytes]] = lambda position, link: [],
    strays: Sequence[bytes] = (),
) -> AsyncIterator[list[bytes]]:
    """Pages of one log: the bundle's, then what others add to it, then the irrevocable of those that have forked.

    `following` gives any entries that follow the others' end. `strays` are the bundle's that do not continue its log.
    """
    unplaced = dict.fromkeys(strays)
    agreed, position, link = [0] * len(others), 0, b""

    def passed(page: list[bytes]) -> list[bytes]:
        nonlocal position, link
        for raw in page:
            position, link = position + 1, c.link_of(raw)
            unplaced.pop(raw, None)
            for at, other in enumerate(others):
                if agreed[at] == position - 1 and other.link(position) == link:
                    agreed[at] = position
        return page

    async for page in bundled:
        yield passed(page)
    for at, other in enumerate(others):
        while agreed[at] == position and (page := other.read(position)):
            yield passed(page)
    if page := following(position, link):
        yield passed(page)
    if 0 in agreed:
        raise ForeignLog(f"log number {agreed.index(0) + 1} is empty, or of another cluster")
    for forked in [
        *(other.entries(after) for other, after in zip(others, agreed, strict=True)),
        map(c.decode, [*unplaced]),
    ]:
        for entry in rescued(forked):
            version = c.format_of(entry.commands)
            yield passed([c.encode(c.Entry(version, position + 1, link, entry.at_ms, 0, entry.commands))])
