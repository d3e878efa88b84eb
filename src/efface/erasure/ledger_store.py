"""Every erasure that was ever asked for, its state changes, its proof and the audit trail, in SQLite.

The book is written in one long transaction that is committed together with a checkpoint of the ledger. After a crash
both go back to that checkpoint, and the log brings them forward again.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Literal

import apsw
import msgspec
from msgspec import UNSET, Struct, UnsetType

from efface.api.schemas import State
from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.packed_rows import PackedRows
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import empty_write_ahead_log
from efface.cluster.control.model import Tenant
from efface.erasure.audit import AuditTrail
from efface.proof.completion import Completion, Custodian, custodians_digest, leaf
from efface.proof.merkle import MerkleLog
from efface.shard.calls import REMOVED

DATABASE = "ledger"
STATES: tuple[State, ...] = ("blocked", "purging", "verifying", "complete")
COMPLETE = STATES.index("complete")
PROOFS_A_PACKING = 4  # fewer than a block holds, so that those of an earlier release are caught up with

CASE = "trim(reference, char(9, 10, 13, 32, 160))"  # earlier releases kept the spaces, and their leaves hold them
ITS_BATCH = "batches ON id = (SELECT max(id) FROM batches WHERE id <= number)"

_SCHEMA = f"""
CREATE TABLE IF NOT EXISTS checkpoint (only INTEGER PRIMARY KEY, state BLOB NOT NULL, tally BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS batches (  -- the new targets of one request; they move together
    id INTEGER PRIMARY KEY,  -- the number of its first erasure
    count INTEGER NOT NULL, position INTEGER NOT NULL, tenant BLOB NOT NULL, reference TEXT, token TEXT NOT NULL,
    state INTEGER NOT NULL, blocked_ms INTEGER NOT NULL, purging_ms INTEGER, verifying_ms INTEGER, complete_ms INTEGER,
    proof INTEGER, first_leaf INTEGER
);
CREATE INDEX IF NOT EXISTS batches_by_tenant ON batches (tenant, id, state, count);
CREATE INDEX IF NOT EXISTS batches_by_time ON batches (blocked_ms);
DROP INDEX IF EXISTS batches_by_reference;
CREATE INDEX IF NOT EXISTS batches_by_case ON batches ({CASE}) WHERE reference IS NOT NULL;
CREATE INDEX IF NOT EXISTS open_batches ON batches (state, id, count) WHERE state < 3;
CREATE TABLE IF NOT EXISTS erasures (number INTEGER PRIMARY KEY, digest BLOB NOT NULL UNIQUE, kind INTEGER NOT NULL, removed BLOB);
CREATE TABLE IF NOT EXISTS repeats (  -- later requests for an erasure, under other references than its first
    later_reference TEXT NOT NULL, erasure INTEGER NOT NULL, UNIQUE (later_reference, erasure)
);
CREATE INDEX IF NOT EXISTS repeats_by_erasure ON repeats (erasure);
CREATE TABLE IF NOT EXISTS proofs (id INTEGER PRIMARY KEY, shards_and_custodians BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS events (id INTEGER PRIMARY KEY, batch INTEGER NOT NULL, state INTEGER NOT NULL, at_ms INTEGER NOT NULL);
"""  # noqa: E501
# An index on a column of another table. The trigger keeps it whole under release 0.4.0 too, if a node is put back.
_EVENTS_BY_TENANT = """
CREATE TABLE events_by_tenant (of_tenant BLOB NOT NULL, event INTEGER NOT NULL, PRIMARY KEY (of_tenant, event)) WITHOUT ROWID;
INSERT INTO events_by_tenant SELECT tenant, events.id FROM events JOIN batches ON batches.id = batch ORDER BY 1, 2;
CREATE TRIGGER index_event AFTER INSERT ON events BEGIN
    INSERT INTO events_by_tenant SELECT tenant, new.id FROM batches WHERE id = new.batch;
END;
"""  # noqa: E501

decode_proof = msgspec.msgpack.Decoder(tuple[list[int], list[Custodian]]).decode


class Batch(Struct, array_like=True):
    id: int
    position: int
    tenant: bytes
    digests: bytes
    kinds: bytes
    reference: str | None
    blocked_ms: int
    state: int = 0
    latest_ms: int = 0  # clocks differ, and a later step must not be shown before an earlier one
    uncounted: tuple[int, ...] = ()  # the shards that had records at its entry, and have given no exact count
    undercounted: tuple[bytes, ...] = ()  # its erasures for which more summaries may be rebuilt than were counted


class Proven(Struct):
    """Erasures that have every receipt, and wait for the recovery bundle."""

    position: int
    at_ms: int
    batches: list[Batch]
    shards: list[int]
    custodians: list[Custodian]


class Step(Struct, array_like=True):
    state: int
    moved: list[tuple[int, int]]  # batches, each with the time to show


def advance(batches: Sequence[Batch], state: int, at_ms: int) -> Step:
    """Moves to this state those of the batches that are before it. Nothing moves back."""
    moved = [batch for batch in batches if batch.state < state]
    for batch in moved:
        batch.state, batch.latest_ms = state, max(batch.latest_ms, at_ms)
    return Step(state, [(batch.id, batch.latest_ms) for batch in moved])


def counts_by_kind(removed: Sequence[int]) -> dict[str, int]:
    return dict(zip(REMOVED, removed or [0] * len(REMOVED), strict=True))


def folding(tenant: Tenant) -> Literal["email"] | UnsetType:
    """Its `subject_match`, as a certificate has it."""
    return "email" if tenant.subject_match == "email" else UNSET


class LedgerStore:
    def __init__(self, db: apsw.Connection, cluster_id: str) -> None:
        self.db, self.cluster_id = db, cluster_id
        db.execute(_SCHEMA)
        for column in "records", "at_least":  # the first counts distinct ones, where `removed` counts copies
            if not db.execute("SELECT 1 FROM pragma_table_info('erasures') WHERE name = ?", (column,)).get:
                db.execute(f"ALTER TABLE erasures ADD COLUMN {column} INTEGER")
        if not db.table_exists("main", "events_by_tenant"):
            with db:
                db.execute(_EVENTS_BY_TENANT)
        self.merkle, self.audit = MerkleLog(db), AuditTrail(db)
        self.proofs = PackedRows(db, "proofs", "shards_and_custodians")
        self.proofs.create_blocks()
        db.execute("BEGIN")

    def last_checkpoint(self) -> tuple[bytes, bytes] | None:
        found: tuple[bytes, bytes] | None = self.db.execute("SELECT state, tally FROM checkpoint").get
        return found

    def checkpoint(self, state: bytes, tally: bytes) -> None:
        self.db.execute("REPLACE INTO checkpoint VALUES (1, ?, ?); COMMIT", (state, tally))
        empty_write_ahead_log(self.db)
        self.db.execute("BEGIN")

    @property
    def size(self) -> int:
        count: int = self.db.execute("SELECT coalesce(max(number), 0) FROM erasures").get
        return count

    def tenants(self) -> list[bytes]:
        """Those that have had an erasure."""
        rows: list[Any] = self.db.execute("SELECT DISTINCT tenant FROM batches ORDER BY tenant").fetchall()
        return [tenant for (tenant,) in rows]

    def complete_through(self, position: int, at_ms: int) -> int:
        """How far all erasures were complete at the entry with this position and time."""
        query = "SELECT min(position) - 1 FROM batches WHERE position <= ? AND coalesce(complete_ms >= ?, true)"
        first_open: int | None = self.db.execute(query, (position, at_ms)).get
        return position if first_open is None else first_open

    def between(self, after: int, through: int) -> list[tuple[int, bytes, bytes]]:
        """The batch, tenant and digest of the erasures with these numbers."""
        query = f"SELECT id, tenant, digest FROM erasures JOIN {ITS_BATCH} WHERE number > ? AND number <= ?"
        rows: list[Any] = self.db.execute(query, (after, through)).fetchall()
        return rows

    def in_case(self, reference: str, tenant: bytes | None) -> Iterator[bytes]:
        """The erasures that were asked for under the reference, at first or later."""
        rows: Iterator[Any] = self.db.execute(
            "SELECT digest FROM batches CROSS JOIN erasures ON number >= id AND number < id + count"
            f" WHERE {CASE} = ?1 AND reference IS NOT NULL AND (?2 IS NULL OR tenant = ?2)"
            f" UNION ALL SELECT digest FROM repeats CROSS JOIN erasures ON number = erasure CROSS JOIN {ITS_BATCH}"
            " WHERE later_reference = ?1 AND (?2 IS NULL OR tenant = ?2)",
            (reference, tenant),
        )
        return (digest for (digest,) in rows)

    def heads(self, after: int = 0, limit: int = -1) -> tuple[list[tuple[int, bytes]], int]:
        """The size and root of every head that a certificate can show, and the cursor to go on from, or 0.

        The log grows by the batches of one proof at a time.
        """
        rows: list[Any] = self.db.execute(
            "SELECT id, proof, first_leaf + count FROM batches WHERE id > ? ORDER BY id LIMIT ?", (after, limit)
        ).fetchall()
        sizes = dict(sorted((proof, size) for _, proof, size in rows if proof))
        return [(size, self.merkle.root(size)) for size in sizes.values()], rows[-1][0] if rows else 0

    def add(self, entry: c.Entry, command: c.Erase) -> Batch | None:
        """Opens an erasure for each target that has none."""
        targets = dict(zip(unpack(command.digests), command.kinds, strict=True))
        known: list[Any] = self.db.execute(
            f"SELECT digest, number, {CASE} FROM carray(?) CROSS JOIN erasures ON digest = value JOIN {ITS_BATCH}",
            (apsw.carray(tuple(targets)),),
        ).fetchall()
        for digest, _, _ in known:
            del targets[digest]
        # Nodes that applied an earlier release's entries then have no such rows, and all must list the same.
        if command.reference and entry.format > 1:
            repeats = [(command.reference, number) for _, number, first in known if first != command.reference]
            self.db.executemany("INSERT OR IGNORE INTO repeats VALUES (?, ?)", repeats)
        if not targets:
            return None
        first, at_ms = self.size + 1, entry.at_ms
        self.db.executemany(
            "INSERT INTO erasures (number, digest, kind) VALUES (?, ?, ?)",
            ((number, *target) for number, target in enumerate(targets.items(), first)),
        )
        self.db.execute(
            "INSERT INTO batches (id, count, position, tenant, reference, token, state, blocked_ms)"
            " VALUES (?, ?, ?, ?, ?, ?, 0, ?); INSERT INTO events VALUES (NULL, ?, 0, ?)",
            (first, len(targets), entry.position, command.tenant, command.reference, command.by, at_ms, first, at_ms),
        )
        kinds = bytes(targets.values())
        return Batch(
            first, entry.position, command.tenant, b"".join(targets), kinds, command.reference, at_ms, 0, at_ms
        )

    def show(self, step: Step) -> None:
        state, rows = step.state, [(step.state, at_ms, batch) for batch, at_ms in step.moved]
        self.db.executemany(f"UPDATE batches SET state = ?, {STATES[state]}_ms = ? WHERE id = ?", rows)
        self.db.executemany("INSERT INTO events (state, at_ms, batch) VALUES (?, ?, ?)", rows)

    def complete(
        self,
        batches: Sequence[Batch],
        at_ms: int,
        shards: list[int],
        custodians: list[Custodian],
        removed: dict[bytes, list[int]],
        records: dict[bytes, dict[int, int]],
        bystanders: dict[bytes, None],
        tenants: Mapping[bytes, Tenant],
    ) -> None:
        self.show(advance(batches, COMPLETE, at_ms))
        self.db.execute("INSERT INTO proofs VALUES (NULL, ?)", (msgspec.msgpack.encode((shards, custodians)),))
        proof, listed = self.db.last_insert_rowid(), custodians_digest(custodians)
        if proof % PROOFS_A_PACKING == 0:
            self.proofs.pack_a_block()
        leaves: list[bytes] = []
        counted, placed = [], []
        first_leaf = self.merkle.size
        for batch in batches:
            placed.append((proof, first_leaf + len(leaves), batch.id))
            undercounted = set(batch.undercounted)
            for at, kind in enumerate(batch.kinds):
                digest = batch.digests[at * DIGEST_BYTES : (at + 1) * DIGEST_BYTES]
                counts, distinct = removed.pop(digest, []), sum(records.pop(digest, {}).values())
                at_least = bool(batch.uncounted) or (digest in bystanders and not distinct and not any(counts))
                at_least |= digest in undercounted
                bystanders.pop(digest, None)
                completion = Completion(
                    self.cluster_id, digest, c.TARGET_KINDS[kind], batch.position, batch.blocked_ms, batch.latest_ms,
                    batch.reference, shards, counts_by_kind(counts), custodians,
                    distinct or UNSET, folding(tenants[batch.tenant]), at_least or UNSET,
                )  # fmt: skip
                leaves.append(leaf(completion, listed))
                if counts or at_least:
                    counted.append((msgspec.msgpack.encode(counts), distinct or None, at_least, batch.id + at))
        self.merkle.append(leaves)
        self.db.executemany("UPDATE batches SET proof = ?, first_leaf = ? WHERE id = ?", placed)
        self.db.executemany("UPDATE erasures SET removed = ?, records = ?, at_least = ? WHERE number = ?", counted)
