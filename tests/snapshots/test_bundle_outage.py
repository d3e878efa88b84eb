"""Real nodes with a mirror, whose bundle is away. EFFACE_OUTAGE_S sets the time, and EFFACE_OUTAGE_NODES the size."""

import os
import time
from itertools import count

from efface import Client
from efface.bundle.recovery_log.segments import mask_of
from efface.client import Chunk, Record
from efface.node.local import LocalCluster
from tests.snapshots.living import QUICK, until
from tests.snapshots.test_restore import restored

OUTAGE_S, NODES = float(os.environ.get("EFFACE_OUTAGE_S", "2")), int(os.environ.get("EFFACE_OUTAGE_NODES", "3"))
SAVED = 400


def test_every_call_is_acknowledged_across_a_failover_and_a_restore_undoes_no_deletion(tmp_path):
    old, mirror, numbers, deleted = tmp_path / "old", tmp_path / "mirror", count(), list[str]()
    bundle, aside = old / "recovery/bundle", old / "recovery/aside"
    mirror.mkdir()

    def reaches_mirror() -> bool:
        """A segment's name begins with the mask of its shards. The probes of a mirror that is joining have none."""
        client.put_records("acme", [Record(f"m{next(numbers)}", ["bob"])])
        return any(int(path.name.partition("-")[0], 16) & mask_of(0) for path in mirror.glob("recovery-log/*-*"))

    def write_for(duration_s: float) -> None:
        end_s = time.monotonic() + duration_s
        while True:
            number = next(numbers)
            events = [Record(f"new {number}", ["ada"], [Chunk("new")]), Record(f"r{number}", deleted=True)]
            assert client.put_records("acme", events)[0].status == "stored"
            deleted.append(f"r{number}")
            time.sleep(OUTAGE_S / SAVED)
            if time.monotonic() > end_s:
                return

    with (
        LocalCluster(old, NODES, **QUICK | {"shards": 1, "bundle_mirrors": str(mirror)}) as cluster,
        Client(cluster.client_toml) as client,
    ):
        client.put_records("acme", [Record(f"r{number}", ["bob"], [Chunk("old")]) for number in range(SAVED + 3)])
        client.create_snapshot()
        until(reaches_mirror)
        numbers = count()
        bundle.rename(aside)
        write_for(OUTAGE_S / 2)
        cluster.kill(cluster.urls.index(client.get_tenant("acme").urls[0]))  # the primary comes first
        write_for(OUTAGE_S / 2)
        for node in range(NODES):
            cluster.kill(node)
        assert not bundle.exists()
        aside.rename(bundle)
    sources = ["--snapshots", old / "snapshots", "--bundle", bundle, "--mirror", mirror, "--key", old / "recovery.key"]
    with restored(tmp_path / "new", *sources, says="start with") as group, Client(group.client_toml) as client:
        until(lambda: client.get_record("acme", f"r{SAVED + 2}"))
        assert [name for name in deleted if client.get_record("acme", name)] == []
        until(lambda: client.erase("acme", "ada"))
        again = [Record(f"new {number}", ["eve"], [Chunk("new")]) for number in range(len(deleted))]
        assert {result.status for result in client.put_records("acme", again)} == {"erased"}
