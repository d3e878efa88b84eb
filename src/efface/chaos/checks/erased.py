"""Erased data is not served, not taken back in, and not left on a disk."""

from collections.abc import Iterator

import msgspec

from efface.chaos import canaries
from efface.chaos.facts import NEVER, Facts
from efface.chaos.history import Call

READS = frozenset(
    {"search_words", "search_vector", "search_both", "get_record", "get_artifact", "suggest", "lineage", "lease"}
)


class _Suggestion(msgspec.Struct):
    text: str
    count: int


class _Suggestions(msgspec.Struct):
    suggestions: list[_Suggestion]


_suggestions = msgspec.json.Decoder(_Suggestions).decode


def _blocked(facts: Facts, canary: str) -> str:
    return f"{canary} was blocked at {facts.hidden_from[canary]:.4f}"


def no_leak_after_blocked(facts: Facts, call: Call) -> Iterator[str]:
    if call.status != 200 or not (call.op in READS or call.op in ("scan", "near")):
        return
    if erased := facts.erased_in(call.reply, call.start):
        yield f"{_blocked(facts, erased[0])}: {call}"
    elif call.op == "lineage" and facts.hidden_from.get(call.about, NEVER) < call.start:
        if canaries.in_bytes(call.reply):
            yield f"{_blocked(facts, call.about)}, but its lineage is shown: {call}"
    elif call.op == "suggest":
        for suggestion in _suggestions(call.reply).suggestions:
            records = facts.supporters.get(suggestion.text, ())
            left = sum(facts.hidden_from.get(record, NEVER) >= call.start for record in records)
            if max(1, suggestion.count) > left:
                yield f"only {left} records that are not erased support {suggestion.text}: {call}"


def no_resurrection(facts: Facts) -> Iterator[str]:
    """Whatever is sent after the erasure of something in it is refused."""
    for writes in (*facts.records.values(), *facts.artifacts.values()):
        for write in writes:
            if write.status == "stored" and (erased := facts.erased_in(repr(write.item).encode(), write.call.start)):
                yield f"{write.word} was stored, but {_blocked(facts, erased[0])}: {write.call}"
    for call in facts.answered("complete"):
        if call.json()["results"][0]["status"] == "stored" and (
            erased := facts.erased_in(call.about.encode(), call.start)
        ):
            yield f"a job's result was stored, but {_blocked(facts, erased[0])}: {call}"


def taken_without_a_reply(facts: Facts) -> dict[str, float]:
    """The records that no acknowledgement shows to be erased, with the time at which they were found gone."""
    return {
        call.about: call.end
        for call in reversed(facts.by_op["get_record"])
        if facts.healed and call.start >= facts.healed.end and call.status == 404
        if call.about not in facts.hidden_from and facts.owed(call.about) and not facts.lasts(call.about)
    }


def artifacts_go_with_their_record(facts: Facts) -> Iterator[str]:
    """A call that failed may still have erased a record, by adding a subject, but then its artifacts too."""
    taken = taken_without_a_reply(facts)
    for call in facts.answered("get_artifact") if taken else []:
        for record in map(canaries.item_of, canaries.record_words(call.json()["text"])):
            if taken.get(record, NEVER) < call.start:
                yield f"{record} was gone at {taken[record]:.4f}, but this still holds it: {call}"


def erased_bytes_are_gone(facts: Facts) -> Iterator[str]:
    for scan in (event for event in facts.events if event.kind == "scan"):
        for path, found in scan.found.items():
            if left := [canary for canary in found if facts.purged_from.get(canary, NEVER) < scan.start]:
                yield (
                    f"at {scan.start:.3f}, {path} holds {len(left)} erased canaries, such as {left[0]}, "
                    f"complete since {facts.purged_from[left[0]]:.3f}"
                )


def no_plain_text_outside_the_data(facts: Facts) -> Iterator[str]:
    """Logs, temporary files and etcd hold no id or content. With encryption on, nothing does."""
    for scan in (event for event in facts.events if event.kind == "scan"):
        for path, found in scan.found.items():
            if facts.setup.encrypted or {"logs", "tmp", "etcd"} & set(path.split("/")):
                yield f"at {scan.start:.3f}, {path} holds {len(found)} canaries in plain text, such as {found[0]}"
