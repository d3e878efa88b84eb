"""Nodes that come back with a current, old, empty, corrupt or full disk, with real members."""

import asyncio
import shutil
import signal
from unittest.mock import AsyncMock

import pytest

from efface.base.era import Era
from efface.base.errors import Unavailable
from efface.cluster.etcd import process, rollback_counters, upkeep
from efface.cluster.etcd.calls import BootWitnessed, ControlSet, DiskRecovered, EnterEra, FoundEra, GetStanding
from efface.cluster.etcd.member import DiskWentBack, EraEnded
from efface.cluster.etcd.notes import SLOT_BYTES, Notebook, notes_path, read_notes
from efface.cluster.etcd.process import Folder
from efface.cluster.etcd.roster import Registrar
from tests.etcd.rig import PATIENCE_S, eventually


async def restart(node):
    await node.start()
    return await node.checked


async def logged(caplog, text):
    async def has_it():
        return text in caplog.text

    await eventually(has_it)


async def check_made_anew(rig, node, identity):
    async def has_new_identity():
        return await rig.identity(node) != identity

    await eventually(has_new_identity)
    await rig.settle()
    await rig.append()
    await rig.check_holds_everything(node)


async def test_founders_wait_for_each_other_and_the_last_of_five_may_be_late(make_rig, caplog):
    rig = make_rig(5)
    for node in rig.nodes[:3]:
        await node.start()
    await logged(caplog, "waiting for n4, n5")
    assert not any(node.checked.done() for node in rig.nodes[:3])
    assert await restart(rig.nodes[3])
    await rig.append()
    assert await restart(rig.nodes[4])
    await rig.check_holds_everything(rig.nodes[4])
    assert "retiring" not in caplog.text


@pytest.mark.parametrize("reboot", [False, True])
async def test_an_old_disk_is_found_and_stays_old_until_the_log_knows(three, reboot):
    node = three.nodes[2]
    identity = await three.identity(node)
    await node.kill()
    node.copy_disk()
    assert await restart(node)
    await three.append()
    await three.check_holds_everything(node)
    assert await three.identity(node) == identity
    await node.kill()
    node.restore_disk()
    if reboot:
        node.forget_memory()

    assert not await restart(node)
    await check_made_anew(three, node, identity)
    await node.kill()
    assert not await restart(node)
    await node.tell(DiskRecovered())
    assert node.member.disk_is_current
    await node.kill()
    assert await restart(node)


async def test_an_old_disk_tells_the_rollback_counter_that_it_came_with_and_that_of_the_lost_one(three):
    node = three.nodes[2]
    await node.kill()
    node.copy_disk()
    old = read_notes(node.config).rollback_counter
    assert await restart(node)
    await node.kill()
    last = read_notes(node.config).rollback_counter
    node.restore_disk()
    for _ in range(2):  # until the log knows
        assert not await restart(node)
        standing = await node.tell(GetStanding())
        assert old == standing.rollback_counter < standing.lost_counter <= last
        await node.kill()


async def test_an_emptied_node_gives_no_vote_to_a_member_that_is_behind(three, caplog):
    holder, behind, emptied = three.nodes
    identity = await three.identity(emptied)
    await behind.kill()
    await three.append()
    await asyncio.gather(holder.kill(), emptied.kill())
    emptied.wipe()
    emptied.forget_memory()

    assert await restart(behind)
    assert not await restart(emptied)
    await logged(caplog, "needs a majority of the members without itself")
    assert emptied.member.pid is None
    assert not emptied.raft.exists()
    assert await restart(holder)
    await check_made_anew(three, emptied, identity)


async def test_two_of_five_return_empty_at_once_and_later_one_while_another_is_dead(make_rig):
    rig = make_rig(5)
    await rig.start()
    await rig.settle()
    await rig.append()
    for emptied, dead in ((rig.nodes[:2], []), (rig.nodes[2:3], rig.nodes[3:4])):
        identities = [await rig.identity(node) for node in emptied]
        await asyncio.gather(*(node.kill() for node in emptied + dead))
        for node in emptied:
            node.wipe()
            node.forget_memory()
        assert not any(await asyncio.gather(*map(restart, emptied)))
        for node, identity in zip(emptied, identities, strict=True):
            await check_made_anew(rig, node, identity)


@pytest.mark.parametrize("size", [1, 3])
async def test_all_nodes_lose_power_at_once(make_rig, size):
    rig = make_rig(size)
    await rig.start()
    await rig.settle()
    await rig.append()
    identities = [await rig.identity(node) for node in rig.nodes]
    await asyncio.gather(*(node.kill() for node in rig.nodes))
    for node in rig.nodes:
        node.forget_memory()
    assert all(await asyncio.gather(*map(restart, rig.nodes)))
    await rig.settle()
    await rig.append()
    assert [await rig.identity(node) for node in rig.nodes] == identities
    await rig.check_holds_everything(rig.nodes[0])


async def test_a_cluster_that_was_emptied_everywhere_is_founded_again(three):
    await asyncio.gather(*(node.kill() for node in three.nodes))
    for node in three.nodes:
        node.wipe()
    assert all(await asyncio.gather(*map(restart, three.nodes)))
    await three.settle()
    assert await three.store.read(0) == []


async def test_a_node_that_nobody_speaks_for_waits_and_an_old_one_gives_no_vote(three, caplog):
    rebooted, restored, _ = three.nodes
    await three.check_holds_everything(restored)
    await asyncio.gather(*(node.kill() for node in three.nodes))
    rebooted.forget_memory()
    await rebooted.start()
    await logged(caplog, "waiting for n2, n3")
    await rebooted.kill()

    restored.copy_disk()
    assert await restart(restored)
    await restored.kill()
    restored.restore_disk()
    assert not await restart(restored)
    await logged(caplog, "needs a majority of the members without itself")
    await restored.kill()

    await asyncio.gather(*(node.start() for node in three.nodes))
    await three.append()
    await three.check_holds_everything(restored)


async def test_the_operators_word_to_an_earlier_release_is_remembered_until_the_log_has_heard_of_it(make_rig):
    [node] = make_rig(1).nodes

    async def was_trusted_at_next_start():
        await node.kill()
        assert await restart(node)
        return (await node.tell(GetStanding())).was_trusted

    async def is_forgotten():
        return not read_notes(node.config).was_trusted

    assert not await was_trusted_at_next_start()
    await node.kill()
    (notebook := Notebook(node.config)).notes.was_trusted = True
    await notebook.save()
    assert await was_trusted_at_next_start() and await was_trusted_at_next_start()
    await node.tell(BootWitnessed())
    await eventually(is_forgotten)
    assert not await was_trusted_at_next_start()


async def start_held(rig, monkeypatch):
    """The first node alone after a power cut, with a bundle that shows nothing against its disk."""
    monkeypatch.setattr(rollback_counters, "STRAGGLERS_S", 0.0)
    monkeypatch.setattr(rollback_counters.RollbackDetector, "_counter_in_bundle", AsyncMock(return_value=0))
    await asyncio.gather(*(node.kill() for node in rig.nodes))
    (node := rig.nodes[0]).forget_memory()
    before = read_notes(node.config)
    assert await restart(node)
    for _ in range(3):
        with pytest.raises(Unavailable, match="yet to learn"):
            await node.tell(GetStanding())
    assert node.member.pid is None and read_notes(node.config) == before
    return node


async def has_ended_with(node, reason):
    with pytest.raises(reason):
        await asyncio.wait_for(node.task, PATIENCE_S)
    node.task = None
    await node.net.close()


async def test_a_node_that_only_the_bundle_speaks_for_holds_its_etcd_back_until_its_peers_answer(three, monkeypatch):
    node = await start_held(three, monkeypatch)
    monkeypatch.setattr(rollback_counters, "STRAGGLERS_S", PATIENCE_S)
    assert all(await asyncio.gather(*map(restart, three.nodes[1:])))
    await three.append()
    await three.check_holds_everything(node)
    assert not (await node.tell(GetStanding())).unvouched


async def test_such_a_node_starts_again_as_old_if_a_peer_then_knows_better(three, monkeypatch):
    node = three.nodes[0]
    identity = await three.identity(node)
    await node.kill()
    node.copy_disk()
    assert await restart(node)

    async def is_heard():
        return read_notes(three.nodes[1].config).heard["n1"] > rollback_counter

    rollback_counter = read_notes(node.config).rollback_counter
    await eventually(is_heard)
    await node.kill()
    node.restore_disk()
    await start_held(three, monkeypatch)
    for other in three.nodes[1:]:
        await other.start()
    await has_ended_with(node, DiskWentBack)
    assert not await restart(node)
    await check_made_anew(three, node, identity)


@pytest.mark.parametrize("call", [FoundEra, EnterEra])
async def test_such_a_node_follows_a_recovery_as_unvouched(three, monkeypatch, call):
    node = await start_held(three, monkeypatch)
    founder = three.nodes[call is EnterEra]
    await node.tell(call(ControlSet([founder.config.me], 5, Era(1, 5))))
    await has_ended_with(node, EraEnded)
    notes = read_notes(node.config)
    assert (notes.unvouched, notes.control.era.number, node.raft.exists()) == (True, 1, False)


async def test_an_era_that_comes_while_the_verdict_is_saved_restarts_the_node(make_rig, monkeypatch):
    """Its other processes read the era from the disk."""
    node, save = make_rig(1).nodes[0], Notebook.save

    async def save_and_hear(notebook, rollback_counter=0):
        await save(notebook, rollback_counter)
        await node.tell(EnterEra(ControlSet([node.config.me], 5, Era(1, 5))))

    monkeypatch.setattr(Notebook, "save", save_and_hear)
    assert await restart(node)
    await has_ended_with(node, EraEnded)


async def test_a_node_outside_the_control_set_is_checked_too(make_rig):
    rig = make_rig(2)
    await rig.start()
    await rig.settle()
    outsider = rig.nodes[1]
    assert await outsider.checked
    assert not outsider.raft.exists()
    for wipe in (False, True):
        await outsider.kill()
        outsider.forget_memory()
        if wipe:
            outsider.wipe()
        assert await restart(outsider) is not wipe


async def test_a_machine_restored_with_its_memory_is_found_out_by_its_peers(three):
    node = three.nodes[2]
    identity = await three.identity(node)
    await node.kill()
    node.copy_disk()
    await Notebook(node.config).save(rollback_counters.LEAP * 4)  # as a long run would have
    assert await restart(node)
    await three.settle()
    await node.kill()
    node.restore_disk()
    notebook = Notebook(node.config)
    await notebook.save(notebook.notes.rollback_counter)

    if await restart(node):
        await has_ended_with(node, DiskWentBack)
        assert not await restart(node)
    await check_made_anew(three, node, identity)


@pytest.mark.parametrize(
    "step", [(Registrar, "remove"), (Folder, "wipe"), (Registrar, "add_learner"), (Registrar, "promote")]
)
async def test_a_repair_survives_a_crash_on_each_side_of_a_step(three, monkeypatch, step):
    node = three.nodes[2]
    identity = await three.identity(node)
    await node.kill()
    shutil.rmtree(node.raft / "member" / "wal")
    real = getattr(*step)
    for after in (False, True):
        reached = asyncio.Event()

        async def hang(*arguments, after=after, reached=reached):
            if after:
                await real(*arguments)
            reached.set()
            await asyncio.Future()

        monkeypatch.setattr(*step, hang)
        await node.start()
        await asyncio.wait_for(reached.wait(), PATIENCE_S)
        await node.kill()
        await three.append()
    monkeypatch.undo()
    assert await restart(node)
    await check_made_anew(three, node, identity)


async def test_a_member_whose_files_are_corrupt_is_made_anew(three):
    node = three.nodes[2]
    identity = await three.identity(node)
    await node.kill()
    with next(node.raft.glob("member/wal/*.wal")).open("r+b") as wal:
        wal.seek(100)
        wal.write(b"\xff" * 20)
    assert await restart(node)
    await check_made_anew(three, node, identity)


async def test_a_member_that_forgot_entries_behind_a_current_rollback_counter_is_made_anew(three, caplog):
    leader = await three.leader()
    node = next(node for node in three.nodes if node is not leader)
    identity = await three.identity(node)
    await node.kill()
    node.copy_disk()
    await node.start()
    await three.append()
    await three.check_holds_everything(node)
    await node.kill()
    shutil.rmtree(node.raft)
    (node.config.folder / "copy" / "etcd" / "raft").rename(node.raft)
    assert await restart(node)
    await check_made_anew(three, node, identity)
    assert "has lost entries" in caplog.text


async def test_a_rotten_value_is_never_served_and_its_member_is_made_anew(three, monkeypatch):
    node = three.nodes[2]
    identity = await three.identity(node)
    await three.append(b"sound" * 20)
    database = node.raft / "member" / "snap" / "db"

    async def is_committed():
        is_written = b"sound" * 20 in database.read_bytes()
        # etcd would replay a page that is written and not committed, and so mend it. It commits before it hashes.
        return is_written and await three.gateway.post(node.url, "maintenance/hash", {}, dict, PATIENCE_S)

    await eventually(is_committed)
    await asyncio.gather(*(each.kill() for each in three.nodes))
    database.write_bytes(database.read_bytes().replace(b"sound" * 20, b"decay" * 20))
    monkeypatch.setattr(upkeep, "INSPECT_EVERY_S", 0)
    await three.start()
    store = three.open_store(node)
    await eventually(lambda: store.read(1))
    assert await store.read(1) == three.entries[1:]
    await check_made_anew(three, node, identity)


async def test_a_full_disk_causes_no_wipe(three, monkeypatch, tmp_path, caplog):
    node = three.nodes[2]
    identity = await three.identity(node)
    real = await node.member._find_binary()
    failing = tmp_path / "etcd"
    failing.write_text("#!/bin/sh\necho 'panic: cannot commit'\nexit 2\n")
    failing.chmod(0o755)
    monkeypatch.setattr(process, "ROOM_BYTES", 1 << 62)
    monkeypatch.setattr(node.member, "_find_binary", AsyncMock(return_value=real._replace(path=str(failing))))
    node.signal(signal.SIGKILL)

    async def has_failed_often():
        return caplog.text.count("cannot commit") > 3

    await eventually(has_failed_often)
    await three.append()
    monkeypatch.undo()
    await three.check_holds_everything(node)
    assert await three.identity(node) == identity


async def test_a_torn_write_leaves_the_previous_notes(make_rig):
    config = make_rig(1).nodes[0].config
    notebook = Notebook(config)
    for rollback_counter in (10, 11, 12):
        await notebook.save(rollback_counter)
    assert (read_notes(config).rollback_counter, notebook.counter_in_memory()) == (12, 12)
    for slot, counter_left in ((1, 11), (0, 0)):
        with notes_path(config).open("r+b") as file:
            file.seek(slot * SLOT_BYTES + 20)
            file.write(b"torn")
        assert read_notes(config).rollback_counter == counter_left


async def test_a_disk_that_is_emptied_under_a_running_node_gets_no_rollback_counter_again(make_rig):
    node = make_rig(1).nodes[0]
    notebook = Notebook(node.config)
    await notebook.save(10)
    node.wipe()
    with pytest.raises(FileNotFoundError):
        await notebook.save(11)
    assert (notebook.notes.rollback_counter, notebook.counter_in_memory()) == (10, 10)
