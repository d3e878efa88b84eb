"""A certificate says what is not so."""

from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated
from tests.simulation.test_bystanders import erase_ada_during_another_purge, restart


@known_bug("bystander_lost_in_a_crash")
@simulated()
async def test_a_person_is_listed_though_all_replicas_crash_just_after_the_record_is_purged(shop):
    await erase_ada_during_another_purge(shop, restart)
    await shop.certificate(erasure := await shop.erase("ben"))
    assert (await shop.ask("get_erasure", id=erasure)).found is not False
