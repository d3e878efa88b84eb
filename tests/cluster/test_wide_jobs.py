"""A job with as many inputs as the limits allow."""

import re
from pathlib import Path

import numpy as np
import psutil

from efface.client import Artifact, Parent
from tests.cluster.live import once, own_cluster, ticket, within


def test_a_lease_takes_memory_in_proportion_to_its_inputs(tmp_path):
    def peaks_mb():
        statuses = (Path(f"/proc/{child.pid}/status").read_text() for child in children)
        return np.array([int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10 for status in statuses])

    vectors = np.random.default_rng(0).random((10_000, 1024), np.float32)
    with own_cluster(tmp_path, shards=1) as (nodes, client):
        client.put_records(
            "shop", (ticket(f"r{n}", "ada", chunks=[{"text": "x", "vector": v}]) for n, v in enumerate(vectors))
        )
        client.put_artifacts(
            "shop", [Artifact("all", "summary", [Parent(record=f"r{n}") for n in range(10_000)], "wide")]
        )
        children = psutil.Process(nodes.pid(0)).children()
        before = peaks_mb()
        [job] = within(60, lambda: once(nodes, "POST", "/v1/jobs/lease", {"recipes": ["wide"]})[1].get("jobs"))
        assert max(peaks_mb() - before) < 10 * vectors.nbytes >> 20
    assert [given["record"] for given in job["inputs"]] == [f"r{n}" for n in range(10_000)]
    assert np.allclose([given["vector"] for given in job["inputs"]], vectors / np.linalg.norm(vectors, axis=1)[:, None])
