"""Searches at a steady rate, over TLS, through a freeze of all nodes: how soon after the thaw is service normal?

Each caller gives up after `--deadline-s`. A second is normal if no search that began in it failed, and its p99 is under
`--normal-ms`. With `--plain`, the callers use a bare pool that drops a connection whenever it gives a call up, as most
HTTP libraries do. The script uses only what the last release has too, so that release's Python can run it.

    python experiments/benchmarks/thaw.py --freeze-s 6 --rate 2000
"""

import argparse
import asyncio
import json
import random
import signal
import ssl
import tempfile
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from pathlib import Path

import numpy as np
import uvloop

from efface import AsyncClient, Client
from efface.node.local import LocalCluster

DIM, TENANTS, CALM_S = 16, 8, 4
Search = Callable[[str, list[float]], Awaitable[object]]


def plain_search(cluster: LocalCluster) -> Search:
    tls = ssl.create_default_context(cafile=cluster.configs[0].folder / "ca.pem")
    idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
    turns = asyncio.Semaphore(1024)

    async def search(tenant: str, vector: list[float]) -> None:
        body, me = json.dumps({"vector": vector}), random.choice(cluster.configs).me
        head = f"POST /v1/tenants/{tenant}/search HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n"
        if turns.locked():
            raise OSError("too many connections")
        async with turns:
            reader, writer = idle.pop() if idle else await asyncio.open_connection(me.host, me.port, ssl=tls)
            try:
                writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
                answer = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(answer.rpartition(b"Content-Length: ")[2]))
            except BaseException:
                writer.transport.abort()
                raise
            idle.append((reader, writer))
        if not answer.startswith(b"HTTP/1.1 200"):
            raise OSError(answer)

    return search


async def offer(cluster: LocalCluster, options: argparse.Namespace) -> dict[int, list[float]]:
    """Latencies from the scheduled time, by the second since the thaw. A failure is infinite."""
    loop, seconds, calls = asyncio.get_running_loop(), defaultdict(list), set()
    client = AsyncClient(cluster.client_toml)
    search = plain_search(cluster) if options.plain else lambda tenant, vector: client.search(tenant, vector=vector)
    began_s = time.monotonic()
    thaw_s = began_s + CALM_S + options.freeze_s

    async def call(due_s: float) -> None:
        try:
            async with asyncio.timeout(due_s + options.deadline_s - time.monotonic()):
                await search(f"t{random.randrange(TENANTS)}", [random.random() for _ in range(DIM)])
            took_s = time.monotonic() - due_s
        except Exception:
            took_s = float("inf")
        seconds[int((due_s - thaw_s) // 1)].append(took_s)

    for node in range(len(cluster.configs)):
        loop.call_later(CALM_S, cluster.signal, node, signal.SIGSTOP)
        loop.call_later(CALM_S + options.freeze_s, cluster.signal, node, signal.SIGCONT)
    for number in range(int((CALM_S + options.freeze_s + options.after_s) * options.rate)):
        due_s = began_s + number / options.rate
        if due_s > time.monotonic() or not number % 16:
            await asyncio.sleep(max(0.0, due_s - time.monotonic()))
        calls.add(task := asyncio.create_task(call(due_s)))
        task.add_done_callback(calls.discard)
    await asyncio.gather(*calls)
    await client.close()
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--freeze-s", type=int, default=6)
    parser.add_argument("--after-s", type=int, default=20)
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--deadline-s", type=float, default=5)
    parser.add_argument("--normal-ms", type=float, default=250)
    parser.add_argument("--plain", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder, "cluster"), 3, 4, tls=True) as cluster:
        with Client(cluster.client_toml) as client:
            for tenant in range(TENANTS):
                chunks = ([{"text": "word", "vector": [random.random() for _ in range(DIM)]}] for _ in range(2000))
                records = [{"id": f"r{n}", "subjects": ["u"], "chunks": some} for n, some in enumerate(chunks)]
                client.put_records(f"t{tenant}", records)
        cluster.wait_healthy()
        seconds = uvloop.run(offer(cluster, options))
    normal_from = 0
    print("second  failed  p50 ms  p99 ms")
    for second in (-options.freeze_s - 2, *range(options.after_s)):
        took_ms = 1000 * np.array(seconds[second])
        p50, p99 = np.quantile(took_ms, [0.5, 0.99], method="higher")
        print(f"{second:6} {np.isinf(took_ms).mean():7.0%} {p50:7.0f} {p99:7.0f}")
        if second >= 0 and (np.isinf(took_ms).any() or p99 > options.normal_ms):
            normal_from = second + 1
    print("not normal at the end" if normal_from == options.after_s else f"normal from {normal_from} s after the thaw")


if __name__ == "__main__":
    main()
