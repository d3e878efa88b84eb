"""An artifact's id that is used again while the snapshots are purged."""

import asyncio

from efface.api import schemas as s
from efface.snapshots.custody import ArchiveCustodian
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import scenario


async def erase(plain, subject):
    return (await plain.ask("erase", s.Erase([s.Target(subject=subject)]))).erasures[0].id


async def completed(plain, erasure):
    while (await plain.ask("get_erasure", id=erasure)).state != "complete":
        await asyncio.sleep(0.1)


def test_an_id_that_is_posted_again_before_the_purge_is_no_leftover(monkeypatch):
    purge = ArchiveCustodian.purge

    @scenario(builtin_workers=False)
    async def script(clients):
        plain, marked, posted = Plain(clients), asyncio.Event(), asyncio.Event()
        await plain.store(record("hers", "hello", who="ada"), record("his", "hello"), record("other", "hello"))
        await plain.store(summary("digest", ["hers", "his"], "of both"))
        await completed(plain, await erase(plain, "of his"))  # so its row has no sources by which it could go
        snapshot = (await plain.ask("create_snapshot")).id
        while (await plain.ask("get_snapshot", id=snapshot)).state == "running":
            await asyncio.sleep(0.1)

        await completed(plain, await erase(plain, "ada"))
        assert not await plain.lease("summary")  # which finds that it has no parent left

        async def after_the_post(custodian, debt):
            marked.set()
            await posted.wait()
            return await purge(custodian, debt)

        monkeypatch.setattr(ArchiveCustodian, "purge", after_the_post)
        erasure = await erase(plain, "somebody else")
        await marked.wait()
        await plain.store(summary("digest", ["other"], "anew"))
        posted.set()
        await completed(plain, erasure)
        assert await plain.text("digest") == "anew"

    script()
