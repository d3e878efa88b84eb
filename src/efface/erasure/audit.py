"""The audit trail: what each token brought about, what it was refused, and how often it looked people up.

A command that the log turned down changed nothing and is not listed here. Its caller's refusal is, by `Note`.
"""

from functools import cache
from typing import Any, NamedTuple

import apsw

from efface.api import schemas as s
from efface.api.periods import Span
from efface.base.sealing import Sealer
from efface.cluster.control import commands as c
from efface.cluster.control.outside import ALL_TENANTS
from efface.cluster.control.state import ClusterState
from efface.erasure.cursors import Cursors
from efface.erasure.periods import within
from efface.proof.documents import rfc3339

BY_RECOVERY_KEY = "recovery.key"  # in place of a token

_SCHEMA = """
CREATE TABLE IF NOT EXISTS audit (
    id INTEGER PRIMARY KEY, at_ms INTEGER NOT NULL, token TEXT NOT NULL, action TEXT NOT NULL, sealed_tenant BLOB, detail TEXT NOT NULL
);
CREATE INDEX IF NOT EXISTS audit_by_tenant ON audit (sealed_tenant, id) WHERE sealed_tenant IS NOT NULL;
CREATE INDEX IF NOT EXISTS audit_by_time ON audit (at_ms);
CREATE TABLE IF NOT EXISTS token_names (token TEXT PRIMARY KEY, sealed BLOB NOT NULL) WITHOUT ROWID;  -- outlast revocations
CREATE TABLE IF NOT EXISTS notes (id BLOB PRIMARY KEY) WITHOUT ROWID;  -- since one may be appended twice
"""  # noqa: E501
_LAST = 1 << 62


class Line(NamedTuple):
    token: str
    action: str
    detail: str
    sealed_tenant: bytes | None = None


class AuditTrail:
    """It lives in the ledger's database and transaction."""

    def __init__(self, db: apsw.Connection) -> None:
        self._db = db
        self._cursors = Cursors("audit", lambda number: db.execute("SELECT * FROM audit WHERE id = ?", (number,)).get)
        db.execute(_SCHEMA)

    def record(self, entry: c.Entry, command: c.Command, state: ClusterState) -> None:
        """The state has already applied the command."""
        if isinstance(command, c.Note):
            self._db.execute("INSERT OR IGNORE INTO notes VALUES (?)", (command.id,))
            lines = list(map(_tallied, command.tallies)) if self._db.changes() else []
        else:
            line = _asked(command)
            # An earlier release listed every command, and all nodes must go on showing the same trail.
            lines = [line] if line and (entry.format == 1 or _took_effect(command, state)) else []
        if lines and isinstance(command, c.AddToken) and command.sealed_name:
            self._db.execute("INSERT OR IGNORE INTO token_names VALUES (?, ?)", (command.id, command.sealed_name))
        if lines:
            self._db.executemany(
                "INSERT INTO audit (at_ms, token, action, detail, sealed_tenant) VALUES (?, ?, ?, ?, ?)",
                [(entry.at_ms, *line) for line in lines],
            )

    def page(
        self, sealer: Sealer, sealed_tenant: bytes | None, cursor: str | None, limit: int, span: Span
    ) -> s.AuditTrail:
        """Newest first."""
        rows: list[Any] = self._db.execute(
            f"SELECT * FROM audit WHERE id < ?1 AND {'sealed_tenant = ?2' if sealed_tenant else '?2 IS NULL'}"
            f" AND {within(self._db, 'audit', 'at_ms', span)} ORDER BY id DESC LIMIT ?3",
            (self._cursors.number_in(cursor) or _LAST, sealed_tenant, limit + 1),
        ).fetchall()

        @cache
        def name_of(token: str) -> str | None:
            sealed = self._db.execute("SELECT sealed FROM token_names WHERE token = ?", (token,)).get
            return sealer.open_token_name(sealed)

        entries = []
        for _, at_ms, token, action, sealed, detail in rows[:limit]:
            if action in ("create_token", "revoke_token") and (name := name_of(detail.partition(",")[0])):
                detail += f", name {name}"
            tenant = sealed and sealer.open_name(sealed)
            entries.append(s.AuditEntry(rfc3339(at_ms), token, action, tenant, detail, name_of(token)))
        return s.AuditTrail(entries, self._cursors.after(rows[limit - 1][0]) if len(rows) > limit else None)


def _tallied(tally: c.Tally) -> Line:
    calls = "at least " * tally.at_least + _counted(tally.calls, "call")
    if tally.refusal:
        return Line(tally.by, "refused", f"{tally.route}: {tally.refusal}, {calls}", tally.sealed_tenant)
    return Line(
        tally.by, "look_up", f"{tally.route}: {calls}, {_counted(tally.targets, 'target')}", tally.sealed_tenant
    )


def _counted(count: int, what: str) -> str:
    return f"{count} {what}{'' if count == 1 else 's'}"


def _asked(command: c.Command) -> Line | None:
    match command:
        case c.Erase():
            what = command.digests.hex() if len(command.kinds) == 1 else f"{len(command.kinds)} targets"
            action = "redact" if isinstance(command, c.Redact) else "erase"
            reference = f", reference {command.reference}" if command.reference else ""
            return Line(command.by, action, what + reference, command.sealed_name)
        case c.OpenRequest():
            detail = f"{command.kind}, reference {command.id}, matched in {_counted(len(command.matches), 'tenant')}"
            return Line(command.by, "request", detail, command.sealed_tenant)
        case c.PlaceHold():
            return Line(command.by, "place_hold", command.id, command.sealed_name)
        case c.ReleaseHold():
            return Line(command.by, "release_hold", command.id, command.sealed_name)
        case c.Defer():
            reference = f", reference {command.reference}" if command.reference else ""
            return Line(command.by, "defer", _counted(len(command.targets), "target") + reference, command.sealed_name)
        case c.AddToken():
            roles = " and ".join([command.role, *command.other_roles])
            expiry = "" if command.expires_ms is None else f", expires {rfc3339(command.expires_ms)}"
            return Line(command.by, "create_token", f"{command.id}, role {roles}{expiry}", command.sealed_tenant)
        case c.RemoveToken():
            return Line(command.by, "revoke_token", command.id, command.sealed_tenant)
        case c.SetCustodian():
            action, tenants = "put_custodian" if command.tenants else "retire_custodian", command.tenants
            covered = ", all tenants" if ALL_TENANTS in tenants else f", {_counted(len(tenants), 'tenant')}"
            abandoning = ", abandoning what it gives up" * bool(command.abandons_ms)
            return Line(command.by, action, command.name + covered * bool(tenants) + abandoning)
        case c.AddNode():
            replaced = f", to replace {command.replaces}" if command.replaces else ""
            return Line(command.by, "add_node", command.member.name + replaced)
        case c.Retire():
            return Line(command.by, "remove_node", command.node)
        case c.GiveUp():
            return Line(command.by, "give_up_shard", f"{command.shard}, from snapshot {command.snapshot or 'none'}")
        case c.Entrust() if command.by:
            return Line(command.by, "rotate_keys", f"to {command.authority.public_key.hex()}")
        case c.RotateKey():
            return Line(command.by, "rotate_data_key", command.node)
        case c.SetVersion() if command.by:
            return Line(command.by, "finish_upgrade", f"to version {command.version}")
        case c.ChangeSettings():
            return Line(command.by, "change_settings", ", ".join(f"{k}={v}" for k, v in command.values.items()))
        case c.SetRetention():
            action = "put_retention" if command.sealed_policy else "clear_retention"
            return Line(command.by, action, "", command.sealed_name)
        case c.TakeSnapshot() if command.by:
            return Line(command.by, "create_snapshot", command.id)
        case c.DeleteSnapshot() if command.by:
            return Line(command.by, "delete_snapshot", command.id)
        case c.MoveArchive():
            places = ", ".join(f"{name}={place}" for name, place in command.places.items())
            return Line(command.by, "move_snapshots", places + (", abandoning the old" if command.abandon else ""))
        case c.StartRebuild():
            return Line(command.by, "rebuild", f"from snapshot {command.snapshot}")
        case c.EndRebuild() if command.by:
            return Line(command.by, "cancel_rebuild", command.id)
        case c.Restored():
            nodes = ", ".join(member.name for member in command.members)
            return Line(BY_RECOVERY_KEY, "drill" if command.drill else "restore", f"{command.snapshot}, on {nodes}")
    return None


def _took_effect(command: c.Command, state: ClusterState) -> bool:
    snapshots = state.snapshots
    match command:
        case c.AddToken():
            return command.token_hash in state.tokens
        case c.RemoveToken():
            return command.id in state.removed_tokens and command.token_hash not in state.tokens
        case c.SetCustodian():
            return state.outside.changes.get(command.name) == command.id
        case c.AddNode():
            node = state.nodes.get(command.member.name)
            return node is not None and node.member == command.member and not node.leaving
        case c.Retire() if command.leaves:
            return state.nodes[command.node].leaving
        case c.GiveUp():
            return state.losses.reloaded_at.get(command.shard) == state.position
        case c.Entrust():
            return state.admissions.authority == command.authority
        case c.RotateKey():
            return command.node in state.nodes and state.nodes[command.node].worn_incarnation == command.incarnation
        case c.ChangeSettings():
            return (
                state.settings.changed_at == state.position and command.values.items() <= state.settings.values.items()
            )
        case c.SetRetention():
            return state.retention.changed_at(command.tenant) == state.position
        case c.PlaceHold():
            hold = state.holds.get(command.tenant, command.hold)
            return hold is not None and (hold.position, hold.fingerprint) == (state.position, command.fingerprint)
        case c.ReleaseHold():
            return state.holds.released.get(command.hold) == state.position
        case c.DeleteSnapshot():
            return command.id not in snapshots.by_id
        case c.MoveArchive():
            return command.id in snapshots.moves
        case c.StartRebuild():
            return command.id == snapshots.rebuilding
        case c.EndRebuild():
            return command.id in snapshots.rebuilds and snapshots.rebuilds[command.id].detail == command.failure
    return True
