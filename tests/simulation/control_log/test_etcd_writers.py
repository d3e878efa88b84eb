"""An outside etcd has a writer that is no member."""

import asyncio
import hashlib

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Beyond
from efface.cluster.control.key_withdrawal import GRACE_S
from efface.cluster.control.store import Tip
from tests.set_up import need
from tests.simulation.access.test_tokens import ask_as
from tests.simulation.control_log.test_restored_etcd import OUTSIDE_ETCD
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within

TOKEN = s.IssuedToken("tok-removed", "of the removed node")
ADDED = c.AddToken(TOKEN.id, hashlib.sha256(TOKEN.token.encode()).digest(), "admin", None, "admin")


def log_of(world, node):
    return world.machines[node].ends[Address(node, "log")].handlers[Beyond].__self__


def next_entry(etcd, **fields):
    tip, last = etcd.entries.tip, c.decode(etcd.entries.raw[-1])
    usual = {"position": tip.position + 1, "previous": tip.link, "commands": [ADDED], "proposals": ()}
    return c.encode(replace(last, **usual | fields))


async def is_accepted_anywhere(shop):
    for node in "n1", "n2", "n3":
        try:
            return bool(await ask_as(shop.clients, TOKEN, "whoami", node=node))
        except (Refused, Unavailable):
            pass
    return False


@pytest.mark.parametrize("way", ["unsigned", "signed", "as an earlier release", "as a fork", "no entry"])
@simulated(nodes=4, **OUTSIDE_ETCD)
async def test_a_token_that_a_removed_node_appends_to_an_outside_etcd_is_not_taken(shop, way):
    world, etcd = shop.world, shop.world.etcd
    await shop.store(record("a", "text", who="ada"))
    its_store, logs = log_of(world, "n4")._store, [log_of(world, node) for node in ("n1", "n2", "n3")]
    await shop.ask("remove_node", id="n4")
    await reach("n4 to be withdrawn", lambda: "n4" in etcd.state.admissions.withdrawn)
    fields = {"as an earlier release": {"format": 1}, "as a fork": {"previous": bytes(32)}}.get(way, {})
    while True:
        tip, raw = etcd.entries.tip, b"junk" if way == "no entry" else next_entry(etcd, **fields)
        store = its_store if way == "signed" else etcd.client("n4")
        etcd.entries.on_append = lambda _: None
        if (await store.append(tip, raw, c.link_of(raw))).link == c.link_of(raw):
            break
    assert not await within(10, lambda: is_accepted_anywhere(shop))
    assert [log.tip for log in logs] == [tip] * 3 and log_of(world, "n1") is logs[0]
    assert f"has signed entry {tip.position + 1} in etcd" in " ".join(world.notes)
    etcd.restore(tip.position)
    await shop.through("n1").erase("ada")


async def forge_the_past_of_n5(shop, stop=None, after_s=0.0):
    """n5 is down while n4 is withdrawn, and n4 then signs the entry that n5 lacks first. Gives the tip before that."""
    world, etcd = shop.world, shop.world.etcd
    its_store = log_of(world, "n4")._store
    await shop.ask("remove_node", id="n4")
    node = etcd.state.nodes["n4"]
    await reach("n4 to be removed", lambda: etcd.state.is_destroyed(node.secret) and node.state == "removed")
    await asyncio.sleep(after_s)
    tip = log_of(world, "n5").tip
    need("n4" not in etcd.state.admissions.withdrawn, "n5 to miss the withdrawal")
    (stop or world.machines["n5"].kill)()
    await reach("n4 to be withdrawn", lambda: "n4" in log_of(world, "n1").state.admissions.withdrawn)
    raw = b""
    while etcd.entries.tip.link != c.link_of(raw):
        etcd.restore(tip.position)
        await its_store.append(tip, raw := next_entry(etcd), c.link_of(raw))
    return tip


@simulated(nodes=5, **OUTSIDE_ETCD)
async def test_a_node_that_was_down_during_a_removal_takes_no_entry_that_the_removed_node_has_put_in_its_past(shop):
    world, etcd, tip = shop.world, shop.world.etcd, await forge_the_past_of_n5(shop)
    world.machines["n5"].start()
    await asyncio.sleep(10)
    assert "n4" in log_of(world, "n5").state.admissions.withdrawn
    assert not any(ADDED.token_hash in log_of(world, node).state.tokens for node in ("n1", "n2", "n5"))
    etcd.restore(tip.position)


@simulated(nodes=5, **OUTSIDE_ETCD)
async def test_a_node_that_missed_a_removal_and_reaches_no_peer_takes_no_token_from_the_removed_node(shop):
    await forge_the_past_of_n5(shop)
    for node in "n1", "n2", "n3":
        shop.world.machines[node].kill()
    shop.world.machines["n5"].start()
    await reach("n5 to listen", lambda: shop.world.machines["n5"].services)
    assert not await within(20, lambda: ADDED.token_hash in log_of(shop.world, "n5").state.tokens)
    with pytest.raises((Refused, Unavailable)):
        await ask_as(shop.clients, TOKEN, "cluster", node="n5")


@pytest.mark.parametrize("after_s", [0, GRACE_S - 1])  # with the second, its log is still fresh when it thaws
@simulated(nodes=5, **OUTSIDE_ETCD)
async def test_a_node_that_was_frozen_during_a_removal_takes_no_entry_from_the_removed_node(shop, after_s):
    await forge_the_past_of_n5(shop, shop.world.machines["n5"].freeze, after_s)
    for node in "n1", "n2", "n3":
        shop.world.machines[node].kill()
    shop.world.machines["n5"].thaw()
    assert not await within(20, lambda: ADDED.token_hash in log_of(shop.world, "n5").state.tokens)


@simulated(nodes=5, **OUTSIDE_ETCD)
async def test_a_node_that_was_cut_off_during_a_removal_takes_no_entry_from_the_removed_node(shop):
    """It reaches etcd again, and still no peer."""

    def cut():
        shop.cut(*(("n5", node) for node in ("n1", "n2", "n3", "n4")))
        shop.world.machines["n5"].freeze()

    await forge_the_past_of_n5(shop, cut)
    shop.world.machines["n5"].thaw()
    assert not await within(20, lambda: ADDED.token_hash in log_of(shop.world, "n5").state.tokens)


@simulated(**OUTSIDE_ETCD)
async def test_no_node_gives_its_log_up_for_a_tip_that_no_signed_entry_bears_out(shop):
    await shop.store(record("a", "text", who="ada"))
    entries = shop.world.etcd.entries
    true, entries.tip = entries.tip, Tip(entries.tip.position, bytes(32))
    await asyncio.wait([shop.world.spawn(attempt(shop.try_to_erase("ada")))], timeout=10)
    assert "has forked" not in " ".join(shop.world.notes)
    entries.tip = true
    await shop.erase("ada")
