"""Writes land in order, are refused for the right reason, and know one person by any spelling."""

from collections import defaultdict
from collections.abc import Iterator

from efface.chaos import canaries
from efface.chaos.checks.kept import shown_versions
from efface.chaos.facts import NEVER, Facts, Write
from efface.chaos.history import NO_REPLY, Call


def _tokens(facts: Facts) -> dict[str, float]:
    """When each `seen` was first given."""
    given = {"": 0.0}
    for call in (*facts.answered("put_records"), *facts.answered("put_artifacts")):
        if seen := call.json().get("seen"):
            given[seen] = min(call.end, given.get(seen, NEVER))
    return given


def _fenced_from(write: Write, tokens: dict[str, float]) -> float:
    """A try may not land over a write that starts after this."""
    if write.seen is not None:
        return tokens.get(write.seen, write.call.start)
    return NEVER if write.call.status == NO_REPLY else write.call.end


def overtaken_tries(facts: Facts) -> Iterator[Write]:
    """Tries that were sent with a `seen` from before another acknowledged write of their record."""
    tokens = _tokens(facts)
    for record, writes in facts.records.items():
        stored = facts.stored(record)
        for write in (write for write in writes if write.seen is not None and write.status):
            if any(_fenced_from(write, tokens) < w.call.start and w.call.end < write.call.start for w in stored):
                yield write


def no_late_write_lands(facts: Facts) -> Iterator[str]:
    """Versions tell the order: content that has a higher one than a write has landed over that write."""
    tokens = _tokens(facts)
    for item, shown in shown_versions(facts).items():
        tries = defaultdict(list)
        for write in facts.records.get(item) or facts.artifacts.get(item, []):
            tries[write.word].append(write)
        for version, text, call in shown:
            word = text.partition(" ")[0]
            # A write's result is about that very try, while a read may show any that had been sent.
            suspects = [w for w in tries[word] if w.call is call or (not call.sent and w.call.start < call.end)]
            # A repeat changes nothing, and is told the version that another try has made, perhaps with no reply.
            earlier = (w for w in tries[word] if w.call.start < call.end)
            suspects += [w for w in earlier if w.version == version or (w.call.status == NO_REPLY and w.seen)]
            fenced = max((_fenced_from(suspect, tokens) for suspect in suspects), default=NEVER)
            for later in (w for w in facts.owed(item, call) if facts.is_lost(w.call) >= facts.is_lost(call)):
                is_under = later.version is not None and later.version < version and later.word != word
                if is_under and fenced < later.call.start and (call.sent or later.call.end < call.start):
                    yield f"{word} has landed over {later.word}: {later.call}; and then: {call}"
                    break


def _wrong_refusal(facts: Facts, record: str, write: Write) -> str | None:
    call, is_merge = write.call, write.item.get("merge", False)
    if write.status == "has_erased_subject":
        if is_merge:
            return "a merge is refused"
        if min(facts.asked.get(subject, NEVER) for subject in write.item["subjects"]) > call.end:
            return "nobody had asked to erase any of its subjects"
        if facts.hidden_from.get(record, NEVER) < call.start:
            return "it was erased, and is treated as living"
        if all(other is write or other.call.start > call.end for other in facts.records[record]):
            return "it had never been written"
    elif write.status == "erased" and not is_merge:
        is_stored = any(earlier.call.end < call.start for earlier in facts.owed(record, call))
        others = (other for other in facts.records[record] if other is not write and other.call.start < call.end)
        if is_stored and min(map(facts.write_doubt, others)) > call.end:
            return "it was living, and only this write named an erased subject"
    elif write.status == "erased" and not write.erasure and facts.asked.get(call.tenant, NEVER) > call.end:
        return "a merge names no erasure" if facts.names_the_blocked(write) else None
    return None


def refusals_are_truthful(facts: Facts) -> Iterator[str]:
    """That a merge erases, and that a refusal changes nothing, is for the checkers of erased and kept records."""
    for record, writes in facts.records.items():
        for write in writes:
            if flaw := _wrong_refusal(facts, record, write):
                yield f"{record} got {write.status}, but {flaw}: {write.call}"


def one_person_has_one_spelling(facts: Facts, call: Call) -> Iterator[str]:
    if call.op == "get_record" and call.status == 200 and facts.setup.full_load:
        shown = call.json()["subjects"]
        if sorted(shown) != sorted({canaries.subject_id(canaries.named_by(subject)) for subject in shown}):
            yield f"the subjects are not folded: {call}"
