"""The bytes that an erasure which is sent alone leaves for good in one node's log and ledger, by table.

python experiments/benchmarks/erasure_bytes.py [--erasures 200]

Each person has one record, in a snapshot too, and is certified before the next is erased. A node leaves its newest rows
as they are, so the second column is taken after packing those too.
"""

import argparse
import tempfile
from collections import Counter
from pathlib import Path

from efface import Client
from efface.base import packed_rows
from efface.node.databases import Databases
from efface.node.local import LocalCluster

PACKED = {"log": ("entries", "raw"), "ledger": ("proofs", "shards_and_custodians")}
# Each table and index has one page even when it is empty.
SIZES = "SELECT tbl_name, sum(pgsize) FROM dbstat JOIN sqlite_schema USING (name) WHERE path != '/' GROUP BY tbl_name"


def sizes(data: Path, is_packed: bool = False) -> Counter[str]:
    found: Counter[str] = Counter()
    for name, table in PACKED.items():
        db = Databases(data).open(name)
        while is_packed and packed_rows.PackedRows(db, *table).pack_a_block():
            pass
        for table_name, size in db.execute(SIZES):
            found[table_name.removeprefix("packed_")] += size
        db.close()
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--erasures", type=int, default=200)
    count = parser.parse_args().erasures
    settings = {"workers": 1, "stores": 1, "snapshot_interval_s": 0, "purge_interval_s": 0}
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), **settings) as cluster:
        with Client(cluster.client_toml) as client:
            chunks = [{"text": "ticket", "vector": [1.0, 0.0]}]
            client.put_records("t", ({"id": f"r{n}", "subjects": [f"u{n}"], "chunks": chunks} for n in range(count)))
            client.create_snapshot()
            before = sizes(cluster.data(0))
            for person in range(count):
                client.erase("t", f"u{person}", reference=f"case-{person}").wait()
        cluster.stop()
        loose = sizes(cluster.data(0)) - before
        packed_rows.LOOSE_ROWS = 1
        packed = sizes(cluster.data(0), is_packed=True) - before
    for name, size in [*loose.most_common(), ("in all", loose.total())]:
        print(f"{name:<20}{size / count:8.0f}{(packed.total() if name == 'in all' else packed[name]) / count:8.0f}")


if __name__ == "__main__":
    main()
