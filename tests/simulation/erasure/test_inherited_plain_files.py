"""A restore that turns `encrypt` on keeps the plain files, and all the care that they need."""

import contextlib
from unittest.mock import patch

from efface.base.config import shared
from efface.bundle.stores.objects import ArchiveError
from tests.set_up import need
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


def test_versioning_holds_up_no_erasure_among_the_sealed_snapshots_of_an_earlier_release():
    def without_encrypt(config, in_file=shared.in_file):
        return {name: value for name, value in in_file(config).items() if name != "encrypt"}

    async def keeps_versions(_):
        raise ArchiveError("it keeps old versions")

    @simulated()
    async def script(shop):
        await shop.store(record("a", "text", who="ada"), record("b", "text"))
        taken = await shop.snapshot()
        need("encrypt" not in shop.world.etcd.state.settings.values, "a log that does not say how files are written")
        until_the_loss.close()
        await shop.restore(taken)
        await shop.settle()
        shop.archive.require_no_history = keeps_versions
        status = await shop.status_after(60, await shop.erase("ada"))
        assert status.state == "complete", status.waiting_on

    with contextlib.ExitStack() as until_the_loss:
        until_the_loss.enter_context(patch.object(shared, "in_file", without_encrypt))
        script()
