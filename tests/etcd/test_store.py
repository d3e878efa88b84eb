"""EtcdStore against real members."""

import asyncio
import os
import signal
import ssl

import pytest

from efface.base.config import pki
from efface.base.errors import Unavailable
from efface.cluster.control.store import Tip
from efface.cluster.etcd import process, upkeep
from efface.cluster.etcd.calls import SetControl
from efface.cluster.etcd.filler import BYTES_A_FILLER
from efface.cluster.etcd.gateway import Gateway
from efface.cluster.etcd.roster import Registrar, client_url
from tests.etcd.rig import PATIENCE_S, eventually

EMPTY = Tip(0, b"")


@pytest.fixture
async def one(make_rig):
    rig = make_rig(1)
    await rig.start()
    await rig.settle()
    return rig


async def test_an_append_is_a_compare_and_swap(one):
    store = one.store
    assert await store.append(Tip(4, b"x"), b"early", b"y") == EMPTY
    tips = await asyncio.gather(*(store.append(EMPTY, b"%d" % n, b"link%d" % n) for n in range(8)))
    [first] = set(tips)
    [(_, winner)] = await store.read(0)
    assert first == Tip(1, b"link" + winner)

    assert await store.append(Tip(1, b"forked"), b"no", b"no") == first
    second = await store.append(first, b"two", b"2")
    assert await store.append(EMPTY, winner, first.link) == first, "a repeated append reports that it was stored"
    assert await store.append(EMPTY, b"late", b"late") == second == Tip(2, b"2")

    await store.trim(1)
    assert await store.read(0) == await store.wait(0, 1) == [(2, b"two")]
    await store.trim(2)
    assert await store.read(0) == []
    assert await store.append(EMPTY, b"again", b"again") == second
    with pytest.raises(ValueError, match="over the limit"):
        await store.append(second, bytes((1 << 20) + 1), b"3")


async def test_a_follower_gets_every_entry_in_order(one):
    follower, found = one.open_store(one.nodes[0]), []
    assert await follower.wait(0, 0.05) == []

    async def follow():
        while len(found) < 112:
            found.extend(await follower.wait(len(found), 0.02))

    following = asyncio.create_task(follow())
    for size in [10] * 50 + [1 << 20] * 12 + [10] * 50:
        await one.append(os.urandom(size))
    await asyncio.wait_for(following, PATIENCE_S)
    assert found == one.entries
    assert (await one.open_store(one.nodes[0]).read(50))[0] == one.entries[50], "a first page over the gateway's limit"
    assert (await follower.wait(3, 1))[0] == one.entries[3]
    await one.check_holds_everything(one.nodes[0])


async def test_etcd_admits_only_certificates_of_its_own_cluster(one, make_rig):
    folder, url = one.nodes[0].config.folder, one.nodes[0].url
    anonymous = ssl.create_default_context(cafile=folder / "ca.pem")
    foreign = pki.peer_context(make_rig(1).nodes[0].config.folder, server=False)
    foreign.load_verify_locations(folder / "ca.pem")
    for tls in (anonymous, foreign):
        gateway = Gateway(tls)
        with pytest.raises(Unavailable, match="no answer"):
            await Registrar(gateway).status(url)
        await gateway.close()
    assert (await one.status(one.nodes[0])).is_leader


async def test_the_operators_etcd_is_used_and_shared_by_prefix(one, make_rig):
    await one.append()
    host = one.nodes[0]
    files = {"etcd_ca": "ca.pem", "etcd_cert": "node.pem", "etcd_key": "node.key"}
    guest = make_rig(1, etcd_endpoints=host.url, **{key: str(host.config.folder / name) for key, name in files.items()})
    await guest.start()
    assert await guest.nodes[0].checked
    assert await guest.nodes[0].tell(SetControl([guest.nodes[0].config.me], 1))
    await guest.append()
    assert await guest.store.read(0) == guest.entries
    assert await one.store.read(0) == one.entries
    assert guest.nodes[0].member.pid is None
    assert not guest.nodes[0].raft.exists()


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
async def test_the_log_goes_on_when_the_own_member_led_and_is_gone(three, number):
    leader = await three.leader()
    three.store, follower = three.open_store(leader), three.open_store(leader)
    assert await follower.wait(1, 0.1) == []
    leader.signal(number)
    await three.append()
    assert await follower.wait(1, PATIENCE_S) == three.entries[1:]
    if number == signal.SIGSTOP:
        leader.signal(signal.SIGCONT)
    await three.check_holds_everything(leader)


async def test_a_detour_and_its_watch_leave_a_member_that_is_found_slow(three):
    leader, slow, asked = await three.leader(), [], []
    own = next(node for node in three.nodes if node is not leader)
    three.store = store = three.open_store(own)
    own.signal(signal.SIGSTOP)
    await three.append()
    assert await store.wait(three.tip.position, 0.1) == []
    own.signal(signal.SIGCONT)
    await three.check_holds_everything(own)
    detour, post = store._urls()[0], store._gateway.post
    store._slow, store._gateway.post = lambda: slow, lambda url, *rest: asked.append(url) or post(url, *rest)
    slow += [node.config.me.name for node in three.nodes if client_url(node.config.me) == detour]
    await three.append()
    assert asked[0] == client_url(own.config.me) != detour
    await store.wait(three.tip.position, 0.1)
    assert store._watch.url != detour


async def test_a_dead_first_choice_does_not_shrink_the_pages(three):
    for _ in range(40):
        await three.append()
    dead, *alive = three.nodes
    for node in alive:
        await three.check_holds_everything(node)
    await dead.kill()
    store = three.open_store(dead)
    for _ in range(8):
        assert await store.read(three.tip.position) == []  # each of these asks the dead member too
    assert len(await store.read(0)) >= 16


async def test_a_read_finds_an_entry_that_only_one_leaderless_member_has(three):
    behind, gone, holder = three.nodes
    await behind.kill()
    await three.append()
    await three.check_holds_everything(holder)
    await gone.kill()
    assert await three.open_store(behind).read(1) == three.entries[1:]
    with pytest.raises(Unavailable):
        await three.store.append(three.tip, b"no majority", b"link")


async def test_a_full_quota_is_recovered_once_entries_are_trimmed(make_rig, monkeypatch):
    monkeypatch.setattr(process, "QUOTA_BYTES", 4 << 20)
    monkeypatch.setattr(upkeep, "SLACK_BYTES", 0)
    monkeypatch.setattr(upkeep, "INSPECT_EVERY_S", 0)
    rig = make_rig(1)
    await rig.start()
    await rig.append()
    node, tip = rig.nodes[0], rig.tip
    with pytest.raises(Unavailable, match="space exceeded"):
        for _ in range(1000):
            tip = await rig.store.append(tip, bytes(1 << 18), b"link")
    await rig.store.trim(tip.position + 1)

    async def is_small_and_writable():
        status = await rig.status(node)
        return status.file_bytes < 1 << 20 and not status.errors

    await eventually(is_small_and_writable)
    tip = await rig.store.append(EMPTY, b"", b"")
    assert await rig.store.append(tip, b"more", b"more") == Tip(tip.position + 1, b"more")


async def test_a_large_entry_is_followed_by_empty_raft_entries(one):
    async def raft_index():
        return int((await one.gateway.post(one.nodes[0].url, "maintenance/status", {}, dict, 5))["raftIndex"])

    async def has_grown():
        return await raft_index() > before + 20

    await one.append()
    before = await raft_index()
    await one.append(bytes(20 * BYTES_A_FILLER))
    await eventually(has_grown)
    await one.check_holds_everything(one.nodes[0])
