"""A node with no majority still says what is wrong, and never to a token that has been revoked."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.bundle import succession
from efface.bundle.tail import Bundle
from tests.simulation.access.test_tokens import ask_as, refusal
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import bundle_away
from tests.simulation.proof.test_eviction import cut_off
from tests.simulation.scripted import reach, simulated


async def revoke_one_of_two_behind_n3(shop):
    revoked, kept = [await shop.ask("create_token", s.NewToken("admin")) for _ in range(2)]
    await ask_as(shop.clients, revoked, "whoami", node="n3")
    cut_off(shop, "n3")
    assert await ask_as(shop.clients, revoked, "cluster", node="n3")
    await shop.through("n1").ask("revoke_token", id=revoked.id)
    return revoked, kept


@pytest.mark.parametrize("call", ["cluster", "metrics", "recover"])
@pytest.mark.parametrize("later_s", [0, 600])
@simulated()
async def test_a_node_that_is_cut_off_takes_no_revoked_token(shop, call, later_s):
    revoked, kept = await revoke_one_of_two_behind_n3(shop)
    await asyncio.sleep(later_s)
    request = s.Empty() if call == "recover" else None
    assert await refusal(ask_as(shop.clients, revoked, call, request=request, node="n3")) == "unauthorized"
    assert not (await ask_as(shop.clients, kept, "cluster", node="n3")).healthy
    assert "efface_freshness_failures_total" in await ask_as(shop.clients, kept, "metrics", node="n3")


@pytest.mark.parametrize("unmounted", [False, True])
@simulated()
async def test_a_node_that_has_lost_the_bundle_too_takes_no_token(shop, unmounted):
    revoked, kept = await revoke_one_of_two_behind_n3(shop)
    with bundle_away(shop.world, "n3", unmounted=unmounted):
        for token in revoked, kept:
            with pytest.raises(Unavailable, match=r"neither a majority .* nor the recovery bundle"):
                await ask_as(shop.clients, token, "cluster", node="n3")
    assert await ask_as(shop.clients, kept, "cluster", node="n3")
    with bundle_away(shop.world, "n3", unmounted=unmounted):
        assert await refusal(ask_as(shop.clients, revoked, "cluster", node="n3")) == "unauthorized"


@simulated()
async def test_a_bundle_that_was_begun_under_the_mount_point_speaks_for_no_token(shop):
    """A founder leaves one there if it starts before the shared storage is mounted."""
    revoked, _ = await revoke_one_of_two_behind_n3(shop)
    with bundle_away(shop.world, "n3", unmounted=True):
        local = shop.world.machines["n3"].mounts[shop.bundle.place]
        await succession.begin(Bundle.of(shop.world.config, local), None)
        with pytest.raises(Unavailable, match=r"neither a majority .* nor the recovery bundle"):
            await ask_as(shop.clients, revoked, "cluster", node="n3")


@simulated()
async def test_a_node_that_is_cut_off_follows_the_bundle_to_its_new_place(shop):
    token = await shop.ask("create_token", s.NewToken("admin"))
    await ask_as(shop.clients, token, "whoami", node="n3")
    await shop.snapshot()
    cut_off(shop, "n3")
    shop.world.stores["/new"] = SlowStore("/new", shop.world.random)
    await shop.through("n1").ask("move_snapshots", s.Places(None, "/new"))
    await reach("the move", lambda: shop.world.etcd.state.settings.values["bundle_path"] == "/new")
    await shop.through("n1").ask("revoke_token", id=token.id)
    assert await refusal(ask_as(shop.clients, token, "cluster", node="n3")) == "unauthorized"


@pytest.mark.parametrize("has_snapshot", [False, True])
@simulated()
async def test_a_cut_off_node_that_sees_an_abandoned_bundle_takes_no_revoked_token(shop, has_snapshot):
    token, majority = await shop.ask("create_token", s.NewToken("admin")), shop.through("n1")
    if has_snapshot:
        await shop.snapshot()
    await ask_as(shop.clients, token, "cluster", node="n3")
    cut_off(shop, "n3")
    shop.world.stores["/new"] = SlowStore("/new", shop.world.random)
    with bundle_away(shop.world, "n1", "n2"):
        await majority.ask("move_snapshots", s.Places(None, "/new", abandon=True))
        await reach("the move to end", lambda: not shop.world.etcd.state.snapshots.moving)
        await majority.ask("revoke_token", id=token.id)
        with pytest.raises(Unavailable, match=r"neither a majority .* nor the recovery bundle"):
            await ask_as(shop.clients, token, "cluster", node="n3")
