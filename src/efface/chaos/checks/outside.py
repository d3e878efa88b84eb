"""The promises hold for the rows of an outside store too."""

from collections.abc import Iterator

import msgspec

from efface.chaos import outside
from efface.chaos.facts import NEVER, Facts
from efface.chaos.history import Call


def _erasures(facts: Facts) -> tuple[dict[str, float], dict[str, float]]:
    """When each person's erasure was first asked for, and first acknowledged."""
    calls = facts.by_op[outside.ERASE][::-1]
    return {call.about: call.start for call in calls}, {call.about: call.end for call in calls if call.status == 200}


def the_gate_judges_keys(facts: Facts) -> Iterator[str]:
    asked, blocked = _erasures(facts)
    given: dict[str, tuple[str, Call]] = {
        result["key"]: (result["id"], call)
        for call in reversed(facts.answered(outside.WRITE))
        for result in call.json()["results"]
        if "key" in result
    }
    for call in facts.answered(outside.GATE):
        reply = call.json()
        for at, key in enumerate(msgspec.json.decode(call.sent)["keys"]):
            name, write = given[key]
            if reply["allow"][at] and blocked.get(name, NEVER) < call.start:
                yield f"the key of {name} is allowed after the erasure: {call}"
            is_excused = reply["allow"][at] or reply.get("partial") or facts.is_forfeit(write)
            if asked.get(name, NEVER) > call.end and (at in reply["erased"] or not is_excused):
                yield f"the key of {name} is refused, though nobody has erased it: {call}"


def outside_rows_go_with_their_person(facts: Facts) -> Iterator[str]:
    asked, _ = _erasures(facts)
    published = {call.about: call.end for call in facts.by_op[outside.PUBLISHED]}
    for look in facts.by_op[outside.ROWS]:
        rows = set(look.json())
        if look.about in rows and published.get(look.about, NEVER) < look.start:
            yield f"the erasure of {look.about} is complete at {look.start:.3f}, and the outside store has the row"
        for name, since in published.items():
            if name not in rows and since < look.start < asked.get(name, NEVER):
                yield f"the row of {name} is gone at {look.start:.3f}, though nobody has erased it"
