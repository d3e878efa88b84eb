"""A node speaks only as itself, and only while it is a member."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from efface.base.config.layout import add_node
from efface.base.config.settings import ROLE_PORTS
from efface.base.errors import Unavailable
from efface.base.net.allow_list import FILE, AllowList, read_allow_list, write_allow_list
from efface.base.net.rpc import Address, Call
from efface.node.ports import reserve_block
from tests.net.test_tcp import CALLER, PEER, Ask, Echo, Left, on_uvloop


class Secret(Call[int]):
    own_node_only = True


def allow_list_of(config):
    return AllowList(config.authority.public_key, {name: one.public_key for name, one in config.admissions.items()})


@pytest.mark.parametrize("tls", [False, True])
@on_uvloop
async def test_a_withdrawn_node_loses_its_connections_and_is_told_why(rig, tls):
    caller, peer = await rig.pair(tls=tls)
    assert await caller.call(PEER, Ask(), 30) == await peer.call(CALLER, Ask(), 30) == 7
    peer.admit(AllowList(withdrawn={"n1": b""}))
    peer.admit(allow_list_of(rig.configs[0]))  # as when it replays the log
    with pytest.raises(Unavailable, match="removed from the cluster"):
        await peer.call(CALLER, Ask(), 30)
    while not caller.is_withdrawn:
        with pytest.raises(Unavailable):
            await caller.call(PEER, Ask(), 30)
        await asyncio.sleep(0.02)


@on_uvloop
async def test_the_stored_allow_list_holds_before_any_log_is_read(rig):
    first, second = rig.init()
    second.data.mkdir()
    write_allow_list(second.data, AllowList(withdrawn={"n1": b""}))
    caller, _ = await rig.open(first, CALLER), await rig.open(second, PEER)
    with pytest.raises(Unavailable, match="has been removed"):
        await caller.call(PEER, Ask(), 30)
    (second.data / FILE).write_bytes((second.data / FILE).read_bytes().replace(b"n1", b"n3"))
    assert read_allow_list(second.data) == AllowList()


@on_uvloop
async def test_the_clusters_secret_does_not_make_one_node_another(rig):
    first, second = rig.init()
    peer = await rig.open(second, PEER)
    peer.admit(allow_list_of(second))
    posing = await rig.open(replace(first, node_signing_key=b"x" * 32, admissions={}), CALLER)
    with pytest.raises(Unavailable):
        await posing.call(PEER, Ask(), 30)
    with pytest.raises(Unavailable, match="not the one that the log admitted"):
        await peer.call(CALLER, Ask(), 30)


@on_uvloop
async def test_a_node_shows_its_own_tls_certificate(rig):
    first, second = rig.init(tls=True)
    for name in ("node.pem", "node.key"):
        shutil.copy(second.folder / name, first.folder)
    caller, peer = await rig.open(first, CALLER), await rig.open(second, PEER)
    with pytest.raises(Unavailable):
        await caller.call(PEER, Ask(), 30)
    with pytest.raises(Unavailable, match="another node's TLS certificate"):
        await peer.call(CALLER, Ask(), 30)


@pytest.mark.parametrize("endorsed", [False, True])
@on_uvloop
async def test_a_node_that_lags_takes_a_newcomers_call_on_the_operators_word(rig, endorsed):
    _, peer = await rig.pair()
    peer.admit(allow_list_of(rig.configs[1]))
    port, marker = reserve_block()
    rig.stack.enter_context(marker)
    added = add_node(rig.folder / "a", f"127.0.0.1:{port}")
    newcomer = await rig.open(added if endorsed else replace(added, admissions={}), Address("n3", "log"))
    (answer,) = await asyncio.gather(newcomer.call(PEER, Ask(), 30), return_exceptions=True)
    assert answer == 7 if endorsed else isinstance(answer, Unavailable)


@on_uvloop
async def test_some_calls_are_for_a_nodes_own_processes(rig):
    caller, peer = await rig.pair()
    peer.handle(Secret, lambda _: 42)
    neighbour = await rig.open(rig.configs[1], Address("n2", "coordinator"))
    assert await neighbour.call(PEER, Secret(), 30) == 42
    with pytest.raises(Unavailable, match="only from its own node"):
        await caller.call(PEER, Secret(), 30)


@on_uvloop
async def test_whoever_held_a_port_before_its_node_started_cannot_relay_the_handshake(rig):
    first, second = rig.init()
    caller, port, taken = await rig.open(first, CALLER), second.me.port + ROLE_PORTS["log"], asyncio.Queue()
    squatter = await asyncio.start_server(lambda *ends: taken.put_nowait(ends), "127.0.0.1", port)
    answer = caller.call(PEER, Echo(sides := [Left(b"personal")]), 30)
    reader, writer = await taken.get()
    squatter.close()
    await rig.open(second, PEER)
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
    seen = bytearray()

    async def copy(source, sink):
        while data := await source.read(65536):
            seen.extend(data)
            sink.write(data)

    copies = asyncio.gather(copy(reader, far_writer), copy(far_reader, writer), return_exceptions=True)
    rig.stack.callback(lambda: (writer.close(), far_writer.close(), copies.cancel()))
    assert await answer == sides
    assert seen and b"personal" not in seen
