"""What a restore from both sides of a give-up cannot put in order."""

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_folder_forks import lose


@known_bug("old_registration_shadows_lost_write")
@simulated(nodes=7)
async def test_a_registration_by_an_earlier_release_hides_no_lost_record(shop):
    restore = await lose(shop, record("r", "lost", who="ann"))
    await shop.store(s.Record("r", ["ann"]))  # release 0.2.0 stored a registration as this empty write
    await restore()
    assert await shop.text("r") == "lost"
