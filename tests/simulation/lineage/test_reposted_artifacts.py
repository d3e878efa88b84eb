"""An artifact's id that is used again while the snapshots are purged."""

import asyncio

from efface.api import schemas as s
from efface.proof.custody import Clean
from efface.snapshots.erase.custody import ArchiveCustodian
from tests.simulation.plain import Plain, record, summary
from tests.simulation.sabotage import counted
from tests.simulation.scenarios import scenario
from tests.simulation.scripted import simulated


def test_an_id_that_is_posted_again_before_the_purge_is_no_leftover(monkeypatch):
    purge, verify, verdicts = ArchiveCustodian.purge, ArchiveCustodian.verify, []

    async def noted(custodian, purge_task, mark):
        verdicts.append(await verify(custodian, purge_task, mark))
        return verdicts[-1]

    monkeypatch.setattr(ArchiveCustodian, "verify", noted)

    @scenario(builtin_workers=False)
    async def script(clients):
        plain, marked, posted = Plain(clients), asyncio.Event(), asyncio.Event()
        await plain.store(record("hers", "hello", who="ada"), record("other", "hello"))
        await plain.store(summary("digest", ["other"], "the saved version, whose source lives"))
        snapshot = (await plain.ask("create_snapshot")).id
        while (await plain.ask("get_snapshot", id=snapshot)).state == "running":
            await asyncio.sleep(0.1)
        await plain.store(summary("digest", ["hers"], "the version that goes"))

        async def after_the_post(custodian, purge_task):
            marked.set()
            await posted.wait()
            return await purge(custodian, purge_task)

        monkeypatch.setattr(ArchiveCustodian, "purge", after_the_post)
        (erasure,) = (await plain.ask("erase", s.Erase([s.Target(subject="ada")]))).erasures
        await marked.wait()
        await plain.store(summary("digest", ["other"], "anew"))
        posted.set()
        while (await plain.ask("get_erasure", id=erasure.id)).state != "complete":
            await asyncio.sleep(0.1)
        assert await plain.text("digest") == "anew"
        assert set(map(type, verdicts)) == {Clean}

    script()


@simulated(nodes=1)
async def test_an_artifact_that_comes_and_goes_during_a_purge_is_no_leftover(shop, monkeypatch):
    purge, posted, deleted = ArchiveCustodian.purge, summary("s", ["b"], "text"), s.Artifact("s", deleted=True)

    async def purge_while_it_is_back(custodian, purge_task):
        monkeypatch.undo()
        await shop.store(posted)
        await purge(custodian, purge_task)
        await shop.store(deleted)

    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.store(posted)
    await shop.snapshot()
    await shop.store(deleted)
    monkeypatch.setattr(ArchiveCustodian, "purge", purge_while_it_is_back)
    await shop.certificate(await shop.erase("ada"))
    assert not await counted(shop.world, "n1", "efface_leftovers_found_total")
