"""Continues the tail with the control log's entries that only the recovery log has so far."""

from collections.abc import Iterable

from msgspec.structs import replace

from efface.bundle.recovery_log.reading import control_runs
from efface.bundle.recovery_log.segments import Run
from efface.bundle.tail import Bundle, Tail, link_of


def continuation(link: bytes, runs: Iterable[Run]) -> list[bytes]:
    """The longest series of entries that follows the one with this link."""
    before = dict[bytes, tuple[int, bytes, bytes]]()  # by link: the position, the link before, and the entry
    for run in runs:
        previous = run.previous
        for position, raw in enumerate(run.entries, run.after + 1):
            before[own := link_of(raw)] = position, previous, raw
            previous = own
    reached, last = {link}, link
    for own, (_, previous, _) in sorted(before.items(), key=lambda each: each[1][0]):
        if previous in reached:
            reached.add(last := own)
    entries = []
    while last != link:
        _, last, raw = before[last]
        entries.append(raw)
    return entries[::-1]


def counting(tail: Tail, runs: Iterable[Run], generation: int = 0) -> list[Run]:
    """A log that has begun a generation has all that earlier ones acknowledged."""
    return [run for run in runs if run.origin == tail.origin and run.generation >= max(tail.reached, generation)]


def continued(tail: Tail, runs: list[Run]) -> Tail:
    """It must not be written back, since other runs may continue it differently."""
    if not (entries := continuation(tail.link, runs)):
        return tail
    position = tail.position + len(entries)
    return replace(tail, position=position, link=link_of(entries[-1]), entries=[*tail.entries, *entries])


async def strays(bundle: Bundle, whole: Tail, runs: list[Run]) -> list[bytes]:
    """In order, the entries that a continued tail lacks: those of a fork, or past a gap that a lost place has left."""
    found = {raw: position for run in runs for position, raw in enumerate(run.entries, run.after + 1)}
    async for page in bundle.pages(whole, min(found.values(), default=whole.position + 1) - 1):
        for raw in page:
            found.pop(raw, None)
    return sorted(found, key=found.__getitem__)


async def whole_tail(bundle: Bundle, runs: Iterable[Run] = (), generation: int = 0) -> Tail:
    """With all that was acknowledged so far, if the mirrors' `runs` are given. `generation` is the reader's."""
    runs, tail = list(runs), await bundle.require()
    while True:
        own = (await control_runs([bundle], after := tail.position)).runs
        if (tail := await bundle.require()).position >= after:  # or else the runs that were skipped may count
            return continued(tail, counting(tail, [*runs, *own], generation))
