"""All tenants' holds in the order of their listing, so that a page costs the same however many there are."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from typing import NamedTuple

from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.holds import Holds


class Place(NamedTuple):
    placed_ms: int
    hold: bytes
    tenant: bytes


def places_of(holds: Holds, tenants: Iterable[bytes]) -> list[Place]:
    return sorted(Place(its.placed_ms, hold, key) for key in tenants for hold, its in holds.active.get(key, {}).items())


def page_of(places: list[Place], after: tuple[int, bytes], size: int) -> list[Place]:
    first = bisect_right(places, after, key=lambda place: place[:2])
    return places[first : first + size]


class HoldOrder:
    def __init__(self, follower: StateFollower) -> None:
        self._state = follower.state
        self.places = places_of(self._state.holds, self._state.holds.active)
        self._by_hold = {place.hold: place for place in self.places}
        follower.on_command.append(self._follow)

    def _follow(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.PlaceHold | c.ReleaseHold):
            if place := self._by_hold.pop(command.hold, None):
                del self.places[bisect_left(self.places, place)]
            if its := self._state.holds.get(command.tenant, command.hold):
                self._by_hold[command.hold] = place = Place(its.placed_ms, command.hold, command.tenant)
                self.places.insert(bisect_left(self.places, place), place)
