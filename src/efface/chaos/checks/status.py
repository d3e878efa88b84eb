"""An erasure's status only moves forward, explains itself, and reaches `complete`."""

from collections.abc import Iterator

from efface.chaos.facts import NEVER, STATES, Facts, Sighting


def _rank(sighting: Sighting) -> int:
    return -1 if sighting.state is None else STATES.index(sighting.state)


def status_is_monotonic(facts: Facts) -> Iterator[str]:
    yield from _wrongly_found(facts)
    for erasure, sightings in facts.sightings.items():
        earliest: dict[int, Sighting] = {}
        for sighting in sorted(sightings, key=lambda sighting: sighting.call.end):
            if sighting.call.status == 200:
                earliest.setdefault(_rank(sighting), sighting)
        for later in sightings:
            ahead = [s for rank, s in earliest.items() if rank > _rank(later) and s.call.end < later.call.start]
            if ahead:
                yield f"{erasure} was {ahead[0].state}: {ahead[0].call}; and then went back: {later.call}"
                break
        shown = [s.call.json() for s in sightings if s.call.op == "erasure" and s.state]
        for field in ("blocked_at", "completed_at"):
            if len(times := {status[field] for status in shown} - {None}) > 1:
                yield f"{field} of {erasure} changed: {sorted(times)}"


def _wrongly_found(facts: Facts) -> Iterator[str]:
    """A target that a `find` gives no erasure, or another's, has gone back too."""
    for call, target, found in facts.finds():
        if found is None:
            if min(facts.blocked.get(name, NEVER) for name in (target, call.tenant)) < call.start:
                yield f"{target} was blocked, and then had no erasure: {call}"
            continue
        owner = call.tenant if found["target"] == "everything" else target
        if facts.asked.get(owner, NEVER) > call.end or found["id"] not in facts.erasure_ids.get(owner, [found["id"]]):
            yield f"{target} was given an erasure that is not its own: {call}"


def waiting_is_explained(facts: Facts) -> Iterator[str]:
    for call in facts.answered("erasure"):
        if (status := call.json())["state"] != "complete" and not status["waiting_on"]:
            yield f"an open erasure waits on nothing: {call}"


def every_erasure_completes(facts: Facts) -> Iterator[str]:
    certified = {call.about for call in facts.answered("certificate")}
    for target, ids in facts.erasure_ids.items():
        for erasure in ids:
            calls = (sighting.call for sighting in facts.sightings[erasure])
            last = max(calls, key=lambda call: (call.op == "erasure", call.end), default=None)
            if facts.completed[target] == NEVER:
                yield f"the erasure of {target}, blocked at {facts.blocked[target]:.3f}, is still open: {last}"
            elif erasure not in certified:
                yield f"the erasure of {target} is complete, but gave no certificate: {last}"
