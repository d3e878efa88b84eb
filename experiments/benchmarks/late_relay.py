"""Passes a loopback port on to another, and each byte of the answers so many milliseconds late, as a far bucket would.

python experiments/benchmarks/late_relay.py PORT TARGET_PORT 15
"""

import asyncio
import contextlib
import sys


async def pass_on(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, late_s: float) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(late_s, writer.write, data)
    loop.call_later(late_s, writer.close)


async def main(port: int, target: int, late_ms: int) -> None:
    async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, requests = await asyncio.open_connection("127.0.0.1", target)
        await asyncio.gather(pass_on(reader, requests, 0), pass_on(answers, writer, late_ms / 1000))

    await (await asyncio.start_server(relay, "127.0.0.1", port)).serve_forever()


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
