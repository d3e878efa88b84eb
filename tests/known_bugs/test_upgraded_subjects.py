"""What the upgrade's pass cannot tell from the log of release 1d888f0."""

from efface.cluster.etcd.calls import Standing
from tests.known_bugs.marks import known_bug
from tests.simulation.earlier import founded_by, upgrade
from tests.simulation.plain import record
from tests.simulation.test_upgrade_pass import log_subject


@known_bug("pass_counts_failed_subjects")
@founded_by(2)
async def test_a_subject_that_failed_before_a_bare_majoritys_start_takes_no_record_after_the_upgrade(shop):
    await shop.store(record("r", "text", who="bob"))
    await log_subject(shop, "r", "lin")  # as a write does before it fails
    for machine in shop.world.machines.values():
        machine.kill()
        machine.standing = Standing(unvouched=True)
        machine.start()
    await shop.settle()
    await upgrade(shop)
    await shop.certificate(await shop.erase("lin"))
    assert await shop.found("text") == ["r"]
