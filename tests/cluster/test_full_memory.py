"""A real store process near the limit of its address space."""

import resource

import psutil
import pytest

from efface import Client
from efface.api import schemas as s
from efface.client import Unavailable
from efface.node.local import LocalCluster
from tests.cluster.test_sick_nodes import pid_of


@pytest.mark.parametrize("spare_mb", [32, 140])
def test_writes_are_refused_before_a_store_runs_out_of_memory(tmp_path, spare_mb):
    def write_on():
        for batch in range(5000):
            hasty.put_records("shop", [s.Record(f"r{batch}-{n}", [f"p{batch}-{n}"]) for n in range(1000)])

    with LocalCluster(tmp_path, 1, shards=1, stores=1) as cluster, Client(cluster.client_toml) as client:
        client.put_records("shop", [s.Record("first", ["ann"], [s.Chunk("hello")])])
        store = pid_of(cluster, 0, "efface-store")
        limit = psutil.Process(store).memory_info().vms + (spare_mb << 20)
        resource.prlimit(store, resource.RLIMIT_AS, (limit, resource.RLIM_INFINITY))
        with Client(cluster.client_toml, retry_s=2) as hasty, pytest.raises(Unavailable, match="memory of n1"):
            write_on()
        assert pid_of(cluster, 0, "efface-store") == store
        if spare_mb > 128:
            assert client.search("shop", "hello").hits
            client.erase("shop", "ann").wait()
            assert not client.search("shop", "hello").hits
            resource.prlimit(store, resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
            assert client.put_records("shop", [s.Record("last", ["bob"])])[0].status == "stored"
            assert pid_of(cluster, 0, "efface-store") == store
