"""Library indexes on the data of experiments/benchmarks/index_recall.py, each tuned in hindsight to recall@10 of 0.97.

    python -m experiments.vector_rivals [SENTENCES.npy]      (needs faiss-cpu and usearch)

One thread. A search returns ids only, so rivals are spared the reply that our figure includes. Removal has to be
provable: an IVF index is retrained, since its centroids were made from the removed rows, and a graph is rebuilt, since
it keeps their vectors and was shaped by them. Either way it costs a build.
"""

import asyncio
import math
import sys
import time
from collections.abc import Callable

import faiss
import numpy as np
from usearch.index import Index

from experiments.benchmarks.index_recall import data_sets, measure, nearest_ten, recall

TARGET = 0.97
Search = Callable[[np.ndarray, int], np.ndarray]  # a query and an effort


def ivf(description: str) -> Callable[[np.ndarray], Search]:
    def build(vectors: np.ndarray) -> Search:
        dim, lists = vectors.shape[1], int(2 * math.sqrt(len(vectors)))
        index = faiss.index_factory(dim, description.format(lists=lists, half=dim // 2), faiss.METRIC_INNER_PRODUCT)
        inner = faiss.extract_index_ivf(index)
        inner.cp.niter, inner.cp.max_points_per_centroid, inner.cp.min_points_per_centroid = 5, 32, 1
        index.train(vectors)
        index.add(vectors)
        if isinstance(index, faiss.IndexRefine):
            index.k_factor = 10

        def search(query: np.ndarray, effort: int) -> np.ndarray:
            inner.nprobe = effort
            return index.search(query[None], 10)[1][0]

        return search

    return build


def hnsw(vectors: np.ndarray) -> Search:
    index = Index(ndim=vectors.shape[1], metric="ip", dtype="f16", expansion_add=64)
    index.add(np.arange(len(vectors)), vectors, threads=1)

    def search(query: np.ndarray, effort: int) -> np.ndarray:
        index.expansion_search = 10 * effort
        return index.search(query, 10, threads=1).keys

    return search


def tuned(
    build: Callable[[np.ndarray], Search], vectors: np.ndarray, queries: np.ndarray, truth: list[set[int]]
) -> str:
    started = time.process_time()
    search = build(vectors)
    build_s, effort = time.process_time() - started, 1
    while True:
        started = time.process_time()
        found = [search(query, effort).tolist() for query in queries]
        search_us = (time.process_time() - started) * 1e6 / len(queries)
        if recall(found, truth) >= TARGET or effort > 500 or search_us > 2000:
            return f"recall {recall(found, truth):.3f}, {search_us:.0f} us a search, build {build_s:.2f} s"
        effort = math.ceil(effort * 1.3)


if __name__ == "__main__":
    faiss.omp_set_num_threads(1)
    rivals = {
        "faiss IVF flat": ivf("IVF{lists},Flat"),
        "faiss IVF PQ fast-scan": ivf("IVF{lists},PQ{half}x4fs,RFlat"),
        "usearch HNSW": hnsw,
    }
    for name, vectors, queries in data_sets(sys.argv[1:]):
        truth = nearest_ten(vectors, queries)
        print(f"{name} x {len(vectors)}\n  efface: {asyncio.run(measure(vectors, queries, truth))}", flush=True)
        for rival, build in rivals.items():
            print(f"  {rival}: {tuned(build, vectors, queries, truth)}", flush=True)
