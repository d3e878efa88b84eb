"""Nodes are killed while snapshots are taken, purged and rebuilt from. EFFACE_CRASH_ROUNDS makes it longer."""

import os
import random
import time

from efface import Client
from efface.node.local import LocalCluster
from tests.snapshots.living import QUICK, checked, files_with, summary, ticket, until

PEOPLE_A_ROUND = 1500


def test_no_crash_loses_a_bystander_or_leaves_erased_bytes(tmp_path):
    rng, kept = random.Random(os.environ.get("EFFACE_CRASH_SEED", "1")), set()
    with LocalCluster(tmp_path, encrypt=False, **QUICK) as cluster, Client(cluster.client_toml, retry_s=90) as client:
        client.put_tenant("acme", shards=3)
        ready = client.create_snapshot()
        for turn in range(int(os.environ.get("EFFACE_CRASH_ROUNDS", "2"))):
            names = [f"{turn}x{n}" for n in range(PEOPLE_A_ROUND)]
            client.put_records("acme", [ticket(name, name) for name in names])
            kept.update(names)
            gone, joined, bystander = rng.sample(sorted(kept), 3)
            kept -= {gone, joined}
            client.put_artifacts("acme", [summary(f"s{turn}", gone, joined, bystander)])

            operation, snapshot = client.rebuild(ready.id, wait=False), client.create_snapshot(wait=False)
            client.put_records("acme", [ticket(joined, f"late{turn}")])
            erasing = client.erase("acme", gone, f"late{turn}")
            time.sleep(rng.random())
            victim = rng.choice([0, 0, 1, 2])  # the first node keeps the archive while it is up
            cluster.kill(victim)
            time.sleep(rng.random() * 2)
            cluster.start(victim)

            for erasure in erasing.wait(120):
                assert "snapshots" in checked(client.certificate(erasure.id), tmp_path)
            assert not files_with(tmp_path, f"words{gone}end") + files_with(tmp_path, f"words{joined}end")
            until(lambda operation=operation: "done" in str(cluster._get(1, f"/v1/operations/{operation.id}")))
            until(lambda snapshot=snapshot: (snapshot.id, "ready") in [(s.id, s.state) for s in client.snapshots()])
            assert not files_with(tmp_path, f"words{gone}end") + files_with(tmp_path, f"words{joined}end")
            ready = snapshot
        assert all(client.get_record("acme", f"id-{name}-end") for name in rng.sample(sorted(kept), 300))
