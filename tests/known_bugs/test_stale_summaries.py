"""A summary does not follow its records."""

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.test_following import deletion
from tests.simulation.test_revived_records import summarised


@known_bug("summary_of_old_revision_stays_stale")
@simulated(nodes=1)
async def test_a_summary_that_cites_an_old_revision_is_refused_or_follows_the_edit(shop):
    await shop.store(record("r", "refund denied", revision=1))
    await shop.store(record("r", "refund granted", revision=2))
    await shop.put(summary("s", [], "refund denied", s.Parent(record="r", revision=1)))
    await summarised(shop)
    assert await shop.text("s") in (None, "refund granted")


@known_bug("revived_record_in_two_summaries")
@simulated(nodes=1, shards=2)
async def test_a_moved_record_that_is_deleted_and_written_again_is_in_one_nightly_summary(shop):
    def tickets(revision):
        return [record(f"r{number}", f"first {number}", revision=revision) for number in range(20)]

    await shop.store(*tickets(1))
    before = need(await summarised(shop), "a nightly summary")
    await shop.spread(2)
    await shop.store(*(deletion(each.id, revision=2) for each in tickets(2)))
    await shop.store(*tickets(3))
    await summarised(shop)
    assert await summarised(shop) == before
