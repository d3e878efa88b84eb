"""Serving CPU and latency of searches alone, on clusters that `efface bench --stage load` has filled.

Several clusters are driven at the same time, so that a noisy machine treats them alike:

    python experiments/benchmarks/search_path.py OLD/client.toml NEW/client.toml --chunks 1000000 --tenants 250
        --rate 21000

For overload, offer more than the cluster can serve, and add `--erasures` to time `blocked` meanwhile.
"""

import argparse
import asyncio
import gc
import secrets
import time
from binascii import b2a_base64
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import uvloop

from efface import Client
from efface.bench import connections
from efface.bench.client_pool import ClientPool
from efface.bench.connections import Call, Pool
from efface.bench.streams import StreamPool, streamed
from efface.bench.workload import Workload, tenant_name
from efface.client.access import Node, find_nodes

WARM_UP_S = 3.0  # until the searches are gathered
TICK_S = 0.001
PARTIAL = 206  # in place of an HTTP status


def make_calls(node: Node, options: argparse.Namespace, start_s: float) -> list[Call]:
    workload, rng = Workload(options.chunks, options.tenants, options.dim), np.random.default_rng()
    rate = options.rate / options.generators
    count = int(rate * (options.seconds + WARM_UP_S))
    tenants = [0] * count if options.hot else workload.query_tenants(rng, count).tolist()
    vectors, texts = workload.query_vectors(rng, count), workload.query_texts(rng, count)
    calls = []
    dues_s = rng.exponential(1 / rate, count).cumsum()
    is_sent = (dues_s > WARM_UP_S) | (rng.random(count) < (options.rises_from or options.rate) / options.rate)
    for row, due_s in zip(np.flatnonzero(is_sent).tolist(), (start_s + dues_s[is_sent]).tolist(), strict=True):
        vector = b'"vector":"%b",' % b2a_base64(vectors[row].data, newline=False) * (options.mode != "keyword")
        text = b'"text":"%b",' % texts[row].tobytes() * (options.mode != "vector")
        body = b'{%b%b"k":%d,"candidates":100}' % (vector, text, options.k)
        parts = tenant_name(tenants[row]).encode(), node.headers, len(body), body
        request = b"POST /v1/tenants/%b/search HTTP/1.1\r\n%bcontent-length: %d\r\n\r\n%b" % parts
        calls.append(
            Call(streamed(parts[0], body) if options.stream or options.client else request, tenants[row], due_s)
        )
    return calls


async def send_calls(client_toml: Path, options: argparse.Namespace, start_s: float) -> list[tuple[int, float]]:
    """Each search's status and latency, after the warm-up."""
    if options.no_recent:
        connections.with_recent = bytes
    nodes = find_nodes(client_toml, None, None, None)
    calls, outcomes, unsettled = make_calls(nodes[0], options, start_s), [], 0

    def settle(call: Call, status: int, body: bytes) -> None:
        nonlocal unsettled
        unsettled -= 1
        if call.due > start_s + WARM_UP_S:
            is_partial = status == 200 and b'"partial":false' not in body[-40:]
            outcomes.append((PARTIAL if is_partial else status, time.monotonic() - call.due))

    nodes = [nodes[index] for index in options.nodes] if options.nodes else nodes
    pool = (ClientPool if options.client else StreamPool if options.stream else Pool)(
        nodes, [[]] * options.tenants, settle
    )
    each = max(8, int(options.rate / options.generators * options.in_flight_ms / 1000 / len(nodes)))
    keepers = pool.keep_connected([each] * len(nodes))
    gc.freeze()
    for call in calls:
        while call.due > time.monotonic():
            await asyncio.sleep(TICK_S)
        unsettled += 1
        pool.send(call)
    while unsettled:
        await asyncio.sleep(0.05)
        pool.sweep()
    for keeper in keepers:
        keeper.cancel()
    return outcomes


def generate(client_toml: Path, options: argparse.Namespace, start_s: float) -> list[tuple[int, float]]:
    return uvloop.run(send_calls(client_toml, options, start_s))


def erase(client_toml: Path, options: argparse.Namespace, start_s: float) -> list[float]:
    """The time to `blocked` of people who have no data, one after another."""
    latencies_s = []
    with Client(client_toml) as client:
        for due_s in np.linspace(0, options.seconds, options.erasures, endpoint=False) + start_s + WARM_UP_S:
            time.sleep(max(0, due_s - time.monotonic()))
            began_s = time.monotonic()
            client.erase("bystander", secrets.token_hex(8), allow_unknown_tenant=True)
            latencies_s.append(time.monotonic() - began_s)
    return latencies_s


def spread_ms(latencies_s: np.ndarray | list[float]) -> str:
    if not len(latencies_s):
        return "none"
    return "p50 {:.1f} p99 {:.1f} worst {:.0f} ms".format(*1000 * np.percentile(latencies_s, [50, 99, 100]))


def cpu_s(client_toml: Path) -> list[float]:
    """Of the processes whose command lines name the cluster's folder: all together, then each serving one."""
    found = [0.0]
    for process in sorted(Path("/proc").glob("[0-9]*")):
        try:
            command = (process / "cmdline").read_text()
            if f"{client_toml.parent}/" in command and str(client_toml) not in command:
                used_s = sum(int(path.read_text().split()[0]) for path in process.glob("task/*/schedstat")) / 1e9
                found[0] += used_s
                found += [used_s] * (process / "comm").read_text().startswith("efface-serve")
        except OSError:
            continue
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clusters", type=Path, nargs="+")
    for name, default in {"chunks": 4_000_000, "tenants": 1000, "dim": 64, "rate": 21_000, "seconds": 4}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--rises-from", type=int, default=0, help="the rate until the timing begins")
    parser.add_argument("--k", type=int, default=10)
    parser.add_argument("--erasures", type=int, default=0)
    parser.add_argument("--in-flight-ms", type=int, default=25, help="there are connections for so long a latency")
    parser.add_argument("--generators", type=int, default=2, help="processes for each cluster")
    parser.add_argument("--mode", choices=["vector", "keyword", "hybrid"], default="vector")
    parser.add_argument("--nodes", type=int, nargs="*", help="ask only these, counted from 0")
    parser.add_argument("--hot", action="store_true", help="search only the largest tenant")
    parser.add_argument("--no-recent", action="store_true", help="send no Efface-Recent over plain HTTP")
    parser.add_argument("--stream", action="store_true", help="in place of plain HTTP")
    parser.add_argument("--client", action="store_true", help="through the Python client's session")
    options = parser.parse_args()
    start_s = time.monotonic() + 1.5 + options.rate / options.generators * options.seconds * 2e-5
    with ProcessPoolExecutor((options.generators + 1) * len(options.clusters)) as pool:
        runs = [
            [pool.submit(generate, path, options, start_s) for _ in range(options.generators)]
            for path in options.clusters
        ]
        erasures = {path: pool.submit(erase, path, options, start_s) for path in options.clusters}
        readings = []
        for at_s in WARM_UP_S, WARM_UP_S + options.seconds:
            time.sleep(start_s + at_s - time.monotonic())
            readings.append([np.array(cpu_s(path.resolve())) for path in options.clusters])
        for path, run, before_s, after_s in zip(options.clusters, runs, *readings, strict=True):
            statuses, latencies_s = np.concatenate([generator.result() for generator in run]).T
            served, used_s = latencies_s[statuses == 200], after_s - before_s
            all_us, serving_us = np.array([used_s[0], used_s[1:].sum()]) * 1e6 / max(1, len(served))
            print(
                f"{path.parent.name}: {serving_us:.1f} us a search ({all_us:.1f} in all), "
                f"{len(served) / options.seconds:.0f}/s, {spread_ms(served)}, "
                f"cores {(used_s[1:] / options.seconds).round(2)}"
            )
            for status in sorted(set(statuses) - {200}):
                failed = latencies_s[statuses == status]
                print(f"  status {status:.0f}: {len(failed) / options.seconds:.0f}/s, {spread_ms(failed)}")
            if options.erasures:
                print(f"  blocked: {spread_ms(erasures[path].result())}")


if __name__ == "__main__":
    main()
