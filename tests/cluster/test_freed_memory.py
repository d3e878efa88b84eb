"""An erased tenant's memory serves the next one."""

import numpy as np
import psutil
import pytest

from efface.api.schemas import Target
from tests.cluster.live import own_cluster, ticket
from tests.set_up import need


@pytest.mark.parametrize("stores", [1, 2], ids=["in the same store process", "in another"])
def test_a_new_tenant_reuses_over_half_of_an_erased_ones_memory(tmp_path, stores):
    def used_mb():
        return np.array([process.memory_info().rss >> 20 for process in processes])

    def load(tenant):
        """Returns the process that has grown most."""
        before, vectors = used_mb(), np.random.default_rng(0).standard_normal((80_000, 1024), np.float32)
        client.put_records(
            tenant, (ticket(f"r{n}", f"p{n}", chunks=[{"text": "x", "vector": v}]) for n, v in enumerate(vectors))
        )
        return (used_mb() - before).argmax()

    with own_cluster(tmp_path, shards=2, stores=stores, index_memory_mb=1024) as (nodes, client):
        for tenant in "erased", "new":
            client.put_tenant(tenant, shards=1)
        processes = psutil.Process(nodes.pid(0)).children()
        empty_mb, first = used_mb().sum(), load("erased")
        full_mb = used_mb().sum()
        client.erase("erased", Target(everything=True)).wait(120)
        need((load("new") == first) == (stores == 1), "the second tenant in the intended process")
        assert used_mb().sum() - full_mb < (full_mb - empty_mb) / 2
