"""Only voters are given the shares of the snapshots' key, and yet any node can lead a shard that has write backups."""

import contextlib
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.placement.lost import LostShards
from efface.shard.recovery import replay
from efface.shard.recovery.access import Access, GetWriteBackupSecrets
from efface.shard.recovery.replay_backups import replay_backups
from tests.set_up import need
from tests.simulation.archive import words_in_snapshots
from tests.simulation.archive_faults import impaired
from tests.simulation.bundle.test_write_backup_bases import give_up, no_snapshot_begins
from tests.simulation.bundle.test_write_backups import begin, copied
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.words import make_word

NAMES = [f"r{number:02}" for number in range(60)]


@contextlib.contextmanager
def replaying_without_a_vote():
    """In time such a node may get the vote of one that is lost. It must not need that."""

    async def note(primary) -> None:
        began.append(primary.env.node not in primary.state.control)
        await replay_backups(primary)
        ended.append(primary.env.node not in primary.state.control)

    began, ended = list[bool](), list[bool]()
    with patch.object(replay, "replay_backups", note):
        yield
    need(any(began), "a primary that is no voter")
    assert any(ended)


def giving_up_to(*nodes: str):
    return patch.object(LostShards, "_homes", lambda *_: nodes)


def others(shop) -> list[str]:
    """The nodes that hold no replica of the first shard, with the voters last."""
    state = shop.world.etcd.state
    return sorted((name for name in state.nodes if name not in shop.shards[0].members), key=state.control.__contains__)


@pytest.mark.parametrize("nodes", [8, 11])
def test_a_shard_that_is_given_up_to_a_node_with_no_vote_keeps_its_writes(nodes):
    @simulated(nodes=nodes)
    async def script(shop):
        await begin(shop)
        await shop.store(record("late", "text"))
        with replaying_without_a_vote(), giving_up_to(*others(shop)[:3]):
            assert (await give_up(shop)).has_copies
            assert await within(60, lambda: shop.has_text("early", "text"))
        assert await shop.found("text") == ["early", "late"]

    script()


@pytest.mark.parametrize("nodes", [8, 11])
def test_a_restore_keeps_the_writes_of_a_shard_whose_primary_has_no_vote(nodes):
    @simulated(nodes=nodes, shards=nodes)
    async def script(shop):
        await shop.ask("put_tenant", s.TenantSettings(nodes))
        taken = await begin(shop)
        await shop.store(*(record(name, "text") for name in NAMES))
        with replaying_without_a_vote():
            await shop.restore(taken)
            await shop.settle()
        assert await shop.found("text") == ["early", *NAMES]

    script()


@pytest.mark.parametrize("place", ["not shared", "away"])
@pytest.mark.parametrize("nodes", [8, 11])
def test_a_primary_with_no_vote_takes_the_first_writes_though_no_snapshot_can_begin(nodes, place):
    @patch("efface.cluster.control.state.first_placement", lambda *_: [(f"n{nodes}", "n1", "n2")])
    @simulated(nodes=nodes)
    async def script(shop):
        primary = shop.world.etcd.state.shards[0].primary
        need(primary not in shop.world.etcd.state.control, "a primary that is no voter")
        with contextlib.ExitStack() as faults:
            for machine in shop.world.machines.values() if place == "away" else ():
                faults.enter_context(impaired(machine, shop.archive.place))
            if place == "not shared":
                faults.enter_context(no_snapshot_begins())
            assert await within(10, lambda: shop.is_stored(record("first", "text")))
            assert b"first" in copied(shop) and shop.shards[0].primary == primary

    script()


@simulated(nodes=8)
async def test_a_voter_opens_the_write_backups_only_to_the_primary_of_a_shard_that_is_being_reloaded(shop):
    async def are_opened_to(node: str) -> bool:
        end = shop.world.machines[node].ends[Address(node, "coordinator")]
        call = GetWriteBackupSecrets(0, state.snapshots.secret, 0, False)
        return bool(await attempt(end.call(Address(voter, "coordinator"), call, 5.0)))

    await begin(shop)
    state, (primary, backup, third, *_, voter) = shop.world.etcd.state, others(shop)
    assert not await are_opened_to(shop.shards[0].primary)
    with (
        giving_up_to(primary, backup, third),
        patch.object(replay, "replay_backups", side_effect=Unavailable("not yet")),
    ):
        await give_up(shop)
        assert await are_opened_to(primary) and not await are_opened_to(backup)
    await reach("the shard to serve", lambda: shop.has_text("early", "text"))
    assert not await are_opened_to(primary)


@pytest.mark.parametrize("lost", ["the primary", "a voter"])
@patch("efface.cluster.control.state.first_placement", lambda members, *_: [tuple(m.name for m in members[:-4:-1])])
@simulated(nodes=11, evict_after_s=5.0)
async def test_a_restore_keeps_the_writes_and_an_open_erasure_if_a_node_is_lost_as_the_key_is_asked_for(shop, lost):
    async def lose(node: str) -> None:
        shop.lose(node)

    async def ask(access, *arguments) -> list[bytes]:
        if not askers:
            askers.append(node := access._env.node)
            need(node not in access._state.control, "a primary that is no voter")
            shop.world.spawn(lose(node if lost == "the primary" else next(iter(access._state.usable_voters))))
        return await secrets(access, *arguments)

    taken, secrets, askers = await begin(shop), Access.secrets, list[str]()
    await shop.store(record("late", "text"), record("hers", f"text {(word := make_word('c', 1))}"))
    erasure = await shop.erase("of hers")
    with patch.object(Access, "secrets", ask):
        await shop.restore(taken)
        assert await within(60, lambda: shop.once("get_record", id="early"))
    need(askers, "a call for the key")
    assert await shop.found("text") == ["early", "late"]
    await shop.certificate(erasure)
    assert word not in await words_in_snapshots(shop.world, unshown=True)
