"""Makes a release's samples. Run it once, with that release installed: `python -m tests.upgrade.make RELEASE`.

Every key and token in a sample is made here, guards only made-up records, and is public.
"""

import contextlib
import io
import json
import lzma
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from efface import Client
from efface.base.config import layout
from efface.client import Deferred, Rule, Target
from efface.cluster.control.log import CHECKPOINT_S, PURGE_S
from efface.node.local import NodeGroup
from efface.outside import Fields, Purger
from efface.outside.memory import MemoryStore
from tests.snapshots.living import until
from tests.upgrade import sample
from tests.upgrade.sample import record

SETTINGS = {"workers": 1, "stores": 2, "purge_interval_s": 0.2, "snapshot_interval_s": 0, "nightly_at": ""}
LEFT_OUT = ("*.log", "*.pem", "node.key", "ca.key", "*.tmp", "*-shm")


def derived(name: str, *records: int, **fields: object) -> dict:
    return {"id": name, "kind": "summary", "parents": [{"record": f"r{number}"} for number in records]} | fields


def fill(client: Client) -> None:
    for tenant, count in sample.RECORDS.items():
        client.put_records(tenant, [record(tenant, number) for number in range(count)])
        client.put_records(tenant, [record(tenant, 1, "added", "too", "and", edition="second")])
    for tenant in ("plain", "spread"):
        built = [derived("mixed", 0, 1, 2, recipe="summary"), derived("clean", 2, 3, 4, 5, recipe="summary")]
        client.put_artifacts(tenant, [*built, derived("note", 3, text="a note"), derived("doomed", 0, text="gone")])
        clean = until(lambda tenant=tenant: client.get_artifact(tenant, "clean"))
        parents = [{"artifact": "clean", "version": clean.version}, {"record": "r6"}]
        client.put_artifacts(tenant, [derived("top", recipe="summary", parents=parents)])
    client.put_artifacts("plain", [derived("queued", 7, 8, recipe="outside")])
    client.put_tenant("spread", shards=3)
    until(lambda: not client.get_tenant("spread").spreading)


def follow(client: Client) -> None:
    """Gives one tenant a record in each state that a source's events can leave."""

    def send(number: int, revision: int | None, edition: str = "first", **fields: object) -> None:
        is_whole = not fields.keys() & {"patch", "deleted"}
        event = record("followed", number, edition=edition) if is_whole else {"id": f"r{number}"}
        assert client.put_records("followed", [event | {"revision": revision} | fields])[0].status == "stored"

    for number in range(sample.FOLLOWED):
        send(number, 5)
    client.put_artifacts("followed", [derived("summary", 0, 4, recipe="summary")])
    until(lambda: client.get_artifact("followed", "summary"))
    send(1, 7, patch=True, meta={"state": "closed"})
    send(2, None, "second")
    send(3, 7, deleted=True)
    send(4, 7, "second", redact=True)
    send(5, 7, deleted=True, redact=True)
    send(6, 6, "second", redact=True)
    send(6, 7, "third")


def quote(client: Client) -> None:
    """Erases a person whose words are in the `meta` of her record's summary, and of that summary's roll-up."""
    client.put_records("quoted", [record("quoted", number) for number in range(4)])
    hers, other = {"headline": sample.QUOTED}, {"headline": "nobody's words"}
    client.put_artifacts("quoted", [derived("week", 0, 1, recipe="summary", meta=hers)])
    client.put_artifacts("quoted", [derived("other", 2, 3, recipe="summary", meta=other)])
    week = until(lambda: client.get_artifact("quoted", "week"))
    parents = [{"artifact": "week", "version": week.version}, {"record": "r2"}]
    client.put_artifacts("quoted", [derived("month", recipe="summary", parents=parents, meta=hers)])
    until(lambda: client.get_artifact("quoted", "month") and client.get_artifact("quoted", "other"))
    client.erase("quoted", "u0").wait(120)
    until(lambda: client.get_artifact("quoted", "week") and client.get_artifact("quoted", "month"))


def sweep_a_store(client: Client) -> dict:
    """Returns what the store holds once its purger has swept it."""
    client.put_tenant("outside", shards=1)
    client.put_custodian("table", ["outside"])
    rows = {f"row{number}": {"ticket": f"r{number}", "person": f"u{number}", "edit": 5} for number in range(4)}
    store = MemoryStore(rows, Fields(tenant="outside", record="ticket", subjects=("person",), revision="edit"))
    purger = Purger(client, "table", store)
    until(lambda: purger.run_once() and not client.custodian("table").owes_sweep)
    return {"rows": store.rows, "notes": store.notes}


def age(group: NodeGroup, client: Client) -> None:
    """Puts a revocation, an emptied disk, a rebuild and each kind of erasure into the cluster's past."""
    first = client.create_snapshot()
    group.kill(1)
    client.erase("plain", "u0", reference="CASE-1").wait(120)
    group.start(1)
    until(lambda: all(node.state == "active" for node in client.cluster().nodes))
    group.wait_healthy()
    group.stop(0)
    shutil.rmtree(group.data(0))
    group.start(0)
    group.wait_healthy()
    client.rebuild(first.id)
    client.put_records("plain", [record("plain", 3, edition="second")])
    client.condense("plain")  # or the rebuilds that this edit calls for would follow the sample's next start
    until(lambda: client.get_artifact("plain", "top").version > 1)
    client.create_snapshot()
    client.delete_snapshot(first.id)
    client.erase("spread", "u0", Target(record="r11")).wait(120)
    client.erase("left", Target(everything=True)).wait(120)
    client.revoke_token(client.create_token("write").id)
    for tenant in ("plain", "spread"):
        until(lambda tenant=tenant: client.get_artifact(tenant, "mixed") and client.get_artifact(tenant, "top"))


def pack(folder: Path, target: Path) -> None:
    with tarfile.open(target, "w:xz", preset=9 | lzma.PRESET_EXTREME) as packed:
        for path in sorted(folder.rglob("*"), key=lambda path: (path.name, path)):
            if path.is_file() and not any(map(path.match, LEFT_OUT)):
                content = path.read_bytes()
                if path.suffix == ".wal":  # etcd reserves 64 MB
                    content = content.rstrip(b"\0") + bytes(4096)
                member = tarfile.TarInfo(str(path.relative_to(folder)))
                member.size = len(content)
                packed.addfile(member, io.BytesIO(content))


def three_nodes(folder: Path, release: str) -> None:
    addresses = [f"{sample.HOST}:{port}" for port in sample.PORTS]
    layout.init_cluster(folder, addresses, 3, SETTINGS | {"evict_after_s": 15, "builtin_workers": True})
    with sample.running(folder) as group, Client(group.client_toml) as client:
        fill(client)
        age(group, client)
        follow(client)
        quote(client)
        table = sweep_a_store(client)
        until(lambda: client.count_erasures() == client.count_erasures(state="complete"))
        time.sleep(PURGE_S + 2 * CHECKPOINT_S)  # until each node has a checkpoint
        client.create_snapshot()
        client.put_settings({"evict_after_s": 3600})
        group.wait_healthy()
        group.kill(2)  # so one node has crashed, and an erasure lacks its receipt
        reader = client.create_token("read", "plain")
        (waiting,) = client.erase("waiting", "u1").ids
        until(lambda: [one.name for one in client.erasure(waiting).waiting_on] == ["n3"])
        answers = {"contents": sample.contents(client), "accounts": sample.accounts(client)}
        answers |= {"reader": reader.token, "waiting": waiting, "followed": sample.followed(client), "table": table}
        group.stop()
    (folder / "answers.json").write_text(json.dumps(answers))
    pack(folder, sample.HERE / f"{release}.tar.xz")


def seven_nodes(folder: Path, release: str) -> None:
    """The bundle alone, of the places outside the nodes, has the changes since this cluster's snapshot."""
    addresses = [f"{sample.HOST}:{port}" for port in sample.SEVEN_PORTS]
    layout.init_cluster(folder, addresses, 1, SETTINGS | {"stores": 1, "evict_after_s": 15})
    with sample.running(folder) as group, Client(group.client_toml) as client:
        client.put_records("recent", [record("recent", number) for number in range(6)])
        client.create_snapshot()
        client.put_records("recent", [record("recent", number) for number in range(6, 10)])
        client.put_records("recent", [record("recent", 1, "added", edition="second"), {"id": "r2", "deleted": True}])
        client.put_artifacts("recent", [derived("note", 3, 7, text="a note")])
        client.erase("recent", "u0", "u6").wait(120)
        client.put_records("recent", [record("recent", 10)])
        holders = [group.urls.index(url) for url in client.get_tenant("recent").urls]
        answers = {"recent": sample.recent(client), "holders": holders}
        group.stop()
    (folder / "answers.json").write_text(json.dumps(answers))
    pack(folder, sample.HERE / f"{release}-seven.tar.xz")


def set_policies(client: Client) -> None:
    """Each feature is left in the middle: a hold defers, a request waits, and a model has only some vectors."""
    client.put_records("held", [record("held", 0, "u1"), *(record("held", number) for number in range(1, 4))])
    client.put_aliases("held", "u1", ["dee@example.org"], revision=1)
    client.put_hold("held", "LIT-KEPT", "u0")
    client.put_hold("held", "LIT-RELEASED", "u2")
    with contextlib.suppress(Deferred):
        client.erase("held", "u2", reference="CASE-2")
    client.release_hold("held", "LIT-RELEASED")
    client.put_records("people", [record("people", number) for number in range(4)])
    client.put_artifacts("people", [derived("answer", 3, text="an answer", subjects=["u1"])])
    for number, alias in enumerate(["ada@example.org", "bea@example.org", "+44 20 7946 0018"]):
        client.put_aliases("people", f"u{number}", [alias], revision=1)
    for name, kind, person in ("A", "erasure", "ada"), ("B", "access", "bea"), ("C", "erasure", "nobody"):
        client.create_request(f"DSR-{name}", kind, [f"{person}@example.org"])
    assert client.create_request("DSR-D", "erasure", ["dee@example.org"]).state == "held"
    closed = enumerate(["2001-01-01", "2999-01-01"])
    client.put_records("retained", [record("retained", n) | {"meta": {"closed_at": day}} for n, day in closed])
    client.put_retention("retained", [Rule("closed_at", after_days=30)])
    client.run_retention("retained")
    client.put_tenant("models", dim=4)
    client.reembed("models", model="old", dim=4)
    client.put_records("models", [record("models", number) for number in range(3)], model="old")
    client.reembed("models", model="new", dim=2, keep_serving=True)
    chunks = [{"text": "models word0 first", "vector": [1.0, 0]}]
    client.put_records("models", [record("models", 0) | {"chunks": chunks, "revision": 2}], model="new")


def policies(folder: Path, release: str) -> None:
    addresses = [f"{sample.HOST}:{port}" for port in sample.PORTS]
    (folder / "mirror").mkdir()
    with sample.mirror_at(folder / "mirror"):
        layout.init_cluster(folder / "cluster", addresses, 2, SETTINGS | {"bundle_mirrors": str(sample.MIRROR)})
        with sample.running(folder / "cluster") as group, Client(group.client_toml) as client:
            set_policies(client)
            until(lambda: client.count_erasures() == client.count_erasures(state="complete"))
            client.create_snapshot()
            answers = sample.policies(client)
            group.stop()
    (folder / "mirror").rename(folder / "cluster/mirror")
    (folder / "cluster/answers.json").write_text(json.dumps(answers))
    pack(folder / "cluster", sample.HERE / f"{release}-policies.tar.xz")


if __name__ == "__main__":
    for make in three_nodes, seven_nodes, policies:
        with tempfile.TemporaryDirectory() as temporary:
            make(Path(temporary), sys.argv[1])
