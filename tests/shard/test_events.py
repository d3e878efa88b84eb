"""Every order and every repeat of a few events of one record, against the same events in their source's order.

The record is encoded and decoded between any two, as it is on its way to a disk and back.
"""

from collections.abc import Iterable, Iterator
from functools import cache
from typing import Any, NamedTuple

import msgspec
import pytest

from efface.api import limits
from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail, record_detail
from efface.shard import calls
from efface.shard.writes import events
from efface.shard.writes.drafts import Draft, event_of, record_in, redacted_at, whole_draft
from efface.shard.writes.events import Floor, apply
from efface.shard.writes.updates import with_detail

# In the order in which those of one revision count.
KINDS = (
    *("write", "upsert", "upsert meta", "register", "patch text", "patch meta", "unset"),
    *("redact", "delete", "redact and delete"),
)


class Sent(NamedTuple):
    """Each names a person of its own, and has a content of its own."""

    kind: str
    revision: int | None
    vector: bytes | None = None

    @property
    def name(self) -> str:
        return f"{self.kind} {self.revision}"

    @property
    def text(self) -> str | None:
        return self.name if self.kind in ("write", "upsert", "patch text", "redact", "redact more") else None

    @property
    def meta(self) -> dict[str, Any]:
        keys = {"write": "ab", "upsert": "bc", "upsert meta": "ab", "patch meta": "ac", "redact": "a"}.get(
            self.kind, ""
        )
        return {"a": None} if self.kind == "unset" else dict.fromkeys(keys, self.name)

    @property
    def people(self) -> list[str]:
        return [] if self.kind in ("expire", "redact and delete nameless", "unset", "patch nothing") else [self.name]

    @property
    def is_partial(self) -> bool:
        return self.kind.startswith(("upsert", "patch", "unset"))

    @property
    def deletes(self) -> bool:
        return "delete" in self.kind or self.kind == "expire"


def digests(names: Iterable[str]) -> bytes:
    return b"".join(name.encode()[-16:].ljust(16) for name in names)


@cache
def event(sent: Sent) -> events.Event:
    chunks = [Chunk(sent.text, sent.vector)] if sent.text else []
    detail = encode_detail(RecordDetail(sent.people, [], msgspec.json.encode(sent.meta)))
    head = Head(b"key", Kind.RECORD, subjects=digests(sent.people), deleted=sent.deletes)
    terms = calls.Terms(
        if_version=1 if sent.kind == "expire" else None,
        merge=False,
        patch=calls.Patch(not chunks, True, "upsert" in sent.kind) if sent.is_partial else None,
        redact=calls.Redact("token", b"") if "redact" in sent.kind else None,
        register=sent.kind == "register",
    )
    return event_of(Draft(Item(head, Body("t", "chunk", chunks, detail, sent.revision)), terms))


class Stored(NamedTuple):
    encoded: bytes = b""
    floor: Floor | None = None

    @property
    def item(self) -> Item:
        return msgspec.msgpack.decode(self.encoded, type=Item)

    @property
    def content(self) -> tuple[str | None, dict[str, Any]] | None:
        if not self.encoded or (item := self.item).head.deleted:
            return None
        text = item.body.chunks[0].text if item.body.chunks else None
        return text, msgspec.json.decode(record_detail(item.body.detail).meta)

    @property
    def people(self) -> set[str]:
        return set(record_detail(self.item.body.detail).subjects) if self.encoded else set()

    def take(self, sent: Sent, has_outside_rows: bool = False) -> tuple[str, "Stored"]:
        verdict, after = apply(before := decoded(self), event(sent), self.floor, has_outside_rows)
        if verdict in ("unknown", "barred", "overtaken") or after == before:
            return verdict, self
        after = msgspec.structs.replace(after, subjects=dict(sorted(after.subjects.items())))
        item = whole_draft(after, b"key", "t", digests(after.subjects), None)
        floor = Floor(redacted_at(item.body), item.body.revision) if verdict == "redacted" else self.floor
        return verdict, Stored(encode_detail(item), floor)


@cache
def decoded(stored: Stored) -> events.Record | None:
    return record_in(stored.item, [stored.item], stored.floor, 0) if stored.encoded else None


def after(*history: tuple, has_outside_rows: bool = False) -> tuple[list[str], Stored]:
    verdicts, stored = [], Stored()
    for each in history:
        verdict, stored = stored.take(Sent(*each), has_outside_rows)
        verdicts.append(verdict)
    return verdicts, stored


def in_order(history: Iterable[Sent]) -> tuple[Any, set[str]]:
    """A patch that has been taken belongs to the life that the record had, or that a later event gives it."""
    is_living, text, meta, people = False, None, {}, set()
    for sent in sorted(history, key=lambda each: (each.revision, KINDS.index(each.kind))):
        people = {*sent.people} | (set() if "redact" in sent.kind else people)
        if sent.is_partial or sent.kind == "register":
            text, meta = sent.text or text, {key: value for key, value in (meta | sent.meta).items() if value}
            is_living |= sent.kind in ("upsert", "register")
        else:
            is_living, text, meta = not sent.deletes, sent.text, sent.meta
    return (text, meta) if is_living else None, people


def has_no_order(one: Sent, other: Sent) -> bool:
    """Equal stamps have none. Nor can a row or a deletion say on which side of its revision's redaction it lies."""
    if one == other or one.revision != other.revision:
        return False
    kinds = {one.kind, other.kind}
    if any("redact" in kind for kind in kinds):
        return "register" in kinds or kinds in ({"redact and delete", "delete"}, {"redact and delete", "redact"})
    return event(one).rank == event(other).rank and "register" not in kinds


def every_state(kinds: Iterable[str], revisions: int, most: int) -> Iterator[tuple[Stored, tuple[Sent, ...]]]:
    """Each with one way to it. An event that is refused aloud counts as not delivered."""
    possible = [Sent(kind, revision) for kind in kinds for revision in range(1, revisions + 1)]
    ways = {(Stored(), frozenset()): ()}
    for stored, taken in (queue := list(ways)):
        yield stored, (way := ways[stored, taken])
        for sent in possible if len(taken) < most else taken:
            if any(has_no_order(sent, other) for other in taken):
                continue
            verdict, following = stored.take(sent)
            if verdict == "not_redacted":
                is_replaced = any(e.revision > sent.revision and (e.text or not e.is_partial) for e in taken)
                assert is_replaced or (sent.kind == "redact" and Sent("delete", sent.revision) in taken), (way, sent)
                assert following.content == stored.content, (way, sent)
            elif sent.kind == "register" and any(e.deletes and e.revision >= sent.revision for e in taken):
                assert verdict in ("unknown", "barred"), (way, sent)
            elif verdict == "unknown":
                assert stored.content is None, (way, sent)
            elif (state := (following, taken | {sent})) not in ways:
                assert verdict in ("stored", "redacted") or following.content == stored.content, (way, sent)
                ways[state] = (*way, sent)
                queue.append(state)


@pytest.mark.parametrize(
    ("kinds", "revisions", "most"),
    [
        (KINDS, 3, 4),
        (("write", "patch meta", "patch text", "delete"), 4, 5),
        (("upsert", "unset", "redact", "delete"), 4, 5),
        (("write", "register", "patch meta", "redact and delete"), 4, 5),
    ],
)
def test_every_order_and_repeat_leaves_what_the_sources_order_leaves(kinds, revisions, most):
    count = 0
    for stored, way in every_state(kinds, revisions, most):
        assert (stored.content, stored.people) == in_order(set(way)), way
        count += 1
    assert count > 1000


@pytest.mark.parametrize("kind", ["write", "upsert", "patch meta", "unset", "delete", "expire"])
def test_no_repeat_undoes_a_later_change_with_no_revision(kind):
    for stored, way in every_state(KINDS, 3, 3):
        verdict, changed = stored.take(local := Sent(kind, None))
        if stored.floor and kind != "expire":
            assert verdict == "barred", way
        elif verdict != "unknown":
            assert (verdict, changed.content is None) == ("stored", local.deletes), way
            assert all(changed.content[1].get(key) == value for key, value in local.meta.items()), way
            for sent in way:
                assert changed.take(sent)[1].content == changed.content, (way, sent)


def test_a_redaction_always_raises_the_revision_that_reads_show():
    for stored, way in every_state(KINDS, 3, 2):
        for revision in 1, 2, 3:
            verdict, redacted = stored.take(Sent("redact more", revision))
            if verdict == "redacted":
                shown = (stored.item.body.revision or 0) if way else 0
                assert redacted.floor == (revision, max(revision, shown + 1)), way
                assert redacted.item.body.revision == redacted.floor.shown
    assert after(("write", limits.VERSION), ("redact", limits.VERSION))[0][-1] == "not_redacted"


@pytest.mark.parametrize("between", [[], [("patch meta", 3)], [("write", 3)], [("delete", 2)], [("expire", None)]])
@pytest.mark.parametrize("second", ["redact more", "redact and delete"])
def test_another_redaction_at_the_same_revision_is_refused(between, second):
    _, stored = after(("write", 1), ("redact", 2), *between)
    assert stored.take(Sent(second, 2)) == ("not_redacted", stored)
    assert stored.take(Sent("redact", 2)) in (("stored", stored), ("stale", stored))


def test_with_outside_rows_a_redaction_must_be_above_all_but_a_row_of_its_own_revision():
    verdicts = {
        last: after(("write", 1), last, ("redact", 2), has_outside_rows=True)[0][-1]
        for last in [("write", 2), ("patch meta", 3), ("register", 3), ("register", 2)]
    }
    assert list(verdicts.values()) == ["not_redacted"] * 3 + ["redacted"]


def test_a_row_revives_only_a_marker_that_it_is_known_to_follow():
    cases = [(2, 3), (2, 2), (2, None), (None, 3)]
    verdicts = [after(("delete", deletion), ("register", row))[0][-1] for deletion, row in cases]
    assert verdicts == ["stored"] + ["unknown"] * 3


def test_a_row_at_its_records_revision_changes_nothing():
    for history in [("write", 2)], [("write", 1), ("redact", 2)], [("register", 2)]:
        _, stored = after(*history)
        row = msgspec.structs.replace(event(Sent("register", 2)), subjects=event(Sent(*history[-1])).subjects)
        assert apply(decoded(stored), row, stored.floor, True) == ("stored", decoded(stored))


def test_a_marker_that_names_nobody_keeps_no_content():
    _, stored = after(("write", 1))
    patch = msgspec.structs.replace(event(Sent("patch meta", 3)), subjects={})
    verdict, marker = apply(apply(decoded(stored), patch)[1], event(Sent("redact and delete nameless", 2)))
    assert (verdict, marker.values, marker.stamps, marker.subjects) == ("redacted", {}, {}, {})


def test_a_record_remembers_only_the_newest_of_very_many_removed_keys():
    def patch(revision: int, **meta: bytes | None) -> events.Event:
        return events.Event(events.Rank.PATCH, revision, meta, {})

    record = decoded(after(("write", 1))[1])
    for revision in range(10, 2010):
        _, record = apply(record, patch(revision, **{f"{revision:0100}": None}))
    assert 100 * len(record.stamps) < events.REMOVED_KEYS_BYTES
    assert apply(record, patch(1999, **{f"{2000:0100}": b"1"}))[0] == "stale"
    assert apply(record, patch(1999, fresh=b"1"))[0] == "stored"
    assert apply(record, patch(20, fresh=b"1")) == apply(record, event(Sent("upsert", 20))) == ("too_late", record)
    assert apply(record, patch(20, fresh=None))[0] == apply(record, patch(0, fresh=b"1"))[0] == "stale"
    assert apply(apply(record, event(Sent("write", 3000)))[1], patch(20, fresh=b"1"))[0] == "stale"
    assert apply(record, event(Sent("patch text", 2)))[0] == "stored"
    assert apply(record, event(Sent("redact", 2)))[0] == "not_redacted"


def test_a_record_that_an_earlier_release_made_forget_its_removed_keys_says_so_too():
    first, forgotten = events.Stamp(1, events.Rank.WRITE), events.Stamp(1000, events.Rank.PATCH)
    stamps = msgspec.msgpack.encode([forgotten, first, [(first, [events.LIFE, events.CHUNKS, events.PHRASES])]])
    record = record_in(with_detail(after(("write", 1))[1].item, stamps=stamps), (), None, 0)
    assert apply(record, event(Sent("patch meta", 20)))[0] == "too_late"


@pytest.mark.parametrize("kind", ["patch meta", "unset"])
def test_a_late_redaction_keeps_nothing_that_a_change_with_no_revision_may_have_taken_from_the_old_text(kind):
    assert after(("write", 1), ("patch meta", 3), (kind, None), ("redact", 2))[0][-1] == "not_redacted"


def test_a_record_that_one_write_has_set_stores_no_stamps():
    for history in [("write", None), ("patch meta", None)], [("write", 1), ("patch meta", 2), ("write", 3)]:
        assert record_detail(after(*history)[1].item.body.detail).stamps == b""


@pytest.mark.parametrize("kind", ["patch person", "register"])
@pytest.mark.parametrize("third", ["patch meta", "patch nothing"])
def test_a_late_redaction_keeps_a_person_who_was_added_later_with_no_revision(third, kind):
    history = ("write", 1), (third, 3), (kind, None)
    assert f"{kind} None" in after(*history, ("redact", 2))[1].people
    assert after(*history, ("redact", 4))[1].people == {"redact 4"}


@pytest.mark.parametrize("between", [[("patch nothing", 4)], [("patch person", 4), ("redact", 2)]])
def test_an_expiry_comes_after_a_patch_that_set_no_field(between):
    verdicts, _ = after(("write", 1), *between, ("expire", None), ("write", 3), ("write", 4), ("write", 5))
    assert verdicts[-3:] == ["stale", "stale", "stored"]


def test_a_redaction_that_no_digest_shows_to_be_a_repeat_passes_only_if_it_would_remove_nothing():
    first = event(Sent("redact", 2))
    other = msgspec.structs.replace(first, values=first.values | {events.CHUNKS: [Chunk("# 2", None)]})
    item = after(("redact", 2))[1].item
    detail = encode_detail(msgspec.structs.replace(record_detail(item.body.detail), stamps=b""))
    item = Item(item.head, msgspec.structs.replace(item.body, detail=detail, revision=3))  # as earlier releases did
    record = record_in(item, [item], floor := Floor(2, 2), 0)
    assert apply(record, other, floor) == ("not_redacted", record)
    assert apply(record, first, floor) == ("stale", record)


@pytest.mark.parametrize("other", ["pin # and pin 77 🏠", "pin 77 and pin # 🏠", "pin 77 and pin 77"])
def test_a_redaction_of_one_of_two_equal_words_or_of_a_sign_does_not_pass_for_an_earlier_ones_repeat(other):
    def redaction(revision, text):
        return msgspec.structs.replace(
            sent, revision=revision, values=sent.values | {events.CHUNKS: [Chunk(text, None)]}
        )

    sent = event(Sent("redact", 2))
    _, record = apply(None, redaction(3, "pin 77 and pin 77 🏠"))
    assert apply(record, redaction(2, f"card 41 {other}"), Floor(3, 3))[0] == "overtaken"
    assert apply(record, redaction(2, "card 41 pin 77 and pin 77 🏠"), Floor(3, 3))[0] == "barred"
