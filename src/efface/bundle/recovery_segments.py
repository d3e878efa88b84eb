"""A *recovery segment*: recovery records as columns, sealed under a key that only the recovery manifest has.

Where they are sorted, a recovery record takes about 20 bytes, since its person's digest is stored once for all that
follow.
"""

import contextlib
import zlib
from collections import Counter
from collections.abc import Iterable, Set
from enum import IntEnum
from typing import Any, cast

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.hidden_records import hidden_key
from efface.bundle.copies import Damaged, either
from efface.bundle.recovery_records import DELETION_ORDER, FOLDER, Did, RecoveryRecord, RecoveryRecords
from efface.bundle.sealing import seal, unseal
from efface.bundle.stores.objects import Stored

Rows = NDArray[Any]
Mask = NDArray[np.bool_]


class Whose(IntEnum):
    NOBODYS = 0
    ERASED = 1
    ONES = 2
    SHARED = 3


_DIGEST, _NOBODY, _DIDS = np.dtype((np.void, DIGEST_BYTES)), bytes(DIGEST_BYTES), list(Did)
_REPETITIVE: list[Any] = [("tenant", _DIGEST), ("version", "<i8"), ("did", "u1"), ("had_text", "?"), ("whose", "u1")]
_PACKED = np.dtype([*_REPETITIVE, ("is_new_person", "?")])
# A recovery record is sorted under its `person`. `rest` is None, or has its subjects if they are several, and its
# order.
_ROW = np.dtype([*_REPETITIVE, ("person", _DIGEST), ("key", _DIGEST), ("rest", object)])


class _Columns(Struct, array_like=True):
    keys: bytes
    people: bytes
    packed: bytes  # compressed: the first byte of each row, then the second, and so on
    rest: dict[int, tuple[bytes, tuple[int, ...]]]  # by row


def rows_of(recovery_records: Iterable[tuple[bytes, RecoveryRecord]]) -> Rows:
    """Each with its tenant. Of several subjects it takes the rarest, which is the customer and not the agent."""
    pairs = list(recovery_records)
    shared = (
        recovery_record.subjects
        for _, recovery_record in pairs
        if recovery_record.subjects and len(recovery_record.subjects) > DIGEST_BYTES
    )
    counts = Counter(each for subjects in shared for each in unpack(subjects))

    def row(tenant: bytes, recovery_record: RecoveryRecord) -> tuple[object, ...]:
        if not (subjects := recovery_record.subjects):
            whose, person, subjects = Whose.ERASED if subjects is None else Whose.NOBODYS, _NOBODY, b""
        elif len(subjects) == DIGEST_BYTES:
            whose, person, subjects = Whose.ONES, subjects, b""
        else:
            whose, person = Whose.SHARED, min(unpack(subjects), key=counts.__getitem__)
        rest = (subjects, recovery_record.order) if subjects or recovery_record.order else None
        return (
            tenant,
            recovery_record.version,
            recovery_record.did,
            recovery_record.had_text,
            whose,
            person,
            recovery_record.key,
            rest,
        )

    return np.array([row(*pair) for pair in pairs], _ROW)


def recovery_records_in(rows: Rows) -> RecoveryRecords:
    recovery_records, plain = RecoveryRecords(), {int(Whose.NOBODYS): b"", int(Whose.ERASED): None}
    for tenant, version, did, had_text, whose, person, key, rest in rows.tolist():
        several, order = rest or (b"", ())
        subjects = several or plain.get(whose, person)
        recovery_records.setdefault(tenant, []).append(
            RecoveryRecord(key, _DIDS[did], version, subjects, order, had_text)
        )
    return recovery_records


def _shared(rows: Rows) -> list[bytes]:
    return [subjects for subjects, _ in rows["rest"][rows["whose"] == Whose.SHARED].tolist()]


def _is_new_person(rows: Rows) -> Mask:
    halves = np.ascontiguousarray(rows["person"]).view(np.uint64)
    is_new = np.ones(len(rows), bool)
    is_new[1:] = (halves[2::2] != halves[:-2:2]) | (halves[3::2] != halves[1:-2:2])
    return is_new


def people_in(rows: Rows) -> set[bytes]:
    return {*rows["person"][_is_new_person(rows)].tolist(), *unpack(b"".join(_shared(rows)))} - {_NOBODY}


def naming(rows: Rows, people: Set[bytes]) -> Mask:
    is_new = _is_new_person(rows)
    is_named: Mask = np.array([each in people for each in rows["person"][is_new].tolist()], bool)[is_new.cumsum() - 1]
    is_named[rows["whose"] == Whose.SHARED] = [not people.isdisjoint(unpack(each)) for each in _shared(rows)]
    return is_named


def without_people(rows: Rows, which: Mask) -> Rows:
    rows = rows.copy()
    for at in np.flatnonzero(which & rows["rest"].astype(bool)).tolist():
        order = rows["rest"][at][1]
        if rows["key"][at].tobytes() == hidden_key(rows["person"][at].tobytes()):  # her aliases go with her
            order = order[:DELETION_ORDER]
        rows["rest"][at] = (b"", order) if order else None
    rows["whose"][which], rows["person"][which] = Whose.ERASED, np.void(_NOBODY)
    return rows


def seal_recovery_segment(key: bytes, rows: Rows, copies: int) -> bytes:
    """Two copies let damage in one spot cost nothing. A bucket sees to that itself."""
    packed = np.empty(len(rows), _PACKED)
    for name, _ in _REPETITIVE:
        packed[name] = rows[name]
    packed["is_new_person"] = is_new = _is_new_person(rows)
    by_byte = packed.view(np.uint8).reshape(len(rows), _PACKED.itemsize).T.tobytes()
    rest = {at: its for at, its in enumerate(rows["rest"].tolist()) if its}
    columns = _Columns(rows["key"].tobytes(), rows["person"][is_new].tobytes(), zlib.compress(by_byte, 1), rest)
    return seal(key, FOLDER, columns) * copies


def open_recovery_segment(key: bytes, stored: Stored | None) -> Rows | None:
    """None if it is missing or damaged."""
    if stored:
        with contextlib.suppress(Damaged):
            kind = cast(type[_Columns | RecoveryRecords], _Columns | RecoveryRecords)
            found = either(FOLDER, stored.data, lambda copy: unseal(key, FOLDER, copy, kind))
            if isinstance(found, _Columns):
                return _decoded(found)
            # Of 0.3.0.
            return rows_of((tenant, recovery_record) for tenant, some in found.items() for recovery_record in some)
    return None


def _decoded(columns: _Columns) -> Rows:
    by_byte = np.frombuffer(zlib.decompress(columns.packed), np.uint8).reshape(_PACKED.itemsize, -1)
    packed = np.frombuffer(by_byte.T.tobytes(), _PACKED)
    rows = np.empty(len(packed), _ROW)
    for name, _ in _REPETITIVE:
        rows[name] = packed[name]
    rows["key"] = np.frombuffer(columns.keys, _DIGEST)
    rows["person"] = np.frombuffer(columns.people, _DIGEST)[packed["is_new_person"].cumsum() - 1]
    rest = rows["rest"]
    for at, its in columns.rest.items():
        rest[at] = its
    return rows
