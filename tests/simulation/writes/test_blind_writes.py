"""A write with no `seen`, `revision` or `if_version` may have been held up, so it replaces and undoes nothing."""

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated

TICKET = record("ticket", "new text", meta={"state": "open"})
NOTE = summary("note", ["ticket"], "new note")


async def send(shop, *items, **fields):
    kind = "records" if isinstance(items[0], s.Record) else "artifacts"
    return (await shop.ask(f"write_{kind}", {kind: items, **fields})).results


async def statuses(shop, *items, **fields):
    return [result.status for result in await send(shop, *items, **fields)]


async def refusal(shop, *items):
    with pytest.raises(Refused) as refused:
        await send(shop, *items)
    assert (refused.value.status, refused.value.code) == (409, "unordered")
    return refused.value.message


async def stored(shop):
    return await shop.ask("get_record", id="ticket"), await shop.ask("get_artifact", id="note")


@pytest.mark.parametrize(
    "late",
    [
        record("ticket", "old text", who="another"),
        s.Record("ticket", meta={"state": "new"}, patch=True),
        s.Record("ticket", ["of ticket"], meta={"more": 1}, patch=True, upsert=True),
        s.Record("ticket", deleted=True),
        summary("note", ["ticket"], "old note"),
        summary("note", ["other"]),
        s.Artifact("note", deleted=True),
    ],
    ids=["write", "patch", "upsert", "deletion", "artifact", "recipe", "artifact's deletion"],
)
@simulated(nodes=1)
async def test_a_late_write_without_seen_replaces_no_later_one(shop, late):
    assert await statuses(shop, TICKET, record("other", "text")) + await statuses(shop, NOTE) == ["stored"] * 3
    before = await stored(shop)
    message = await refusal(shop, late)
    assert all(name in message for name in ("seen", "revision", "if_version"))
    assert await stored(shop) == before
    assert await statuses(shop, late, seen="*") == ["stored"]
    assert await stored(shop) != before


@simulated(nodes=1)
async def test_a_reply_flags_any_item_that_was_not_stored_and_is_an_error_if_none_was(shop):
    deletion, conflicting = s.Record("ticket", deleted=True), record("other", "text", if_version=7)
    assert not (await shop.ask("write_records", {"records": [TICKET]})).errors
    assert (await shop.ask("write_records", {"records": [conflicting]})).errors
    assert (await shop.ask("write_artifacts", {"artifacts": [summary("note", ["absent"])]})).errors
    assert (await refusal(shop, conflicting, deletion)).startswith("item 1: nothing was stored")
    assert await statuses(shop, deletion, dry_run=True) == ["unordered"]
    reply = await shop.ask("write_records", {"records": [deletion, record("other", "text")]})
    assert reply.errors and [result.status for result in reply.results] == ["unordered", "stored"]
    assert "seen" in reply.results[0].message


@simulated(nodes=1)
async def test_it_undoes_no_deletion(shop):
    await shop.store(TICKET, record("other", "text"))
    await shop.store(note := summary("note", ["other"], "text"))
    for item, deletion in (note, s.Artifact("note", deleted=True)), (TICKET, s.Record("ticket", deleted=True)):
        await shop.store(deletion)
        assert await statuses(shop, deletion) == ["stored"]
        await refusal(shop, item)
    assert await stored(shop) == (None, None)
    assert await statuses(shop, record("ticket", "anew", if_version=0)) == ["stored"]


@simulated(nodes=1)
async def test_what_replaces_nothing_or_has_an_order_needs_no_seen(shop):
    twice = record("ticket", "draft"), TICKET
    assert await statuses(shop, *twice, dry_run=True) == await statuses(shop, *twice) == ["stored"] * 2
    assert await statuses(shop, *twice, dry_run=True) == await statuses(shop, *twice) == ["unordered", "stored"]
    assert await statuses(shop, *reversed(twice)) == ["stored", "unordered"]
    assert await statuses(shop, summary("note", ["ticket"], "draft"), NOTE) == ["stored"] * 2
    assert await statuses(shop, NOTE) == ["stored"]
    [widened] = await send(shop, record("ticket", "new text", who="ben", meta=TICKET.meta))
    assert (await shop.ask("get_record", id="ticket")).subjects == ["of ticket", "ben"]
    ordered = record("ticket", "second", if_version=widened.version), record("ticket", "third", revision=3)
    assert await statuses(shop, *ordered) == ["stored"] * 2


@simulated(nodes=1)
async def test_the_id_of_an_artifact_that_an_erasure_removed_is_free(shop):
    await shop.store(TICKET, record("other", "text"))
    await shop.store(s.Artifact("note", "note", [s.Parent(record="other")], text="hers"))
    await shop.erase("of other")
    assert await statuses(shop, NOTE) == ["stored"]


@simulated(nodes=1)
async def test_a_first_content_or_a_first_vector_replaces_nothing(shop):
    bare = s.Record("ticket", TICKET.subjects, [s.Chunk("new text")], meta=TICKET.meta)
    for item in s.Record("ticket", TICKET.subjects, register=True), bare, TICKET, summary("note", ["ticket"]), NOTE:
        assert await statuses(shop, item) == ["stored"]
    other_vector = s.Record("ticket", TICKET.subjects, [s.Chunk("new text", NOTE.vector)], meta=TICKET.meta)
    await refusal(shop, other_vector)
    await shop.reembed()
    assert await statuses(shop, other_vector) == ["stored"]
