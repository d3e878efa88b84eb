"""Two yardsticks for experiments/rpc.py, over loopback TCP: bytes echoed by a bare Protocol, which is the floor, and
the usual design of streams, a task for each request and `wait_for` on each call.

Run: python experiments/rpc_streams.py [PORT]
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import sys
import time

import msgspec
import psutil
import uvloop

CALLS = 16_000


class BareEcho(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(data)


class BareCaller(asyncio.Protocol):
    def data_received(self, data):
        self.future.set_result(data)


async def bare_client(port):
    loop = asyncio.get_running_loop()
    transport, caller = await loop.create_connection(BareCaller, "127.0.0.1", port)

    def call():
        caller.future = loop.create_future()
        transport.write(b"12345678")
        return caller.future

    return call


async def receive(reader):
    return msgspec.msgpack.decode(await reader.readexactly(int.from_bytes(await reader.readexactly(4))))


async def send(writer, message):
    body = msgspec.msgpack.encode(message)
    writer.write(len(body).to_bytes(4) + body)
    await writer.drain()


async def stream_echo(reader, writer):
    async with asyncio.TaskGroup() as tasks:
        with contextlib.suppress(asyncio.IncompleteReadError):
            while True:
                tasks.create_task(send(writer, await receive(reader)))


async def stream_client(port):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    waiting, numbers = {}, itertools.count()

    async def pump():
        while True:
            number, reply = await receive(reader)
            waiting.pop(number).set_result(reply)

    async def call():
        future = waiting[number := next(numbers)] = asyncio.get_running_loop().create_future()
        await send(writer, (number, b"12345678"))
        return await asyncio.wait_for(future, 1)

    call.pump = asyncio.create_task(pump())
    return call


async def serve(port, listening):
    await asyncio.get_running_loop().create_server(BareEcho, "127.0.0.1", port)
    await asyncio.start_server(stream_echo, "127.0.0.1", port + 1)
    listening.set()
    await asyncio.Event().wait()


async def measure(port, server):
    async def lane(call, calls):
        for _ in range(calls):
            await call()

    bare, streams = await bare_client(port), await stream_client(port + 1)
    for label, call, lanes in (("bare", bare, 1), ("streams", streams, 1), ("streams", streams, 16)):
        before = (time.perf_counter() * lanes, time.process_time(), sum(server.cpu_times()[:2]))
        await asyncio.gather(*(lane(call, CALLS // lanes) for _ in range(lanes)))
        after = (time.perf_counter() * lanes, time.process_time(), sum(server.cpu_times()[:2]))
        trip, caller, listener = ((end - start) / CALLS * 1e6 for start, end in zip(before, after, strict=True))
        print(f"{label:7} {lanes:2} in flight: trip {trip:.1f} us, caller {caller:.1f} us, listener {listener:.1f} us")


if __name__ == "__main__":
    port, context = int(sys.argv[1]) if len(sys.argv) > 1 else 7700, multiprocessing.get_context("fork")
    listening = context.Event()
    process = context.Process(target=lambda: uvloop.run(serve(port, listening)), daemon=True)
    process.start()
    listening.wait()
    uvloop.run(measure(port, psutil.Process(process.pid)))
    process.kill()
