"""Finds the mirrors that a reader or a claim needs, among the places that are said to be mirrors."""

import asyncio
import contextlib
from collections.abc import Iterable, Mapping

from efface.base.tasks import attempt_all
from efface.bundle.recovery_log import gate as gates
from efface.bundle.recovery_log.gate import Gate
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.tail import Bundle


async def gates_of(places: Iterable[Bundle], timeout_s: float) -> dict[Bundle, Gate]:
    """Of those that answer in time, and have one."""

    async def read(place: Bundle) -> Gate | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                return (await gates.read(place)).gate
        return None

    places = list(places)
    return {place: gate for place, gate in zip(places, await attempt_all(map(read, places)), strict=True) if gate}


async def generation_in(mirrors: Mapping[str, Bundle], origin: str, generation: int, timeout_s: float) -> int:
    """That of a claim, or else the reader's own. They are given by their marks, and finding no claim takes them all."""
    found = {
        place: gate for place, gate in (await gates_of(mirrors.values(), timeout_s)).items() if gate.origin == origin
    }
    if (highest := max((gate.generation for gate in found.values()), default=0)) > generation:
        return highest
    seen = {(gate.mirror, place) for place, gate in found.items() if gate.generation == generation}
    if not mirrors or seen != set(mirrors.items()):
        raise ArchiveError("a mirror of the recovery bundle is away")
    return generation
