"""Qdrant's engine in this process, with no network, on the reference workload: searches a CPU-second.

A large tenant has a shard of its own, and so pays for no tenant filter. Small ones share shards, with a graph for each
tenant, as Qdrant advises. Tombstones are applied after the search, on ids alone, and only the ten survivors' texts are
fetched. The Python binding's CPU is counted with the engine's.
"""

import itertools
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import qdrant_edge as edge
import threadpoolctl
from common import Band, Corpus, K, Search, options, split_cores, tune

from efface.bench.workload import CHUNKS_PER_RECORD, Workload

LINKS = 16
GRAPH_FROM_KB = 100  # A smaller tenant is scanned.
SPARE_HITS = 2


def shard_groups(bands: list[Band]) -> list[range]:
    alone = [range(tenant, tenant + 1) for band in bands if band.large for tenant in band.tenants]
    return alone + [band.tenants for band in bands if not band.large]


def tenant_filter(tenant: int) -> edge.Filter:
    return edge.Filter(must=[edge.FieldCondition("tenant", edge.MatchValue(str(tenant)))])


def build(workload: Workload, tenants: range, scratch: str, threads: int) -> None:
    shared, folder = len(tenants) > 1, Path(scratch, str(tenants.start))
    folder.mkdir()
    config = edge.EdgeConfig(
        vectors=edge.EdgeVectorParams(workload.dim, edge.Distance.Dot),
        on_disk_payload=False,
        max_search_threads=1,
        wal_enabled=False,
        hnsw_config=edge.HnswIndexConfig(0 if shared else LINKS, 100, GRAPH_FROM_KB, threads, payload_m=LINKS),
        optimizers=edge.EdgeOptimizersConfig(
            default_segment_number=1, max_segment_size=10**8, indexing_threshold=GRAPH_FROM_KB
        ),
    )
    shard = edge.EdgeShard.create(str(folder), config)
    if shared:
        shard.update(edge.UpdateOperation.create_field_index("tenant", edge.KeywordIndexParams(is_tenant=True)))
    for block in itertools.chain.from_iterable(map(workload.blocks, tenants)):
        first = int(block.numbers[0]) * CHUNKS_PER_RECORD
        points = [
            edge.Point(first + row, vector, {"tenant": str(block.tenant), "text": block.text(row)})
            for row, vector in enumerate(block.vectors.tolist())
        ]
        shard.update(edge.UpdateOperation.upsert_points(points))
    while shard.optimize():
        pass
    shard.flush()
    shard.close()


class Peer:
    def __init__(self, corpus: Corpus, groups: list[range], scratch: str) -> None:
        self.corpus = corpus
        self.shards = [edge.EdgeShard.load(str(Path(scratch, str(tenants.start)))) for tenants in groups]
        self.places = [
            (shard, tenant_filter(tenant) if len(tenants) > 1 else None)
            for shard, tenants in zip(self.shards, groups, strict=True)
            for tenant in tenants
        ]
        self.dead = set(np.flatnonzero(np.repeat(corpus.dead, CHUNKS_PER_RECORD)).tolist())

    def searcher(self, _: Band, effort: int) -> Search:
        params = edge.SearchParams(hnsw_ef=effort)

        def search(tenant: int, vector: np.ndarray) -> list[int]:
            (shard, where), query = self.places[tenant], edge.Query.Nearest(vector.tolist())
            for limit in (K + SPARE_HITS, 100):
                hits = shard.search(edge.SearchRequest(query, limit, filter=where, params=params, with_payload=False))
                if len(ids := [hit.id for hit in hits if hit.id not in self.dead][:K]) == K:
                    break
            texts = {point.id: point.payload["text"] for point in shard.retrieve(ids, True, False)}
            return list(texts)

        return search

    def measure(self, bands: list[Band], seconds: float, seed: int) -> int:
        search_of = [search for band in bands for search in [self.searcher(band, band.effort)] * len(band.tenants)]
        queries, count, cpu_s = self.corpus.queries(seed), 0, 0.0
        while cpu_s < seconds:
            batch = [next(queries) for _ in range(1000)]
            began = time.process_time()
            for tenant, vector, _ in batch:
                search_of[tenant](tenant, vector)
            count, cpu_s = count + len(batch), cpu_s + time.process_time() - began
        return round(count / cpu_s)


@click.command(help=__doc__)
@options
def main(dim, chunks, seconds, runs, cores):
    threadpoolctl.threadpool_limits(1)
    own_cores, _ = split_cores(cores)
    os.sched_setaffinity(0, own_cores)
    corpus = Corpus(dim, chunks)
    workload, bands = corpus.workload, corpus.bands()
    groups = shard_groups(bands)
    with tempfile.TemporaryDirectory(prefix="efface-qdrant-") as scratch:
        began = time.monotonic()
        with multiprocessing.Pool(cores) as pool:
            pool.starmap(build, [(workload, tenants, scratch, cores) for tenants in groups], 1)
        result = {"peer": "qdrant-edge", "dim": dim, "chunks": workload.chunks}
        result["chunks_loaded_per_s"] = round(workload.chunks / (time.monotonic() - began))
        os.sched_setaffinity(0, own_cores[:1])  # The engine's threads hand work over fastest on one core.
        peer = Peer(corpus, groups, scratch)
        result["recall"] = tune(bands, peer.searcher)
        result["bands"] = [f"from {corpus.rows(band.tenants[-1])} rows: ef {band.effort}" for band in bands]
        peer.measure(bands, seconds, seed=0)  # Warms the page cache.
        measured = [peer.measure(bands, seconds, seed) for seed in range(1, runs + 1)]
        result["vector"] = {"per_cpu_s": statistics.median(measured), "runs": measured}
        for shard in peer.shards:
            shard.close()
    click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
