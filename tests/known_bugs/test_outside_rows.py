"""A purger drops a write, or waits for ever."""

import pytest

from efface.client import Chunk, Record
from efface.outside import Fields, Purger
from efface.outside.memory import MemoryStore
from efface.outside.store import StoreError
from tests.known_bugs.marks import known_bug
from tests.outside.test_held_rows import tickets_and_comments
from tests.set_up import need

UNIX_S = 1_790_000_007


@pytest.fixture
def sweep(client, tenant):
    def run(rows, **fields):
        """Returns what the purger finds at fault."""
        client.put_custodian(tenant, [tenant])
        purger = Purger(client, tenant, MemoryStore(rows, Fields(tenant=tenant, **fields)))
        try:
            purger.run_once()
        except StoreError as fault:
            return str(fault)
        return None

    yield run
    client.retire_custodian(tenant, abandon=True)


@known_bug("takeover_bars_first_import")
def test_a_sweep_does_not_fix_the_unit_of_the_sources_revisions(client, tenant, sweep):
    row = {"ticket": "T-1", "person": "ada", "updated_at": UNIX_S * 10**6}  # as from a `timestamptz`
    sweep({"row": row}, record="ticket", subjects=("person",), revision="updated_at")
    need(client.get_record(tenant, "T-1"), "the row to be registered")
    later = Record("T-1", ["ada"], [Chunk("my parcel has come")], revision=UNIX_S + 3600)
    assert client.put_records(tenant, [later])[0].status == "stored"


@known_bug("impersonal_source_stops_erasures")
def test_a_row_that_was_made_from_an_impersonal_record_is_no_fault(client, tenant, sweep):
    records = [Record("T-1", ["ada"], [Chunk("late")]), Record("kb", [], [Chunk("five days")], impersonal=True)]
    client.put_records(tenant, records)
    sources = [{"id": each.id, "subjects": each.subjects} for each in records]
    assert not sweep({"answer": {"sources": sources}}, sources="sources")


@known_bug("retired_custodian_stops_cascades")
def test_no_erasure_waits_for_a_retired_custodian_beside_two_others(cluster):
    with tickets_and_comments(cluster) as (client, name, db, tickets, _):
        client.retire_custodian(f"{name}-comments", abandon=True)
        cache = MemoryStore({}, Fields(tenant=name, record="id", subjects=("person",)))
        client.put_custodian(f"{name}-cache", [name], store=cache.fingerprint)
        db.execute("INSERT INTO comments VALUES ('T-1', 'bob')")
        client.put_hold(name, "LIT-1", "zed")
        client.erase(name, "bob")
        assert not tickets.run_once(check=True).fault


@known_bug("later_hold_keeps_row_of_erased")
def test_an_unread_row_goes_with_a_person_who_was_erased_before_the_hold(client, tenant, sweep):
    client.put_records(tenant, [Record("T-0", ["bob"], [Chunk("Hello")])])
    client.erase(tenant, "bob")
    client.put_hold(tenant, "LIT-1", "ann")
    sweep(rows := {"row": {"ticket": "T-1", "from": "bob", "to": "ann"}}, record="ticket", subjects=("from", "to"))
    client.release_hold(tenant, "LIT-1")
    assert not rows
