"""The nodes are given another outside etcd, one at a time."""

import asyncio
import copy
from unittest.mock import patch

import pytest

from efface.base.tasks import attempt
from efface.cluster.bundling.appender import Appender
from tests.fakes.control_store import Entries
from tests.simulation.control_log.test_restored_etcd import OUTSIDE_ETCD, ask_no_voter
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


class Mover:
    def __init__(self, shop, is_copy):
        self.world, self.old, self.new, self.moved = shop.world, shop.world.etcd.entries, Entries(), set()
        if is_copy:
            self.new.raw, self.new.tip, self.new.nonces = list(self.old.raw), self.old.tip, dict(self.old.nonces)
        before, after = copy.copy(self.world.etcd), copy.copy(self.world.etcd)
        after.entries = self.new
        self.world.etcd.client = lambda node: (after if node in self.moved else before).client(node)

    def move(self, node):
        self.world.machines[node].kill()
        self.moved.add(node)
        self.world.machines[node].start()


@pytest.mark.parametrize("is_copy", [False, True])
@simulated(**OUTSIDE_ETCD)
async def test_only_the_etcd_of_most_voters_is_appended_to(shop, is_copy):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    mover = Mover(shop, is_copy)
    before = mover.new.tip
    mover.move("n1")
    for number in range(20):
        await shop.through("n2").erase(f"p{number}")
        await asyncio.sleep(0.5)
    await shop.through("n3").ask("put_settings", {"snapshot_keep": 30})
    assert mover.new.tip == before
    assert "another etcd than that of n2, n3" in " ".join(shop.world.notes)
    for node in "n2", "n3":
        mover.move(node)
        await shop.through("n1").erase(f"after {node}")
    assert mover.new.raw[: len(mover.old.raw)] == mover.old.raw
    shop.world.etcd.entries = mover.new
    await shop.certificate(await shop.erase("ada"))
    for node in shop.world.machines:
        assert (await shop.through(node).ask("get_settings"))["snapshot_keep"] == 30
        assert await shop.through(node).found("text") == ["b"]


@simulated(**OUTSIDE_ETCD)
async def test_a_node_leaves_a_fork_that_the_store_has_been_trimmed_past(shop):
    await shop.store(record("a", "text", who="ada"))
    await asyncio.sleep(5)
    n1, n2, n3 = shop.world.machines.values()
    etcd, backup = shop.world.etcd, shop.world.etcd.entries.tip.position
    ask_no_voter()
    n1.kill()
    n2.kill()
    n3.kill()
    with patch.object(Appender, "beat", lambda _: None):  # or the bundle may have that entry too
        n3.start()
        await reach("an entry that only n3 has", lambda: etcd.entries.tip.position > backup)
        await asyncio.sleep(1)
        n3.kill()
    forked_at = etcd.entries.tip.position
    etcd.restore(backup)
    n1.start()
    n2.start()
    for number in range(100):
        await shop.through("n1").erase(f"p{number}")
    await asyncio.sleep(60)
    await reach("the store to be trimmed", lambda: etcd.entries.trimmed > forked_at)
    n3.start()
    assert await within(60, lambda: attempt(shop.through("n3").once("get_record", id="a")))


@simulated(**OUTSIDE_ETCD)
async def test_a_majority_behind_the_bundle_waits_for_the_node_that_has_the_lost_entries(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await asyncio.sleep(5)
    n1, n2, n3 = shop.world.machines.values()
    backup = shop.world.etcd.entries.tip.position
    ask_no_voter()
    for machine in n1, n2, n3:
        machine.kill()
    n3.start()
    await asyncio.sleep(15)  # so that its start is in the bundle
    n3.kill()
    shop.world.etcd.restore(backup)
    n1.start()
    n2.start()
    assert not await within(30, lambda: shop.through("n1").try_to_erase("ada"))
    assert "the recovery bundle holds the control log through" in " ".join(shop.world.notes)
    n3.start()
    await shop.certificate(await shop.erase("ada"))
    assert await shop.found("text") == ["b"]
