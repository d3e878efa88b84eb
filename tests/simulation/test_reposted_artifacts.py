"""The snapshots' verifier owes no artifact that the purge saw alive."""

from efface.api import schemas as s
from efface.snapshots.erase.custody import ArchiveCustodian
from tests.simulation.plain import record, summary
from tests.simulation.sabotage import counted
from tests.simulation.scripted import simulated


@simulated(nodes=1)
async def test_an_artifact_that_comes_and_goes_during_a_purge_is_no_leftover(shop, monkeypatch):
    purge, posted, deleted = ArchiveCustodian.purge, summary("s", ["b"], "text"), s.Artifact("s", deleted=True)

    async def purge_while_it_is_back(custodian, debt):
        monkeypatch.undo()
        await shop.store(posted)
        await purge(custodian, debt)
        await shop.store(deleted)

    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.store(posted)
    await shop.snapshot()
    await shop.store(deleted)
    monkeypatch.setattr(ArchiveCustodian, "purge", purge_while_it_is_back)
    await shop.certificate(await shop.erase("ada"))
    assert not await counted(shop.world, "n1", "efface_leftovers_found_total")
