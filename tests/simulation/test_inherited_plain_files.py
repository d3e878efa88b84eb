"""A restore that turns `encrypt` on keeps the plain files, and all the care that they need."""

from efface.bundle.stores.objects import ArchiveError
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@simulated(encrypt=False)
async def test_no_erasure_completes_while_a_bucket_keeps_versions_of_inherited_plain_files(shop):
    async def keeps_versions(_):
        raise ArchiveError("it keeps old versions")

    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    snapshot = await shop.snapshot()
    shop.configure(encrypt=True)
    await shop.restore(snapshot)
    await shop.settle()
    shop.archive.require_no_history = keeps_versions
    status = await shop.status_after(60, erasure := await shop.erase("ada"))
    assert status.state != "complete" and "old versions" in str(status.waiting_on)
    del shop.archive.require_no_history
    assert ("snapshots", "verified") in await shop.outcomes(erasure)
