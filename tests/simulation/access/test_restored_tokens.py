"""A restore gives its new admin token the id of the founding one."""

import asyncio
import hashlib

from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation import world
from tests.simulation.access.test_tokens import ask_as
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


@simulated()
async def test_a_restored_clusters_admin_token_works_though_its_id_was_revoked_in_an_earlier_rotation(
    shop, monkeypatch
):
    rotated, restored = await shop.ask("create_token", s.NewToken("admin")), s.IssuedToken("", "of the restore")
    monkeypatch.setattr(world, "TOKEN", rotated.token.encode())
    await shop.ask("revoke_token", id="admin")
    await shop.store(record("r", "text"))
    taken = await shop.snapshot()
    shop.world.config = replace(shop.world.config, admin_token_hash=hashlib.sha256(restored.token.encode()).digest())
    await shop.restore(taken)
    await shop.settle()
    alone, *others = shop.world.machines
    await shop.store(s.Record("new", ["ada"], [s.Chunk("with no vector")]))
    monkeypatch.setattr(world, "TOKEN", restored.token.encode())
    assert await shop.complete(*await reach("a job", shop.lease)) == ["stored"]
    shop.lose(*others)
    await asyncio.sleep(6)
    assert not (await ask_as(shop.clients, restored, "cluster", node=alone)).healthy
