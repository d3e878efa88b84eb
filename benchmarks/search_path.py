"""Serving CPU and latency of searches alone, on clusters that `efface bench --stage load` has filled.

Several clusters are driven at the same time, so that a noisy machine treats them alike:

    python benchmarks/search_path.py OLD/client.toml NEW/client.toml --chunks 1000000 --tenants 250 --rate 21000
"""

import argparse
import asyncio
import gc
import time
from binascii import b2a_base64
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import uvloop

from efface.bench.connections import Call, Pool
from efface.bench.workload import Workload, tenant_name
from efface.client.access import Node, find_nodes

WARM_UP_S = 1.0
TICK_S = 0.001
IN_FLIGHT_S = 0.025


def make_calls(node: Node, options: argparse.Namespace, start_s: float) -> list[Call]:
    workload, rng = Workload(options.chunks, options.tenants, options.dim), np.random.default_rng()
    rate = options.rate / options.generators
    count = int(rate * (options.seconds + WARM_UP_S))
    tenants = [0] * count if options.hot else workload.query_tenants(rng, count).tolist()
    vectors, texts = workload.query_vectors(rng, count), workload.query_texts(rng, count)
    calls = []
    for row, due_s in enumerate((start_s + rng.exponential(1 / rate, count).cumsum()).tolist()):
        vector = b'"vector":"%b",' % b2a_base64(vectors[row].data, newline=False) * (options.mode != "keyword")
        text = b'"text":"%b",' % texts[row].tobytes() * (options.mode != "vector")
        body = b'{%b%b"k":10,"candidates":100}' % (vector, text)
        parts = tenant_name(tenants[row]).encode(), node.headers, len(body), body
        request = b"POST /v1/tenants/%b/search HTTP/1.1\r\n%bcontent-length: %d\r\n\r\n%b" % parts
        calls.append(Call(request, tenants[row], due_s))
    return calls


async def send_calls(client_toml: Path, options: argparse.Namespace, start_s: float) -> list[float]:
    """Each search's latency after the warm-up; infinite if it failed."""
    nodes = find_nodes(client_toml, None, None, None)
    calls, latencies_s, unsettled = make_calls(nodes[0], options, start_s), [], 0

    def settle(call: Call, status: int, body: bytes) -> None:
        nonlocal unsettled
        unsettled -= 1
        if call.due > start_s + WARM_UP_S:
            good = status == 200 and b'"partial":false' in body[-40:]
            latencies_s.append(time.monotonic() - call.due if good else np.inf)

    nodes = [nodes[index] for index in options.nodes] if options.nodes else nodes
    pool = Pool(nodes, [[]] * options.tenants, settle)
    keepers = pool.keep_connected(max(8, int(options.rate / options.generators * IN_FLIGHT_S / len(nodes))))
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
    return latencies_s


def generate(client_toml: Path, options: argparse.Namespace, start_s: float) -> list[float]:
    return uvloop.run(send_calls(client_toml, options, start_s))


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
    parser.add_argument("--generators", type=int, default=2, help="processes for each cluster")
    parser.add_argument("--mode", choices=["vector", "keyword", "hybrid"], default="vector")
    parser.add_argument("--nodes", type=int, nargs="*", help="ask only these, counted from 0")
    parser.add_argument("--hot", action="store_true", help="search only the largest tenant")
    options = parser.parse_args()
    start_s = time.monotonic() + 1.5 + options.rate / options.generators * options.seconds * 2e-5
    with ProcessPoolExecutor(options.generators * len(options.clusters)) as pool:
        runs = [
            [pool.submit(generate, path, options, start_s) for _ in range(options.generators)]
            for path in options.clusters
        ]
        readings = []
        for at_s in WARM_UP_S, WARM_UP_S + options.seconds:
            time.sleep(start_s + at_s - time.monotonic())
            readings.append([np.array(cpu_s(path.resolve())) for path in options.clusters])
        for path, run, before_s, after_s in zip(options.clusters, runs, *readings, strict=True):
            latencies_ms = 1000 * np.concatenate([generator.result() for generator in run])
            p50, p99, worst = np.percentile(latencies_ms[np.isfinite(latencies_ms)], [50, 99, 100])
            used_s = after_s - before_s
            all_us, serving_us = np.array([used_s[0], used_s[1:].sum()]) * 1e6 / len(latencies_ms)
            print(
                f"{path.parent.name}: {serving_us:.1f} us a search ({all_us:.1f} in all), p50 {p50:.2f} ms, "
                f"p99 {p99:.1f}, worst {worst:.0f}, {np.isinf(latencies_ms).sum()} failed, "
                f"cores {(used_s[1:] / options.seconds).round(2)}"
            )


if __name__ == "__main__":
    main()
