"""Spherical k-means over a sample of a part's codes. It runs on a thread, beside adds."""

import math

import numpy as np

from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Array, Pointer, ffi, lib
from efface.engine.index.lanes import LANES, Code, rows_in
from efface.engine.index.lists import MOST_FLAT_LISTS, Centroids, Lists

SAMPLE_ROWS_A_LIST = 32
HELD_OUT = 1 / 8  # of the items stay out of k-means, so that they can stand for queries that it has not seen
LEAST_TRAINED_ROWS = 1024

_LEAST_TRAINED_BYTES = 56 << 10  # Codes smaller than this are scanned faster than they are routed.
_ROUNDS = 4


def lists_for(rows: int, code: Code) -> int:
    if rows < LEAST_TRAINED_ROWS or rows * 4 * code.lines < _LEAST_TRAINED_BYTES:
        return 0
    # Wide centroids cost more to train and to consult, so there are fewer of them.
    lists = (3 if code.dim <= 128 else 2.2) * math.sqrt(rows)
    # With few groups a search ranks all their lists, which for wide vectors costs more than the lists save.
    if lists <= MOST_FLAT_LISTS * (1 if code.dim <= 128 else 1.5):
        return min(MOST_FLAT_LISTS, LANES * math.ceil(lists / LANES))
    # Only a few groups of them are consulted, so there can be more.
    unit: int = LANES * lib.GROUP_LISTS
    most: int = lib.MAX_LISTS
    return unit * round(min(2.5 * lists, most) / unit)


def lots(table: Array) -> Array:
    """For each row a number from 0 to 1, which is the same for all of an item's."""
    return table.view(np.uint16)[2 :: table.itemsize // 2] / np.float32(1 << 16)


def train(blocks: Blocks, code: Code, count: int, lanes: Array, table: Array) -> Lists:
    """Returns `count` unpublished lists that hold the rows of `lanes`."""
    rows, numbers, _ = rows_in(blocks.arena, lanes)
    work, rng = ffi.new("Work *"), np.random.default_rng(len(rows))
    if count:
        seen = rows[lots(table)[numbers] >= HELD_OUT]
        seen = seen if len(seen) > len(rows) / 2 else rows  # or else a few items have most of them
        drawn = rng.choice(len(seen), min(len(seen), SAMPLE_ROWS_A_LIST * count), replace=False, shuffle=False)
        centroids = _cluster(blocks, code, count, seen[np.sort(drawn)], work, rng)
    else:
        centroids = Centroids(blocks, code, 0)
    lists = Lists(blocks, centroids)
    lists.insert(rows, centroids.assign(rows, work))
    lists.average(0, count)
    return lists


def _cluster(
    blocks: Blocks, code: Code, count: int, sample: Array, work: Pointer, rng: np.random.Generator
) -> Centroids:
    centroids = Centroids(blocks, code, count)
    rows, homes = _seed_groups(blocks, centroids, sample, work, rng) if centroids.groups else (sample[:0], sample[:0])
    for round_ in range(_ROUNDS + 1):
        if round_:
            rows, homes = sample, centroids.assign(sample, work)
        # A list with no rows starts again from any one.
        empty = np.flatnonzero(np.bincount(homes.astype(np.intp), minlength=count)[:count] == 0)
        seeds = rng.choice(sample, len(empty), replace=len(empty) > len(sample))
        lists = Lists(blocks, centroids)
        lists.insert(np.concatenate([rows, seeds]), np.concatenate([homes, empty], dtype=np.uint32, casting="unsafe"))
        lists.average(0, count)
        for slab in lists.slabs:
            blocks.free(slab)
    return centroids


def _seed_groups(
    blocks: Blocks, centroids: Centroids, sample: Array, work: Pointer, rng: np.random.Generator
) -> tuple[Array, Array]:
    """Clusters a part of the sample into the groups, and starts each list from a row of its group."""
    some = rng.permutation(sample)[: 8 * centroids.count]
    groups = _cluster(blocks, centroids.code, centroids.groups, some, work, rng)
    homes = groups.assign(some, work)
    blocks.free(groups.at)
    order = np.argsort(homes, kind="stable")
    places = np.arange(len(order)) - np.searchsorted(homes[order], homes[order])
    first = places < lib.GROUP_LISTS
    return some[order][first], (homes[order] * lib.GROUP_LISTS + places)[first]
