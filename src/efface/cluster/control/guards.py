"""What legal holds guard and have deferred, in a node's copy of the log (models/holds.py).

A hold guards its targets, and the id and all subjects of each record that it keeps. Whoever appends refuses a proposal
that would erase any of those. An erasure that is rescued from a fork is not asked, and may *breach* a hold.

From version 8 the guards of a deferred target are *in doubt* until the primaries have said whether a held record backs
them (server/backing.py). Meanwhile they stop erasures as before, and a write that needs one *renews* it.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import apsw
import msgspec

from efface.base.digests import unpack
from efface.base.errors import Refused
from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState

SCHEMA = """
CREATE TABLE IF NOT EXISTS holds (
    hold BLOB PRIMARY KEY, tenant BLOB NOT NULL, position INTEGER NOT NULL, has_everything INTEGER NOT NULL,
    is_released INTEGER NOT NULL, is_breached INTEGER NOT NULL, command BLOB NOT NULL
);
CREATE INDEX IF NOT EXISTS active_holds ON holds (tenant) WHERE NOT is_released;
CREATE INDEX IF NOT EXISTS breached_holds ON holds (hold) WHERE is_breached AND NOT is_released;
CREATE TABLE IF NOT EXISTS guards (
    digest BLOB, hold BLOB, position INTEGER NOT NULL, is_target INTEGER NOT NULL, PRIMARY KEY (digest, hold)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS hold_targets ON guards (hold) WHERE is_target;
CREATE TABLE IF NOT EXISTS doubted_guards (
    digest BLOB, hold BLOB, tenant BLOB NOT NULL,
    position INTEGER NOT NULL,  -- of the doubt, or 0 once a write has renewed the guard
    PRIMARY KEY (digest, hold)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS deferrals (
    tenant BLOB, digest BLOB, reference TEXT, kind INTEGER NOT NULL, sought BLOB, lowered BLOB NOT NULL,
    token TEXT NOT NULL, position INTEGER NOT NULL,
    owed_at INTEGER NOT NULL,  -- since when the subject may have records that no hold keeps, or 0
    ended_at INTEGER NOT NULL,  -- the position of its erasure, or 0
    freed_by BLOB,  -- the last released hold that guarded it
    PRIMARY KEY (tenant, digest, reference)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS deferrals_by_end ON deferrals (tenant, ended_at);
CREATE INDEX IF NOT EXISTS deferrals_by_reference ON deferrals (reference, ended_at);
CREATE INDEX IF NOT EXISTS deferrals_by_release ON deferrals (freed_by) WHERE freed_by IS NOT NULL;
"""
GUARDED = "guarded"
DOUBTS_SINCE = 8  # the version
LATEST = 1 << 62  # as a position: all that the node has, which may be more than the process has applied

_decode = msgspec.msgpack.Decoder(c.PlaceHold).decode
_SUBJECT = c.TARGET_KINDS.index("subject")
_ADD_GUARDS = """
INSERT INTO guards SELECT value, ?2, ?3, ?4 FROM carray(?1) WHERE true
ON CONFLICT DO UPDATE SET is_target = 1 WHERE excluded.is_target AND NOT is_target RETURNING digest
"""
_OF_RECORDS = """
carray(?1) CROSS JOIN guards ON digest = value CROSS JOIN holds USING (hold)
WHERE NOT (is_target OR is_released OR has_everything)
"""
_DOUBT = f"""
INSERT INTO doubted_guards SELECT digest, hold, tenant, ?2 FROM {_OF_RECORDS} AND (?3 IS NULL OR hold = ?3)
ON CONFLICT DO UPDATE SET position = ?2 WHERE NOT doubted_guards.position
"""
_DOUBT_IF_DEFERRED = """
INSERT OR IGNORE INTO doubted_guards SELECT value, ?2, ?3, 0
FROM carray(?1) CROSS JOIN deferrals NOT INDEXED ON tenant = ?3 AND digest = value WHERE NOT ended_at
"""
_RENEW = "UPDATE doubted_guards SET position = 0 WHERE hold = ?2 AND digest IN carray(?1)"
_END_DOUBT = "DELETE FROM doubted_guards WHERE digest = ? AND hold = ?"
_IS_GUARDED = "(?{} OR EXISTS (SELECT 1 FROM guards WHERE digest = deferrals.digest AND hold = ?2))"
_FREE = f"""
UPDATE deferrals INDEXED BY deferrals_by_end SET freed_by = ?2, owed_at = ?3 * (kind = {_SUBJECT})
WHERE tenant = ?1 AND ended_at = 0 AND {_IS_GUARDED.format(4)}
"""
_BREACH = """
UPDATE holds SET is_breached = 1 WHERE tenant = ?1 AND NOT is_released AND position < ?3 AND (has_everything OR hold IN (
    SELECT hold FROM carray(?2) CROSS JOIN guards ON digest = value WHERE guards.position < ?3
))
"""  # noqa: E501
_PLACED = "SELECT command FROM holds WHERE hold = ?"
_TAKEN = """
SELECT EXISTS (SELECT 1 FROM carray(?1) CROSS JOIN tombstones ON digest = value)
OR EXISTS (SELECT 1 FROM carray(?1) CROSS JOIN redactions ON record = value WHERE position > ?2)
"""
_DEFERRAL = "digest, kind, sought, lowered, reference, token, owed_at"
_WAS_PENDING = "position <= ?3 AND (ended_at = 0 OR ended_at > ?3)"


class Deferral(NamedTuple):
    target: c.DeferredTarget
    reference: str | None
    by: str
    is_owed: bool  # the subject's records that no hold keeps have yet to be erased


def _array(digests: Sequence[bytes]) -> Any:
    return apsw.carray(tuple(digests) or (b"",))


class GuardIndex:
    """Writes the tables, in the transaction that appends an entry."""

    def __init__(self, db: apsw.Connection) -> None:
        self._db = db
        self.tenants = {tenant for (tenant,) in db.execute("SELECT tenant FROM holds WHERE NOT is_released")}

    def note_erasure(self, command: c.Erase, added: list[bytes], entry: c.Entry) -> None:
        """Of new tombstones in one of `tenants`. A guard in the same entry came too late: no reply had relied on it.

        A primary judges its own redactions, and unlinks their keys in the same entry. A rescued one comes alone.
        """
        if isinstance(command, c.Redact):
            judged = {key for each in entry.commands if type(each) is c.UnlinkSubjects for key in each.records}
            pairs, is_new = zip(unpack(command.digests), command.new_keys, strict=True), set(added).__contains__
            added = [new.record for erasure, new in pairs if is_new(erasure) and new.key not in judged]
        if added:
            self._db.execute(_BREACH, (command.tenant, _array(added), entry.position))

    def add(self, command: c.HoldCommand, entry: c.Entry) -> None:
        db, tenant, position = self._db, command.tenant, entry.position
        match command:
            case c.PlaceHold():
                self._place(command, position)
            case c.Guard(are_targets=True):
                self._guard(command, command.digests, position, are_targets=True)
            case c.Guard():
                added = self._guard(command, command.digests, position, are_targets=False)
                if entry.format >= DOUBTS_SINCE:
                    db.execute(_RENEW, (_array(list(unpack(command.digests))), command.hold))
                    db.execute(_DOUBT_IF_DEFERRED, (_array(added), command.hold, tenant))
            case c.JudgeGuards():
                self._judge(command, position)
            case c.ReleaseHold():
                query = "UPDATE holds SET is_released = 1 WHERE hold = ? AND NOT is_released RETURNING has_everything"
                for (has_everything,) in db.execute(query, (command.hold,)).fetchall():
                    db.execute(_FREE, (tenant, command.hold, position, has_everything))
                db.execute("DELETE FROM doubted_guards WHERE hold = ?", (command.hold,))
                if not db.execute("SELECT 1 FROM holds WHERE tenant = ? AND NOT is_released LIMIT 1", (tenant,)).get:
                    self.tenants.discard(tenant)
            case c.Defer():
                rows = [
                    (tenant, digest, command.reference or "", kind, sought, lowered, command.by, position, owed_at)
                    for digest, kind, sought, lowered in command.targets
                    for owed_at in [position if kind == _SUBJECT else 0]
                ]
                db.executemany("INSERT OR IGNORE INTO deferrals VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, 0, NULL)", rows)
                if entry.format >= DOUBTS_SINCE:
                    db.execute(_DOUBT, (_array([target.digest for target in command.targets]), position, None))
            case c.UnheldErased():
                query = "UPDATE deferrals SET owed_at = 0 WHERE tenant = ? AND digest = ? AND owed_at <= ?"
                db.executemany(query, [(tenant, subject, command.seen) for subject in unpack(command.subjects)])
            case c.EndDeferrals():
                erasures = (each for each in entry.commands if type(each) is c.Erase and each.tenant == tenant)
                db.executemany(
                    "UPDATE deferrals SET ended_at = ? WHERE tenant = ? AND digest = ? AND reference = ? AND NOT ended_at",  # noqa: E501
                    [(position, tenant, digest, e.reference or "") for e in erasures for digest in unpack(e.digests)],
                )

    def _judge(self, command: c.JudgeGuards, position: int) -> None:
        self._db.executemany(_END_DOUBT, command.backed)
        for digest, hold in command.unbacked:
            query = f"{_END_DOUBT} AND position BETWEEN 1 AND ?"
            if self._db.execute(f"{query} RETURNING 1", (digest, hold, command.seen)).get:
                self._db.execute("DELETE FROM guards WHERE digest = ? AND hold = ? AND NOT is_target", (digest, hold))
            else:
                self._db.execute(f"{_END_DOUBT} AND NOT position", (digest, hold))
                self._db.execute(_DOUBT, (_array([digest]), position, hold))

    def _place(self, command: c.PlaceHold, position: int) -> None:
        row = command.hold, command.tenant, position, c.encode(command)
        self._db.execute("INSERT OR IGNORE INTO holds VALUES (?, ?, ?, 0, 0, 0, ?)", row)
        if self._db.changes() or command.is_rescued:
            self.tenants.add(command.tenant)
            self._guard(command, command.targets + b"".join(command.owners.values()), position, are_targets=True)
            if command.whole in unpack(command.targets):
                self._db.execute("UPDATE holds SET has_everything = 1 WHERE hold = ?", (command.hold,))
            self._guard(command, command.whole, position, are_targets=False)

    def _guard(self, command: c.PlaceHold | c.Guard, digests: bytes, position: int, are_targets: bool) -> list[bytes]:
        """Returns those that are new."""
        row = _array(sorted(set(unpack(digests)))), command.hold, position, are_targets
        added = [digest for (digest,) in self._db.execute(_ADD_GUARDS, row)] if digests else []
        if command.is_rescued and added and (placed := self._db.execute(_PLACED, (command.hold,)).get):
            is_taken = self._db.execute(_TAKEN, (_array(added), _decode(placed).erased_at)).get
            self._db.execute("UPDATE holds SET is_breached = 1 WHERE hold = ? AND ?", (command.hold, is_taken))
        return added


class Guards:
    """Reads them. Holds go by the digests of their ids."""

    def __init__(self, db: apsw.Connection) -> None:
        self._db = db

    def of(self, digests: Sequence[bytes], through: int, only_targets: bool = False) -> dict[bytes, list[bytes]]:
        """The holds, released ones too, that list each of the digests."""
        query = "SELECT digest, hold FROM carray(?) CROSS JOIN guards ON digest = value WHERE position <= ?"
        found: dict[bytes, list[bytes]] = {}
        for digest, hold in self._db.execute(query + " AND is_target" * only_targets, (_array(digests), through)):
            found.setdefault(digest, []).append(hold)
        return found

    def last_at(self, digest: bytes) -> int:
        """The position of its last guard, by any hold, or 0."""
        return self._db.execute("SELECT max(position) FROM guards WHERE digest = ?", (digest,)).get or 0

    def of_records(self, digests: Sequence[bytes]) -> list[tuple[bytes, bytes]]:
        """Each with each present hold that guards it only for the sake of some record, and not as its own target."""
        return sorted(self._db.execute(f"SELECT digest, hold FROM {_OF_RECORDS}", (_array(digests),)))

    def in_doubt(self, digests: Sequence[bytes], renewed_too: bool) -> list[tuple[bytes, bytes]]:
        """As `of_records`. A process may read this ahead of its position, since a verdict waits until it is there."""
        query = "SELECT digest, hold FROM carray(?) CROSS JOIN doubted_guards ON digest = value WHERE position OR ?"
        return sorted(self._db.execute(query, (_array(digests), renewed_too)))

    def all_in_doubt(self, tenant: bytes) -> list[tuple[bytes, bytes]]:
        return list(self._db.execute("SELECT digest, hold FROM doubted_guards WHERE tenant = ?", (tenant,)))

    def doubted_tenants(self) -> set[bytes]:
        return {tenant for (tenant,) in self._db.execute("SELECT DISTINCT tenant FROM doubted_guards")}

    def held_by(
        self, state: ClusterState, tenant: bytes, digests: Sequence[bytes], through: int, but: bytes = b""
    ) -> dict[bytes, list[bytes]]:
        """Of the digests that may not be erased now. To erase one again takes nothing, so that is always allowed."""
        holds = {key: hold for key, hold in state.holds.active.get(tenant, {}).items() if key != but}
        if not holds or state.tenants[tenant].gone:
            return {}
        wide, digests = [key for key, hold in holds.items() if hold.has_everything], list(dict.fromkeys(digests))
        found = dict.fromkeys(digests, wide) if wide else {}
        for digest, keys in self.of(digests, through).items():
            if own := [key for key in keys if key in holds and key not in wide]:
                found[digest] = wide + own
        query = "SELECT digest FROM carray(?) JOIN tombstones ON digest = value WHERE position <= ?"
        for (erased,) in self._db.execute(query, (_array(list(found)), through)) if found else ():
            del found[erased]
        return found

    def objection(self, state: ClusterState, commands: Sequence[c.Command]) -> Refused | None:
        """A redaction is its primary's to refuse: once it is staged, it must be logged."""
        released = commands[0].hold if commands and type(commands[0]) is c.ReleaseHold else b""
        for each in (each for each in commands if type(each) is c.Erase and each.tenant in state.holds.active):
            if self.held_by(state, each.tenant, list(unpack(each.digests)), state.position, released):
                return Refused(409, GUARDED, "a hold has come to guard one of the targets")
        return None

    def targets(self, hold: bytes) -> list[bytes]:
        query = "SELECT digest FROM guards INDEXED BY hold_targets WHERE hold = ? AND is_target"
        return [digest for (digest,) in self._db.execute(query, (hold,))]

    def placed(self, hold: bytes) -> c.PlaceHold:
        return _decode(self._db.execute(_PLACED, (hold,)).get)

    def breached(self) -> set[bytes]:
        """Of the holds that are not released. `Hold.is_breached` has the rest."""
        return {hold for (hold,) in self._db.execute("SELECT hold FROM holds WHERE is_breached AND NOT is_released")}

    def warnings(self, state: ClusterState) -> list[str]:
        wide = (key for holds in state.holds.active.values() for key, hold in holds.items() if hold.is_breached)
        if not (count := len(self.breached().union(wide))):
            return []
        problem = "an erasure from a fork of the control log has taken what was held"
        return [f"{count:,} legal hold{'s are' if count > 1 else ' is'} breached: {problem}. See `efface hold list`"]

    def pending(self, tenant: bytes, after: tuple[bytes, str], most: int) -> list[Deferral]:
        """A page of the tenant's deferrals that have not ended, by digest and reference."""
        query = f"""
            SELECT {_DEFERRAL} FROM deferrals INDEXED BY deferrals_by_end
            WHERE tenant = ? AND ended_at = 0 AND (digest, reference) > (?, ?) ORDER BY digest, reference LIMIT ?
        """
        return list(map(_deferral, self._db.execute(query, (tenant, *after, most))))

    def pending_among(
        self, tenant: bytes, digests: Sequence[bytes], reference: str | None, through: int
    ) -> list[Deferral]:
        query = f"""
            SELECT {_DEFERRAL} FROM carray(?2) CROSS JOIN deferrals NOT INDEXED ON tenant = ?1 AND digest = value
            WHERE {_WAS_PENDING} AND reference = ?4
        """
        return list(map(_deferral, self._db.execute(query, (tenant, _array(digests), through, reference or ""))))

    def deferred(self, tenant: bytes, digests: Sequence[bytes], through: int) -> set[bytes]:
        """Those whose erasure had been deferred by then, whether or not it has begun since."""
        query = "SELECT digest FROM carray(?2) CROSS JOIN deferrals NOT INDEXED ON tenant = ?1 AND digest = value"
        return {
            each for (each,) in self._db.execute(f"{query} WHERE position <= ?3", (tenant, _array(digests), through))
        }

    def is_deferring(self, reference: str, tenant: bytes | None, through: int) -> bool:
        query = f"SELECT 1 FROM deferrals WHERE reference = ?1 AND (?2 IS NULL OR tenant = ?2) AND {_WAS_PENDING}"
        return bool(self._db.execute(f"{query} LIMIT 1", (reference, tenant, through)).get)

    def count_pending(self, tenant: bytes) -> int:
        count: int = self._db.execute("SELECT count(*) FROM deferrals WHERE tenant = ? AND ended_at = 0", (tenant,)).get
        return count

    def count_deferred(self, tenant: bytes, hold: bytes, has_everything: bool) -> int:
        """The distinct targets that wait for this hold."""
        query = "SELECT count(DISTINCT digest) FROM deferrals INDEXED BY deferrals_by_end WHERE tenant = ?1"
        query += f" AND ended_at = 0 AND {_IS_GUARDED.format(3)}"
        count: int = self._db.execute(query, (tenant, hold, has_everything)).get
        return count

    def freed_by(self, hold: bytes, through: int) -> list[bytes]:
        """The targets that were erased upon its release."""
        query = "SELECT DISTINCT digest FROM deferrals WHERE freed_by = ? AND ended_at BETWEEN 1 AND ? ORDER BY digest"
        return [digest for (digest,) in self._db.execute(query, (hold, through))]


def _deferral(row: Any) -> Deferral:
    *target, reference, token, owed_at = row
    return Deferral(c.DeferredTarget(*target), reference or None, token, bool(owed_at))
