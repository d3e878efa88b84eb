"""One tenant's tokens cost no other tenant anything."""

import asyncio

import pytest

from efface.api import limits
from efface.api import schemas as s
from efface.base.errors import Refused
from tests.simulation.scenarios import scenario


@scenario(workers=1)
async def test_a_tenant_has_only_so_many_tokens_and_revoking_one_leaves_the_others_known(clients):
    world, (_, service) = clients.world, clients.world.machines["n1"].services[0]

    async def create(tenant: str) -> s.IssuedToken:
        return await world.ask("create_token", request=s.NewToken("read", tenant), node="n1")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(limits, "TENANT_TOKENS", 3)
        outcomes = await asyncio.gather(*(create("greedy") for _ in range(8)), return_exceptions=True)
        made = [each for each in outcomes if isinstance(each, s.IssuedToken)]
        assert len(made) == 3
        assert {each.code for each in outcomes if isinstance(each, Refused)} == {"too_many_tokens"}
        neighbours = (await create("neighbour")).token.encode()
        grant = service.grant(neighbours)
        assert service.grant(made[0].token.encode())
        await world.ask("revoke_token", id=made[0].id, node="n1")
        assert service.grant(made[0].token.encode()) is None
        assert service.grant(neighbours) is grant
        await create("greedy")
