"""One tenant's valid calls take more of a node than they should."""

import contextlib
import resource
from pathlib import Path

from efface import Client
from efface.api import schemas as s
from efface.client import Refused, Unavailable
from efface.node.local import LocalCluster
from tests.cluster.test_sick_nodes import pid_of
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_backlogs import embed_slowly, load


@known_bug("restart_buries_ticket")
@simulated(nodes=1)
async def test_a_small_write_in_the_midst_of_an_import_is_embedded_first_after_a_restart(shop):
    await load(shop, "old", 500)
    await shop.store(record("new", "new", embedded=False))
    await load(shop, "later", 500)
    shop.world.machines["n1"].kill()
    shop.world.machines["n1"].start()
    assert "new" in await embed_slowly(shop, 20)


@known_bug("memory_runs_out", strict=False)
def test_writes_are_refused_before_a_store_runs_out_of_memory(tmp_path):
    with LocalCluster(tmp_path, 1, shards=1, stores=1) as cluster, Client(cluster.client_toml) as client:
        client.put_records("shop", [s.Record("first", ["ann"])])
        store = pid_of(cluster, 0, "efface-store")
        size = int(Path(f"/proc/{store}/statm").read_text().split()[0]) * resource.getpagesize()
        resource.prlimit(store, resource.RLIMIT_AS, (size + (1 << 20),) * 2)
        with contextlib.suppress(Refused, Unavailable):
            for batch in range(200):
                client.put_records("shop", [s.Record(f"r{batch}-{n}", [f"p{batch}-{n}"]) for n in range(1000)])
                if not Path(f"/proc/{store}").exists():
                    break
        assert pid_of(cluster, 0, "efface-store") == store
