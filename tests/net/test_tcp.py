"""The real transport, on loopback, under the event loop that nodes use."""

import asyncio
import contextlib
import errno
import inspect
import shutil
import socket

import msgspec
import pytest
import uvloop

from efface.base.admission import Limit
from efface.base.errors import Internal, Overloaded, Refused, Unavailable
from efface.base.net import connection as link
from efface.base.net import wire
from efface.base.net.rpc import ANY, Address, Call
from efface.base.net.tcp import open_network
from efface.base.tasks import Signal
from efface.node.logs import JsonFormatter
from efface.node.ports import reserve_block
from tests.set_up import init_any_cluster

CALLER, PEER = Address("n1", "coordinator"), Address("n2", "log")


class Left(msgspec.Struct, tag=True):
    data: bytes


class Right(msgspec.Struct, tag=True):
    raw: msgspec.Raw


class Echo(Call[list[Left | Right]]):
    sides: list[Left | Right]


class Ask(Call[int]):
    pass


class Rig:
    def __init__(self, folder, stack):
        self.folder, self.stack = folder, stack
        blocks = [reserve_block() for _ in range(2)]
        self.addresses = [f"127.0.0.1:{port}" for port, _ in blocks]
        for _, marker in blocks:
            stack.enter_context(marker)

    def init(self, name="a", **settings):
        return init_any_cluster(self.folder / name, self.addresses, settings=settings)

    async def open(self, config, address):
        network = await open_network(config, address)
        self.stack.push_async_callback(network.close)
        network.handle(Echo, lambda call: call.sides)
        network.handle(Ask, lambda _: 7)
        return network

    async def pair(self, **settings):
        self.configs = self.init(**settings)
        return await self.open(self.configs[0], CALLER), await self.open(self.configs[1], PEER)

    async def relay(self, caller):
        """Routes the caller through a relay. Its open connections stall for good once `stall` is called."""
        port, marker = reserve_block()
        self.stack.enter_context(marker)
        self.relayed = writers = []

        async def copy(reader, writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(65536):
                    writer.write(data)

        async def join(reader, writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.configs[1].me.port + 4)
            writers.extend((writer, far_writer))
            await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))

        self.stack.callback((await asyncio.start_server(join, "127.0.0.1", port + 4)).close)
        self.stack.callback(lambda: [writer.transport.abort() for writer in writers])
        caller.learn("n2", "127.0.0.1", port)
        return lambda: [writer.transport.pause_reading() for writer in writers]


def on_uvloop(test):
    """Runs `async def test(rig, ...)` on uvloop, with its own ports."""

    def run(tmp_path, **fixtures):
        async def main():
            async with contextlib.AsyncExitStack() as stack:
                await test(Rig(tmp_path, stack), **fixtures)

        uvloop.run(main())

    signature = inspect.signature(test)
    rig, *others = signature.parameters.values()
    run.__signature__ = signature.replace(parameters=[rig.replace(name="tmp_path"), *others])
    return run


async def eventually(caller, to=PEER):
    async with asyncio.timeout(30):
        while True:
            with contextlib.suppress(Unavailable):
                return await caller.call(to, Ask(), 0.1)
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("tls", [False, True])
@on_uvloop
async def test_small_and_large_calls_get_their_own_typed_replies(rig, tls):
    caller, _ = await rig.pair(tls=tls)
    sizes = [*range(300), 5 << 20, *range(300)]
    sent = [[Left(bytes([size % 256]) * size), Right(msgspec.Raw(msgspec.msgpack.encode(size)))] for size in sizes]
    assert await asyncio.gather(*(caller.call(PEER, Echo(sides), 30) for sides in sent)) == sent


@on_uvloop
async def test_a_slot_names_one_process_and_any_names_some(rig):
    first, second = rig.init()
    caller = await rig.open(first, CALLER)
    for config, role in ((first, "serve"), (second, "store")):
        for slot in range(3):
            (await rig.open(config, Address(config.me.name, role, slot))).handle(Ask, lambda _, slot=slot: slot)
        assert [await caller.call(Address(config.me.name, role, slot), Ask(), 30) for slot in range(3)] == [0, 1, 2]
    other = await rig.open(second, PEER)
    assert await other.call(Address("n1", "serve", ANY), Ask(), 30) in range(3)
    assert await caller.call(CALLER, Ask(), 30) == 7


@pytest.mark.parametrize("error", [Refused(409, "conflict", "no"), Overloaded("full"), Unavailable("later")])
@on_uvloop
async def test_a_failure_keeps_its_meaning(rig, error):
    caller, peer = await rig.pair()

    async def fail(_):
        raise error

    peer.handle(Ask, fail)
    with pytest.raises(type(error)) as caught:
        await caller.call(PEER, Ask(), 30)
    assert (type(caught.value), str(caught.value), vars(caught.value)) == (type(error), str(error), vars(error))


@on_uvloop
async def test_a_bug_in_a_handler_leaks_its_message_nowhere(rig, caplog):
    caller, peer = await rig.pair()
    peer.handle(Ask, lambda _: {}["ada@example.com"])
    with pytest.raises(Internal) as caught:
        await caller.call(PEER, Ask(), 30)
    logged = JsonFormatter("n2", "log").format(caplog.records[-1])
    assert "KeyError" in logged and "<lambda>" in logged and "ada@" not in logged + str(caught.value)
    assert await caller.call(PEER, Echo([]), 30) == []


@on_uvloop
async def test_what_cannot_be_answered_is_unavailable(rig):
    caller, peer = await rig.pair()

    class Unheard(Call[None]):
        pass

    peer.handle(Ask, lambda _: "no number")
    for to, request in ((PEER, Unheard()), (PEER, Ask()), (Address("n9", "log"), Ask()), (Address("n1", "log"), Ask())):
        with pytest.raises(Unavailable) as caught:
            await caller.call(to, request, 300)
        assert "in time" not in str(caught.value)


@on_uvloop
async def test_a_slow_handler_times_out_alone(rig, monkeypatch):
    monkeypatch.setattr(link, "SILENCE_S", 0.5)
    caller, peer = await rig.pair()
    answer = asyncio.get_running_loop().create_future()
    peer.handle(Ask, lambda _: answer)
    await caller.call(PEER, Echo([]), 30)
    patient = caller.call(PEER, Ask(), 300)
    with pytest.raises(Unavailable, match="in time"):
        await caller.call(PEER, Ask(), 0.02)
    await asyncio.sleep(0.7)
    answer.set_result(8)
    assert await patient == 8


@on_uvloop
async def test_a_restarted_peer_fails_open_calls_and_is_found_again(rig):
    caller, peer = await rig.pair()
    peer.handle(Ask, lambda _: asyncio.sleep(300))
    stuck = caller.call(PEER, Ask(), 300)
    await caller.call(PEER, Echo([]), 30)
    await peer.close()
    with pytest.raises(Unavailable, match="lost"):
        await stuck
    await rig.open(rig.configs[1], PEER)
    assert await eventually(caller) == 7


@on_uvloop
async def test_a_dial_that_times_out_just_after_the_greeting_is_not_used(rig, monkeypatch):
    """uvloop closes the transport of a dial that is cancelled, and `is_closing` does not say so."""
    caller, _ = await rig.pair()
    opening = link._Stream.open

    async def time_out(stream, dial):
        await opening(stream, dial)
        if stream.listener:
            raise TimeoutError

    with monkeypatch.context() as patch:
        patch.setattr(link._Stream, "open", time_out)
        with pytest.raises(Unavailable, match="cannot connect"):
            await caller.call(PEER, Ask(), 300)
    assert await eventually(caller) == 7


@on_uvloop
async def test_a_silent_connection_is_reset_and_replaced(rig, monkeypatch):
    caller, _ = await rig.pair()
    stall = await rig.relay(caller)
    await eventually(caller)
    monkeypatch.setattr(link, "SILENCE_S", 0.2)  # not before, or a busy machine has the first connection reset
    stall()
    stuck = caller.call(PEER, Ask(), 300)
    assert await eventually(caller) == 7
    with pytest.raises(Unavailable, match="silent"):
        await stuck
    given_up = rig.relayed[0].get_extra_info("socket")
    assert given_up.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == errno.ECONNRESET


@pytest.mark.parametrize("tls", [False, True])
@on_uvloop
async def test_a_stalled_peer_cannot_fill_the_callers_memory(rig, monkeypatch, tls):
    monkeypatch.setattr(wire, "MAX_UNSENT_BYTES", 1 << 20)
    caller, _ = await rig.pair(tls=tls)
    stall = await rig.relay(caller)
    await eventually(caller)
    stall()
    calls = [caller.call(PEER, Echo([Left(bytes(1 << 20))]), 300) for _ in range(64)]
    await caller.close()
    assert type((await asyncio.gather(*calls, return_exceptions=True))[-1]) is Overloaded


@on_uvloop
async def test_another_cluster_is_sent_no_request(rig):
    caller = await rig.open(rig.init("a")[0], CALLER)
    stranger, heard = await rig.open(rig.init("b")[1], PEER), []
    stranger.handle(Ask, heard.append)
    with pytest.raises(Unavailable, match="another cluster"):
        await caller.call(PEER, Ask(), 30)
    assert not heard


@on_uvloop
async def test_one_node_cannot_be_taken_for_another(rig):
    caller, _ = await rig.pair()
    caller.learn("n3", "127.0.0.1", rig.configs[1].me.port)
    with pytest.raises(Unavailable, match="another node"):
        await caller.call(Address("n3", "log"), Ask(), 30)


@pytest.mark.parametrize("side", [0, 1])
@on_uvloop
async def test_each_side_needs_a_certificate_of_the_cluster(rig, side):
    configs, foreign = rig.init("a", tls=True), rig.init("b", tls=True)
    for name in ("node.pem", "node.key"):
        shutil.copy(foreign[side].folder / name, configs[side].folder)
    caller, _ = await rig.open(configs[0], CALLER), await rig.open(configs[1], PEER)
    with pytest.raises(Unavailable):
        await caller.call(PEER, Ask(), 30)


HELLO = wire.frame(0, wire.VERSION, bytes(wire.NONCE_BYTES))
REQUEST = wire.frame(1, wire.codec(Ask).code, wire.encode(Ask()))


@pytest.mark.parametrize(
    "sent",
    [
        REQUEST,
        HELLO + REQUEST,
        HELLO + wire.frame(0, wire.VERSION, bytes(32)) + REQUEST,
        wire.HEADER.pack(1 << 20, 0, wire.VERSION),
        b"GET / HTTP/1.1\r\n\r\n",
    ],
    ids=["no greeting", "no proof", "wrong proof", "long frame", "http"],
)
@on_uvloop
async def test_a_caller_without_the_secret_is_cut_off(rig, monkeypatch, sent):
    monkeypatch.setattr(wire, "HANDSHAKE_S", 300)
    (_, peer), heard = await rig.pair(), []
    peer.handle(Ask, heard.append)
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.configs[1].me.port + 4)
    writer.write(sent)
    with contextlib.suppress(ConnectionResetError):
        await asyncio.wait_for(reader.read(), 30)
    writer.close()
    assert not heard


@on_uvloop
async def test_a_local_socket_of_another_user_is_not_spoken_to(rig, monkeypatch):
    config, neighbour = rig.init()[0], Address("n1", "log")
    caller = await rig.open(config, CALLER)
    await rig.open(config, neighbour)
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr("os.geteuid", lambda: 54321)
        await caller.call(neighbour, Ask(), 10)
    await asyncio.sleep(2 * link.RETRY_AFTER_S)
    assert await caller.call(neighbour, Ask(), 10) == 7


class LargeRead(Call[int]):
    limit_of_line = Limit("large reads", places=1, patience_s=60)


@pytest.mark.parametrize("how", ["times out", "is cancelled", "loses its connection"])
@on_uvloop
async def test_a_large_read_ends_when_its_caller_has_gone_and_no_other_call_does(rig, how):
    caller, peer = await rig.pair()
    began, ended, changed = [], [], Signal()

    async def work(call):
        began.append(type(call))
        changed.notify()
        try:
            await asyncio.Event().wait()
        finally:
            ended.append(type(call))
            changed.notify()

    await eventually(caller)
    peer.handle(LargeRead, work)
    peer.handle(Ask, work)
    replies = [caller.call(PEER, kind(), 0.5 if how == "times out" else 60) for kind in (Ask, LargeRead)]
    await changed.until(lambda: len(began) == 2, 30, "they never began")
    if how == "is cancelled":
        for reply in replies:
            reply.cancel()
    elif how == "loses its connection":
        await caller.close()
    await asyncio.gather(*replies, return_exceptions=True)
    await changed.until(lambda: ended, 30, "the read goes on")
    assert ended == [LargeRead]
