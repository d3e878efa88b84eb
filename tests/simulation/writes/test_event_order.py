"""The order of a record's events on whole nodes. tests/shard/test_events.py tries every order on the rule alone."""

import pytest
from msgspec.structs import replace

from efface.api import limits
from efface.api import schemas as s
from efface.client.expiring import deletions
from efface.shard.writes import events, pending, records, updates
from tests.simulation.redactions import first_version, redacted, result_of, ticket
from tests.simulation.scripted import simulated
from tests.simulation.steps import calls_by_step


async def told(shop, *sent):
    return [(await result_of(shop, record)).status for record in sent]


def patch(revision, **meta):
    return s.Record("t", meta=meta, revision=revision, patch=True)


@pytest.mark.parametrize("last", [ticket("t", "second", 2, "ann"), redacted("t")])
@simulated(nodes=1)
async def test_an_expiry_outlasts_a_repeat_but_not_the_next_event(shop, last):
    await shop.store(first_version("t"), last)
    assert await told(shop, *deletions([await shop.ask("get_record", id="t")]), last) == ["stored", "stale"]
    assert await shop.text("t") is None
    assert await told(shop, ticket("t", "third", 3, "ann")) == ["stored"]


@simulated(nodes=1)
async def test_a_change_with_no_revision_outlasts_a_repeat_also_after_a_restore(shop):
    await shop.store(first_version("t"), patch(None, hold=True))
    await shop.restore(await shop.snapshot())
    await shop.store(first_version("t"))
    assert (await shop.ask("get_record", id="t")).meta["hold"]
    assert await told(shop, s.Record("t", deleted=True), first_version("t")) == ["stored", "stale"]


@simulated(nodes=1)
async def test_a_patch_that_overtakes_other_events_keeps_only_its_own_fields(shop):
    await shop.store(first_version("t"), patch(6, status="solved"))
    assert await told(shop, patch(3, status="open", team="x"), ticket("t", "second", 2, "ann")) == ["stored"] * 2
    stored = await shop.ask("get_record", id="t")
    assert (stored.meta, stored.revision) == ({"note": "second", "status": "solved", "team": "x"}, 6)
    await shop.store(s.Record("t", deleted=True, revision=4))
    assert (await shop.text("t"), await shop.found("second")) == (None, [])
    await shop.store(ticket("t", "fifth", 5, "newcomer"))
    assert (await shop.ask("get_record", id="t")).meta == {"note": "fifth", "status": "solved"}


@simulated(nodes=1)
async def test_a_registered_row_outranks_an_earlier_deletion_or_redaction(shop):
    def row(revision):
        return s.Record("t", ["ann"], revision=revision, register=True)

    await shop.store(row(1), row(5))
    assert await told(shop, s.Record("t", deleted=True, revision=3), redacted("t")) == ["stale", "stale"]
    assert await told(shop, row(5), s.Record("t", deleted=True, revision=5), row(5)) == ["stored", "stored", "unknown"]
    assert await told(shop, row(6)) == ["stored"]


@pytest.mark.parametrize("last", [redacted("t"), s.Record("t", chunks=[s.Chunk("clean")], revision=2, patch=True)])
@simulated(nodes=1, builtin_workers=False)
async def test_a_writer_can_bring_the_vectors_of_a_new_model_at_the_stored_revision(shop, last):
    await shop.store(first_version("t"), last)
    await shop.ask("reembed", s.Reembed(model="next", dim=2))
    old = await shop.ask("get_record", id="t")
    again = s.Record("t", old.subjects, [s.Chunk("clean", [0.0, 1.0])], old.suggest, old.meta, revision=old.revision)
    assert (await shop.ask("write_records", s.WriteRecords([again], model="next"))).results[0].status == "stored"
    assert [hit.record for hit in (await shop.ask("search", s.Search([0.0, 1.0], model="next"))).hits] == ["t"]


@simulated(nodes=1)
async def test_a_patched_meta_is_measured_as_a_written_one_is(shop):
    orders = list(range(10**8, 10**8 + 7000))  # 70 KB as JSON, and 35 KB as MessagePack
    await shop.store(s.Record("t", ["ann"], meta={"orders": orders}))
    assert await told(shop, patch(None, status="closed"), patch(None, more=orders)) == ["stored", "too_large"]


@simulated(nodes=1, builtin_workers=False)
async def test_many_patches_of_a_large_record_go_in_steps_and_do_not_each_encode_it(shop):
    chunks = [s.Chunk(f"word{n}") for n in range(1000)]
    await shop.store(s.Record("t", ["ann"], chunks, meta={f"k{n}": n for n in range(4500)}))
    patches = [patch(n, views=n) for n in range(limits.BATCH)]
    applied = await calls_by_step(shop.world, shop.store(*patches), lambda at: at.f_code is events.apply.__code__)
    assert (sum(applied), max(applied) < 200) == (len(patches), True)
    later = [replace(each, revision=each.revision + limits.BATCH) for each in patches]
    encoded = await calls_by_step(shop.world, shop.store(*later), lambda at: at.f_code is updates.revised.__code__)
    assert 0 < sum(encoded) < 20


@simulated(nodes=1)
async def test_a_write_whose_second_half_another_task_has_stored_is_answered(shop, monkeypatch):
    async def finish_late(write, plan):
        await pending.finish_all(write._primary)
        await finish_own(write, plan)

    await shop.store(first_version("t"))
    finish_own = records._Write._finish_own
    monkeypatch.setattr(records._Write, "_finish_own", finish_late)
    assert [each.status for each in (await shop.put(ticket("t", "second", 2, "newcomer"))).results] == ["stored"]


@simulated(nodes=1)
async def test_an_event_from_before_the_removals_that_a_record_has_forgotten_is_refused(shop):
    def patch(revision, **fields):
        return s.Record("t", patch=True, revision=revision, **fields)

    await shop.store(s.Record("t", ["ann"], [s.Chunk("first")], revision=1))
    for revision in range(10, 20):
        keys = [f"{revision} {number:0100}" for number in range(100)]
        await shop.store(
            patch(
                revision, meta=dict.fromkeys(keys), chunks=[s.Chunk("later")], suggest=[], upsert=True, subjects=["ann"]
            )
        )
    before = await shop.ask("get_record", id="t")
    [late] = (await shop.put(patch(5, meta={"state": "closed"}))).results
    assert (late.status, late.reason) == ("unordered", "too_late") and "revision" in late.message
    assert await shop.ask("get_record", id="t") == before
    await shop.store(patch(19, meta={"state": "closed"}))


SECOND = 1_772_445_600  # 2026-03-02 10:00:00
COARSE_AND_FINE = [(SECOND, 10**3), (SECOND, 10**6), (SECOND * 10**3, 10**9), (20260302100000, 10**6), (20260302, 1)]


@pytest.mark.parametrize(("stored", "unit"), COARSE_AND_FINE)
@simulated(nodes=1)
async def test_an_older_event_does_not_win_by_counting_in_a_finer_unit(shop, stored, unit):
    older, same, later = ((SECOND + days * 86400) * unit for days in (-1, 0, 1))
    await shop.store(ticket("t", "second", stored, "ann"), s.Record("gone", deleted=True, revision=stored))
    await shop.store(first_version("r"))
    await shop.put(replace(redacted("r"), revision=stored))
    for event in ticket("t", "first", older, "bob"), s.Record("t", deleted=True, revision=older):
        assert "one unit" in (await result_of(shop, event)).message
    assert await told(shop, replace(ticket("t", "clean", older, "ann"), redact=True)) == ["stale"]
    for name in "gone", "r":
        assert await told(shop, *(ticket(name, "first", at, "ann") for at in (older, same))) == ["stale"] * 2
    assert [await shop.text(name) for name in ("t", "gone", "r")] == ["second", None, "clean"]
    assert (await shop.ask("get_record", id="t")).subjects == ["ann", "bob"]

    # The source changes its unit. A part that still has the earlier one keeps its place.
    await shop.store(patch(later, state="closed"))
    assert await told(shop, ticket("t", "first", older, "ann"), ticket("t", "again", same, "ann")) == [
        "stale",
        "stored",
    ]


@simulated(nodes=1)
async def test_a_later_event_in_a_coarser_unit_is_not_stored_in_part(shop):
    def upsert(text, revision, **meta):
        return replace(ticket("t", text, revision, "ann"), patch=True, upsert=True, meta=meta)

    await shop.store(upsert("first", SECOND * 10**6))
    result = await result_of(shop, upsert("second", SECOND + 60, state="closed"))
    assert result.status == "stale" and "one unit" in result.message
