"""Where the name of an artifact outlives the person for whom it stands."""

from msgspec.structs import replace

from tests.known_bugs.marks import known_bug
from tests.simulation.archive import words_in_snapshots
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.words import make_word


@known_bug("snapshot_keeps_earlier_kind")
@simulated(nodes=1)
async def test_no_snapshot_keeps_an_earlier_kind_that_names_the_erased_person(shop):
    who = make_word("t", 1)
    await shop.store(record("hers", "secret", who=who), record("his", "kept"))
    await shop.store(replace(post := summary("digest", ["hers", "his"], "text"), kind=f"about/{who}"))
    await shop.snapshot()
    await shop.store(post)
    await shop.certificate(await shop.erase(who))
    assert who not in await words_in_snapshots(shop.world, unshown=True)


@known_bug("unstored_namesake_outlives_rebuild")
@simulated(nodes=1)
async def test_a_name_goes_with_a_person_whom_a_former_parent_gained_after_the_post(shop):
    await shop.store(record("hers", "secret", who="guest"), record("his", "kept"))
    await shop.store(summary("profile/u17", ["hers", "his"], "text"))
    await shop.store(record("hers", "secret", who="u17"))
    await shop.certificate(await shop.erase(record="hers"))
    await shop.certificate(await shop.erase("u17"))
    await shop.serve()
    assert await shop.text("profile/u17") is None
