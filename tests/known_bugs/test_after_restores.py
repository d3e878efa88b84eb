"""A restore misdates its loss, or a repeated write does not mend it."""

from datetime import datetime

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.simulation.bundle.test_recovery_records import restored
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@known_bug("fast_clock_misdates_lost_writes")
@simulated()
async def test_one_fast_clock_does_not_date_a_snapshot_ahead(shop):
    await shop.store(record("r", "text"))
    shop.world.machines["n1"].skew_ms += 3_600_000
    await shop.through("n1").ask("create_snapshot")
    listed = (await shop.ask("list_snapshots")).snapshots
    newest_s = max(datetime.fromisoformat(one.created_at).timestamp() for one in listed)
    assert newest_s < next(iter(shop.world.machines["n2"].envs.values())).wall_ms() / 1000 + 60


@known_bug("registration_after_restore_drops_subject")
@simulated()
async def test_a_registration_lists_a_subject_again_whom_a_restore_has_lost(shop):
    await shop.store(record("r", "text", who="ann"))
    taken, registration = await shop.snapshot(), s.Record("r", ["ann", "cy"], register=True)
    await shop.store(registration)
    await restored(shop, taken)
    await shop.store(registration)
    assert sorted((await shop.ask("get_record", id="r")).subjects) == ["ann", "cy"]
