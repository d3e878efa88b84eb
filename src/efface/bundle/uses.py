"""What a place is in use for, as its objects show. Whoever gives a place a use asks here first.

The bundle, the snapshots and a mirror each have a gate and segments under the same names, so each would wipe another's.
"""

from typing import Literal

from efface.bundle.recovery_log import gate as gates
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.succession import POSITION
from efface.bundle.tail import TAIL, Bundle

HEAD, MARKERS = "head", "markers"

Use = Literal["a bundle", "snapshots", "a mirror"]


class InUse(ArchiveError):
    """Only another place would do."""


async def use_of(place: Bundle) -> Use | None:
    """Whichever cluster's it is. A gate that does not open, with nothing beside it, is another cluster's mirror's."""
    store, (gate, tag) = place.store, await gates.read(place)
    if await store.get(TAIL) or await store.get(HEAD):
        return "a bundle"
    is_mirror = gate and gate.mirror  # a move of the snapshots leaves POSITION behind, and a mirror may have come since
    if await store.names(MARKERS) or (not is_mirror and await store.get(POSITION)):
        return "snapshots"
    return "a mirror" if tag and (not gate or is_mirror) else None


async def require_no_mirror(place: Bundle) -> None:
    """Before it is given the bundle or the snapshots, whose own rules say which of their kind it may hold."""
    if await use_of(place) == "a mirror":
        raise InUse(
            f"{place.store.place} is a mirror; give another place, or take it out of bundle_mirrors and wait until it"
            " is empty. Empty it yourself if it is left over from a mirror that no cluster uses"
        )
