"""Reads every node's /metrics. Each node reports only itself, so a cluster's figure is a sum."""

import asyncio
from collections.abc import Mapping
from pathlib import Path

from efface.bench.results import Sample
from efface.client.access import Node, find_nodes
from efface.client.transport import AsyncioTransport

CPU_S = "efface_node_cpu_seconds_total"
CPU_S_BY_KIND = 'efface_process_cpu_seconds_total{kind="'
JOBS_WAITING = "efface_jobs_waiting"
SCRUBBED_BYTES = "efface_snapshot_bytes_scrubbed_total"
PATIENCE_S = 2.0


async def read(client_toml: Path) -> dict[str, Sample]:
    """By URL. A node that does not answer is left out."""
    transport = AsyncioTransport()

    async def ask(node: Node) -> Sample:
        request = b"GET %b/metrics HTTP/1.1\r\n%b\r\n" % (node.base_path, node.headers)
        try:
            response = await transport.exchange(node, request, PATIENCE_S)
        except OSError:
            return {}
        lines = response.body.decode().splitlines() if response.status == 200 else []
        series = (line.rsplit(" ", 1) for line in lines if line.startswith("efface_"))
        return {name: float(value) for name, value in series}

    nodes = find_nodes(client_toml, None, None, None)
    samples = await asyncio.gather(*map(ask, nodes))
    transport.close()
    return {node.url: sample for node, sample in zip(nodes, samples, strict=True) if sample}


def total(nodes: Mapping[str, Sample], name: str) -> float:
    return sum(sample.get(name, 0.0) for sample in nodes.values())


def steady(before: Mapping[str, Sample], after: Mapping[str, Sample]) -> list[str]:
    """The nodes that gave both readings and did not restart in between."""
    return [url for url in before if url in after and after[url].get(CPU_S, -1.0) >= before[url].get(CPU_S, 0.0)]


def kinds_of_process(nodes: Mapping[str, Sample]) -> dict[str, str]:
    """Each with the name of its series of CPU time."""
    names = sorted({name for sample in nodes.values() for name in sample if name.startswith(CPU_S_BY_KIND)})
    return {name.split('"')[1]: name for name in names}


def growth(before: Mapping[str, Sample], after: Mapping[str, Sample], name: str) -> float:
    return sum(after[url].get(name, 0.0) - before[url].get(name, 0.0) for url in steady(before, after))
