"""Memory or disk grows without a bound, or a summary does not come back."""

import asyncio
import re
from pathlib import Path

import numpy as np
import psutil

from efface.api import schemas as s
from efface.client import Artifact, Parent
from tests.known_bugs.live import once, own_cluster, ticket
from tests.known_bugs.live import within as in_real_time
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import simulated
from tests.simulation.plain import record, summary


def disk_bytes(shop):
    disk = shop.world.machines["n1"].disk
    return sum(disk.size(path) for path in disk.paths() if path.endswith(".seg"))


async def post(shop, name, records, parents=()):
    """Returns it as a parent."""
    [result] = (await shop.put(summary(name, records, "text", *parents))).results
    return s.Parent(artifact=name, version=need(result.version, "an artifact to be stored"))


async def groups_of_records(shop, groups, each):
    await shop.store(*(s.Record(f"r{n}", [f"p{n}"], [s.Chunk("text", [1.0] * 8)]) for n in range(groups * each)))
    return [[f"r{n}" for n in range(first, first + each)] for first in range(0, groups * each, each)]


async def extend_chain(shop, groups, last):
    for records in groups:
        last = [await post(shop, f"from-{records[0]}", records, last)]
    return last


@known_bug("churn_with_erasures")
@simulated(nodes=1)
async def test_a_tenant_that_keeps_erasing_is_compacted(shop):
    sizes = []
    for turn in range(30):
        if turn < 15:
            await shop.store(*(record(f"r{n}", f"edition {turn} " * 300) for n in range(500)))
        await shop.store(record(f"new{turn}", "text"))
        await shop.erase(f"person{turn}")
        sizes.append(disk_bytes(shop))
        await asyncio.sleep(20)
    assert sizes[-1] < 4 * sizes[0], sizes


@known_bug("chain_memory")
@simulated(nodes=1)
async def test_each_link_of_a_chain_of_summaries_costs_about_the_same(shop):
    groups, last, sizes = await groups_of_records(shop, 200, 100), (), []
    for first in range(0, 200, 20):
        before = disk_bytes(shop)
        last = await extend_chain(shop, groups[first : first + 20], last)
        sizes.append(disk_bytes(shop) - before)
    assert sizes[-1] < 3 * sizes[0], sizes


@known_bug("cited_rollup")
@simulated(nodes=1)
async def test_citing_a_large_rollup_costs_no_more_than_citing_a_small_summary(shop):
    groups, sizes = await groups_of_records(shop, 100, 200), []
    parts = [await post(shop, f"part{n}", records) for n, records in enumerate(groups)]
    for cited in parts[0], await post(shop, "top", [], parts):
        before = disk_bytes(shop)
        await shop.store(*(summary(f"{cited.artifact}-answer{n}", [], "text", cited) for n in range(100)))
        sizes.append(disk_bytes(shop) - before)
    assert sizes[1] < 3 * sizes[0], sizes


@known_bug("chain_trickle", strict=False)
def test_the_end_of_a_long_chain_comes_back_between_erasures(tmp_path):
    """8,000 erasures a day are one in 10.8 s."""
    with own_cluster(tmp_path, shards=1, builtin_workers=True) as (_, client):
        client.put_records("shop", ({"id": f"r{n}", "subjects": [f"p{n}"]} for n in range(200_000)))
        last = []
        for link in range(1000):
            parents = [*(Parent(record=f"r{200 * link + n}") for n in range(200)), *last]
            [result] = client.put_artifacts(
                "shop", [Artifact(f"a{link}", "rolling", parents, "summary", "x", [1] * 64)]
            )
            last = [Parent(artifact=result.id, version=result.version)]

        def comes_back(person):
            client.erase("shop", person)
            return in_real_time(10.8, lambda: client.get_artifact("shop", "a999"))

        assert any(map(comes_back, ["p0", "p20000", "p40000"]))


@known_bug("wide_job", strict=False)
def test_a_lease_takes_memory_in_proportion_to_its_inputs(tmp_path, rng):
    def peaks_mb():
        statuses = (Path(f"/proc/{child.pid}/status").read_text() for child in children)
        return np.array([int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10 for status in statuses])

    vectors = rng.random((10_000, 1024), np.float32)
    with own_cluster(tmp_path, shards=1) as (nodes, client):
        client.put_records(
            "shop", (ticket(f"r{n}", "ada", chunks=[{"text": "x", "vector": v}]) for n, v in enumerate(vectors))
        )
        client.put_artifacts(
            "shop", [Artifact("all", "summary", [Parent(record=f"r{n}") for n in range(10_000)], "wide")]
        )
        children = psutil.Process(nodes.pid(0)).children()
        before = peaks_mb()
        need(
            in_real_time(60, lambda: once(nodes, "POST", "/v1/jobs/lease", {"recipes": ["wide"]})[1].get("jobs")),
            "a job",
        )
        assert max(peaks_mb() - before) < 10 * vectors.nbytes >> 20
