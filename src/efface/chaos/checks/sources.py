"""A record follows its source's revisions, in whatever order the events arrive, and what was redacted stays gone."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from efface.chaos import source
from efface.chaos.facts import Facts, chunk_texts
from efface.chaos.history import Call


class _Event(NamedTuple):
    call: Call
    revision: int
    is_deletion: bool
    status: str  # empty with no reply
    is_redaction: bool


def _events(facts: Facts) -> defaultdict[str, list[_Event]]:
    events = defaultdict[str, list[_Event]](list)
    for call in facts.by_op[source.EVENT]:
        [sent] = msgspec.json.decode(call.sent)["records"]
        status = call.json()["results"][0]["status"] if call.status == 200 else ""
        events[call.about].append(_Event(call, sent["revision"], "deleted" in sent, status, "redact" in sent))
    return events


def _owed(facts: Facts, events: list[_Event], call: Call) -> int:
    """The highest revision that was acknowledged before the call, and that no restore can have taken back."""
    kept = (each for each in events if each.status == "stored" and not facts.is_forfeit(each.call))
    return max((each.revision for each in kept if each.call.end < call.start), default=-1)


def _may_be_lost_redaction(facts: Facts, event: _Event) -> bool:
    """Then the restored cluster has neither the versions before it nor its own."""
    is_in_doubt = event.status in ("", "unavailable") and facts.is_lost(event.call)
    return event.is_redaction and (is_in_doubt or (event.status == "stored" and facts.is_forfeit(event.call)))


def redacted_text_stays_gone(facts: Facts) -> Iterator[str]:
    """A redaction's status, certificate and traces on disk are judged with those of the other erasures."""
    for call in (*facts.answered(source.GET), *facts.answered(source.SEARCH)):
        if erased := facts.erased_in(call.reply, call.start):
            yield f"{erased[0]} was blocked at {facts.hidden_from[erased[0]]:.4f}: {call}"
    for call in (*facts.answered(source.EVENT), *facts.answered(source.POST)):
        if (result := call.json()["results"][0])["status"] == "stored":
            if erased := facts.erased_in(call.sent, call.start):
                yield f"{erased[0]} was stored after it was blocked at {facts.hidden_from[erased[0]]:.4f}: {call}"
            if b'"redact"' in call.sent and not result.get("erasure"):
                yield f"a redaction was stored, and has no erasure: {call}"


def sources_are_followed(facts: Facts) -> Iterator[str]:
    by_ticket = _events(facts)
    for events in by_ticket.values():
        for call, revision, _, status, _ in events:
            is_passed = any(each.revision > revision and each.call.start < call.end for each in events)
            is_right = {"stored": revision >= _owed(facts, events, call), "stale": is_passed}
            if status not in ("", "unavailable") and not is_right.get(status):
                yield f"revision {revision} got `{status}`: {call}"
    for call in (call for call in facts.by_op[source.GET] if call.status in (200, 404)):
        events, found = by_ticket[call.about], call.json() if call.status == 200 else None
        owed = _owed(facts, events, call)
        possible = [each for each in events if each.revision >= owed and each.call.start < call.end]
        if found is None:
            if owed >= 0 and not any(each.is_deletion or _may_be_lost_redaction(facts, each) for each in possible):
                yield f"revision {owed} was stored, and no later one is a deletion: {call}"
        elif not any(each.revision == found["revision"] and not each.is_deletion for each in possible):
            yield f"revision {owed} was stored, and this is no such or later event: {call}"
        elif list(chunk_texts(found)) != [source.text_of(call.about, found["revision"])]:
            yield f"the text is not that of its revision: {call}"
