"""An artifact's id that is used again while the snapshots are purged."""

import asyncio

from efface.api import schemas as s
from efface.proof.custody import Clean
from efface.snapshots.erase.custody import ArchiveCustodian
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import scenario


def test_an_id_that_is_posted_again_before_the_purge_is_no_leftover(monkeypatch):
    purge, verify, verdicts = ArchiveCustodian.purge, ArchiveCustodian.verify, []

    async def noted(custodian, debt, mark):
        verdicts.append(await verify(custodian, debt, mark))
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

        async def after_the_post(custodian, debt):
            marked.set()
            await posted.wait()
            return await purge(custodian, debt)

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
