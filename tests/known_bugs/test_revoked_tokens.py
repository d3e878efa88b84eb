"""What is left of a token once it is revoked."""

import asyncio
import contextlib

from efface.api import limits
from efface.api import schemas as s
from efface.base.errors import Refused
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.scripted import simulated


@known_bug("revoked_tokens_stay")
@simulated(nodes=1)
async def test_the_ids_of_revoked_tokens_do_not_pile_up_in_every_process(shop, monkeypatch):
    monkeypatch.setattr(limits, "TOKENS", 5)
    revoked = []
    with contextlib.suppress(Refused):  # a limit on them would do
        for _ in range(100 * limits.TOKENS):
            token = await shop.ask("create_token", s.NewToken("read", shop.name))
            await shop.ask("revoke_token", id=token.id)
            revoked.append(token.id)
    need(revoked, "a revocation")
    await asyncio.sleep(120)
    state = repr(shop.world.machines["n1"].services[0][1].state)
    assert sum(each in state for each in revoked) < 50 * limits.TOKENS
