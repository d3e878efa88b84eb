"""faiss in this process, with an index for each tenant, on the reference workload: searches a CPU-second.

It is a bare library, with no network, durability, keywords or removal of bytes. Tombstones are a set that is checked
after the search, and texts lie in a list.
"""

import bisect
import json
import math
import multiprocessing
from pathlib import Path

import click
import faiss
import numpy as np
import threadpoolctl
from common import Band, Corpus, K, Search, data_folder, keeps_data, measure_in_process, options

from efface.bench.workload import CHUNKS_PER_RECORD, Workload

SPARE_HITS = 2
LISTS_FROM_ROWS, FAST_SCAN_FROM_ROWS = 400, 6000
RESCORED_FROM_ROWS, RESCORED_A_HIT = (12_000, 40_000, 120_000), (7, 10, 14, 20)


def design(rows: int, dim: int) -> str:
    if rows < LISTS_FROM_ROWS:
        return "SQ8"
    if rows < FAST_SCAN_FROM_ROWS:
        return f"IVF{math.isqrt(rows)},SQ8"
    return f"IVF{math.isqrt(rows)},PQ{dim // (4 if dim > 128 else 2)}x4fs,Refine(SQ8)"


def build(workload: Workload, tenant: int, folder: Path) -> None:
    blocks = list(workload.blocks(tenant))
    vectors = np.concatenate([block.vectors for block in blocks])
    index = faiss.index_factory(workload.dim, design(*vectors.shape), faiss.METRIC_INNER_PRODUCT)
    if len(vectors) >= LISTS_FROM_ROWS:
        faiss.extract_index_ivf(index).cp.min_points_per_centroid = 1  # or it warns of each small tenant
    index.train(vectors)
    index.add(vectors)
    faiss.write_index(index, str(folder / f"{tenant}.index"))
    np.save(folder / f"{tenant}.npy", np.concatenate([block.texts for block in blocks]))


class Peer:
    def __init__(self, corpus: Corpus, folder: Path) -> None:
        tenants = range(corpus.workload.tenants)
        self.indexes = [faiss.read_index(str(folder / f"{tenant}.index")) for tenant in tenants]
        self.texts = [bytes(text).decode() for tenant in tenants for text in np.load(folder / f"{tenant}.npy")]
        self.firsts = (corpus.workload.starts * CHUNKS_PER_RECORD).tolist()
        self.dead = corpus.dead_chunks

    def searcher(self, band: Band, effort: int) -> Search:
        for index in map(self.indexes.__getitem__, band.tenants):
            if index.ntotal >= LISTS_FROM_ROWS:
                faiss.extract_index_ivf(index).nprobe = effort
            if index.ntotal >= FAST_SCAN_FROM_ROWS:
                index.k_factor = RESCORED_A_HIT[bisect.bisect(RESCORED_FROM_ROWS, index.ntotal)]

        def search(tenant: int, vector: np.ndarray) -> list[int]:
            first = self.firsts[tenant]
            for limit in (K + SPARE_HITS, 100):
                rows = self.indexes[tenant].search(vector[None], limit)[1][0].tolist()
                if len(ids := [first + row for row in rows if row >= 0 and first + row not in self.dead][:K]) == K:
                    break
            return list({chunk: self.texts[chunk] for chunk in ids})

        return search


@click.command(help=__doc__)
@options
@keeps_data
def main(dim, chunks, seconds, runs, cores, data):
    threadpoolctl.threadpool_limits(1)
    corpus = Corpus(dim, chunks)
    workload = corpus.workload
    with data_folder(data, f"faiss-{workload.chunks}x{dim}") as folder:
        if not any(folder.iterdir()):
            with multiprocessing.Pool(cores) as pool:
                pool.starmap(build, [(workload, tenant, folder) for tenant in range(workload.tenants)], 1)
        result = measure_in_process(corpus.bands(), Peer(corpus, folder).searcher, folder, seconds, runs)
    click.echo(json.dumps({"peer": "faiss", "dim": dim, "chunks": workload.chunks} | result))


if __name__ == "__main__":
    main()
