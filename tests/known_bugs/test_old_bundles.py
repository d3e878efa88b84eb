"""An old copy of one of the bundle's objects passes for the present one."""

from efface.proof.documents import RESTORE
from tests.known_bugs.marks import known_bug
from tests.simulation import restoring
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_facts import sheets_of
from tests.simulation.test_following import deletion


@known_bug("old_bundle_passes_for_original")
@simulated()
async def test_a_binder_that_is_put_back_alone_does_not_pass_for_the_latest(shop):
    await shop.store(record("a", "secret"), record("b", "text"))
    taken, old = await shop.snapshot(), sheets_of(shop)
    await shop.store(deletion("a"))
    restoring.destroy(shop.world)
    shop.bundle.objects.update(old)
    shop.world.trusts_backups = True  # a restore that needs this word says so in each certificate
    if await shop.try_to_restore(taken):
        await shop.settle()
        custodians = (await shop.certificate(await shop.erase("of b")))["custodians"]
        assert any(each["kind"] == RESTORE for each in custodians) or not await shop.found("secret")
