"""Which parts of a record are from before a loss. With no revision, nothing else orders them with the lost events."""

from collections.abc import Collection, Sequence

from efface.base.items import Forks, Head, RecordDetail
from efface.engine.catalog import VERSIONS_A_TERM
from efface.shard.writes.events import Part

LISTED_BYTES, LOSSES_LISTED = 128 << 10, 16
EVERY_KEY = -1  # stands for too many keys of `meta` to list


def with_parts(some: Sequence[Part] | None, more: Collection[Part] | None) -> tuple[Part, ...] | None:
    """None stands for all."""
    if some is None or more is None:
        return None
    parts = tuple(dict.fromkeys([*some, *more]))
    if EVERY_KEY not in parts and sum(len(part) + 1 for part in parts if isinstance(part, str)) <= LISTED_BYTES:
        return parts
    return tuple(dict.fromkeys([*(part for part in parts if isinstance(part, int)), EVERY_KEY]))


def forks_after(head: Head, detail: RecordDetail, given: Sequence[Part] | None, term: int | None) -> Forks:
    """The `term` is given for the first write since a loss."""
    forks = detail.forks if term is None else (*detail.forks, (written_in(head, detail), (), term))
    if not forks:
        return ()
    last = forks[-1][0], with_parts(forks[-1][1], given), forks[-1][2]
    return (last,) if last[1] is None else (*forks[-LOSSES_LISTED:-1], last)


def written_in(head: Head, detail: RecordDetail) -> int:
    """A stale event gives a marker a new version, which does not put its deletion after the write that undid it.

    A repeat since a loss takes no version, and yet comes after all that was lost.
    """
    term = detail.forks[-1][2] if detail.forks and not head.deleted else 0
    return detail.undone or max(head.version, term * VERSIONS_A_TERM)


def given_in(head: Head, detail: RecordDetail, part: Part | None) -> int:
    """As `written_in`, at the latest. None stands for the parts that no event has named."""
    version = written_in(head, detail)
    for before, parts, _ in reversed(detail.forks):
        if parts is None or part in parts or (isinstance(part, str) and EVERY_KEY in parts):
            break
        version = before
    return version
