"""Qdrant's engine in this process, with no network, on the reference workload: searches a CPU-second.

A large tenant has a shard of its own, and so pays for no tenant filter. Small ones share shards, with a graph for each
tenant, as Qdrant advises. Tombstones are applied after the search, on ids alone, and only the ten survivors' texts are
fetched. The Python binding's CPU is counted with the engine's.
"""

import itertools
import json
import multiprocessing
import os
import time
from pathlib import Path

import click
import numpy as np
import qdrant_edge as edge
import threadpoolctl
from common import Band, Corpus, K, Search, data_folder, keeps_data, measure_in_process, options, split_cores

from efface.bench.workload import CHUNKS_PER_RECORD, Workload

LINKS = 16
GRAPH_FROM_KB = 100  # A smaller tenant is scanned.
SPARE_HITS = 2
OVERSAMPLING = 1.5


def shard_groups(bands: list[Band]) -> list[range]:
    alone = [range(tenant, tenant + 1) for band in bands if band.large for tenant in band.tenants]
    return alone + [band.tenants for band in bands if not band.large]


def tenant_filter(tenant: int) -> edge.Filter:
    return edge.Filter(must=[edge.FieldCondition("tenant", edge.MatchValue(str(tenant)))])


def new_shard(folder: Path, dim: int, shared: bool, threads: int, quantised: bool) -> edge.EdgeShard:
    folder.mkdir()
    config = edge.EdgeConfig(
        vectors=edge.EdgeVectorParams(dim, edge.Distance.Dot),
        quantization_config=edge.ScalarQuantizationConfig(edge.ScalarType.Int8, always_ram=True) if quantised else None,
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
    return shard


def optimise(shard: edge.EdgeShard) -> None:
    while shard.optimize():
        pass
    shard.flush()
    shard.close()


def build(workload: Workload, tenants: range, scratch: Path, threads: int, quantised: bool) -> None:
    shard = new_shard(Path(scratch, str(tenants.start)), workload.dim, len(tenants) > 1, threads, quantised)
    for block in itertools.chain.from_iterable(map(workload.blocks, tenants)):
        first = int(block.numbers[0]) * CHUNKS_PER_RECORD
        points = [
            edge.Point(first + row, vector, {"tenant": str(block.tenant), "text": block.text(row)})
            for row, vector in enumerate(block.vectors.tolist())
        ]
        shard.update(edge.UpdateOperation.upsert_points(points))
    optimise(shard)


class Peer:
    def __init__(self, corpus: Corpus, groups: list[range], scratch: Path, quantised: bool) -> None:
        self.rescoring = edge.QuantizationSearchParams(rescore=True, oversampling=OVERSAMPLING) if quantised else None
        self.shards = [edge.EdgeShard.load(str(Path(scratch, str(tenants.start)))) for tenants in groups]
        self.places = [
            (shard, tenant_filter(tenant) if len(tenants) > 1 else None)
            for shard, tenants in zip(self.shards, groups, strict=True)
            for tenant in tenants
        ]
        self.dead = corpus.dead_chunks

    def searcher(self, _: Band, effort: int) -> Search:
        params = edge.SearchParams(hnsw_ef=effort, quantization=self.rescoring)

        def search(tenant: int, vector: np.ndarray) -> list[int]:
            (shard, where), query = self.places[tenant], edge.Query.Nearest(vector.tolist())
            for limit in (K + SPARE_HITS, 100):
                hits = shard.search(edge.SearchRequest(query, limit, filter=where, params=params, with_payload=False))
                if len(ids := [hit.id for hit in hits if hit.id not in self.dead][:K]) == K:
                    break
            texts = {point.id: point.payload["text"] for point in shard.retrieve(ids, True, False)}
            return list(texts)

        return search


@click.command(help=__doc__)
@options
@keeps_data
@click.option("--quantised", is_flag=True, help="Search 8-bit vectors, and rescore the best.")
def main(dim, chunks, seconds, runs, cores, data, quantised):
    threadpoolctl.threadpool_limits(1)
    os.sched_setaffinity(0, split_cores(cores)[0])
    corpus, name = Corpus(dim, chunks), "qdrant-8-bit" if quantised else "qdrant"
    workload, bands = corpus.workload, corpus.bands()
    groups = shard_groups(bands)
    result = {"peer": name, "dim": dim, "chunks": workload.chunks}
    with data_folder(data, f"{name}-{workload.chunks}x{dim}") as folder:
        if not any(folder.iterdir()):
            began = time.monotonic()
            with multiprocessing.Pool(cores) as pool:
                pool.starmap(build, [(workload, tenants, folder, cores, quantised) for tenants in groups], 1)
            result["chunks_loaded_per_s"] = round(workload.chunks / (time.monotonic() - began))
        os.sched_setaffinity(0, split_cores(1)[0])  # before the engine starts its threads
        peer = Peer(corpus, groups, folder, quantised)
        result |= measure_in_process(bands, peer.searcher, folder, seconds, runs)
        for shard in peer.shards:
            shard.close()
    click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
