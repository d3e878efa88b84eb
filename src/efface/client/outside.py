"""The calls about outside stores, and the two helpers through which an application writes and reads rows."""

import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from inspect import isawaitable
from itertools import islice
from typing import Any, Literal, TypeVar, cast

import msgspec

from efface.api import limits
from efface.api import outside as o
from efface.api.schemas import Record, WriteResult
from efface.base.errors import Refused, Unavailable
from efface.client.attempts import READ_PATIENCE_S
from efface.client.encoding import encode, segment, tenant_path, with_query
from efface.client.halving import PartlyRefused
from efface.client.holds import Held
from efface.client.redacting import Redactions
from efface.client.session import Session
from efface.client.writing import Writer

T = TypeVar("T")
Records = Iterable[Record | Mapping[str, Any]]
_Fate = Literal["allowed", "condemned", "hidden"]
_Question = tuple[str, str]  # a key, and a person whom its record must have, or ""

MOST_FETCHED = 10_000
VERDICT_S = 60.0  # for how long a publisher asks what has become of a row that it has written


async def _result(value: T | Awaitable[T]) -> T:
    return cast(T, await value if isawaitable(value) else value)


def _as_registration(record: Record | Mapping[str, Any]) -> Record | Mapping[str, Any]:
    if not isinstance(record, Record):
        return {**record, "register": True}
    return record if record.register else msgspec.structs.replace(record, register=True)


def _needs(keys: Sequence[str] | None, subjects: Iterable[object] | None) -> list[list[_Question]]:
    """A row may be shown if the gate allows a question of each list: its records live, and one has each person."""
    if isinstance(keys, str | bytes) or isinstance(subjects, str | bytes):
        raise TypeError("`keys` must give a list of a row's keys, and `subjects` a list of its people")
    named = (each.decode() if isinstance(each, bytes) else str(each) for each in subjects or () if each is not None)
    people = [person for person in named if person.strip()]
    if not keys or any(len(person.encode()) > limits.ID_BYTES for person in people):
        return [[]]
    lives = [] if people and len(keys) == 1 else [[(key, "")] for key in keys]
    return lives + [[(key, person) for key in keys] for person in people]


def _path(name: str, rest: str = "", abandon: bool = False) -> str:
    return with_query(f"/v1/custodians/{segment(name)}{rest}", abandon="true" if abandon else None)


class OutsideCalls:
    """A part of AsyncClient. With that client, the functions that the helpers are given may be coroutine functions."""

    _session: Session
    _writer: Writer
    _clock = staticmethod(time.monotonic)

    async def publish(
        self, tenant: str, records: Records, *, write: Callable[[list[str]], object], delete: Callable[[], object]
    ) -> bool:
        """Stores rows that are made from these records, unless one is erased, deleted or out of date.

        It writes or registers the records, calls `write` with their keys, and asks the gate. `write` must commit.
        It calls `delete` if a record has meanwhile been erased, deleted or redacted, and returns False. If it cannot
        tell within a minute, it raises Unavailable, and leaves the rows to the gate and the purger. A redaction that
        has not happened raises NotRedacted, and a write that a legal hold refuses raises Held.
        """
        records = list(records)
        results = await self._write(tenant, (redactions := Redactions()).noting(records))
        redactions.check(results)
        if any(result.status == "held" for result in results):
            raise Held(results)
        if not results:
            raise ValueError("a row must be made from at least one record")
        if any(result.status != "stored" for result in results):
            return False
        if len(keys := [result.key for result in results if result.key]) < len(results):
            raise PartlyRefused(
                409, "no_custodian", "the tenant has no custodian, so its records have no keys; add one first"
            )
        await _result(write(keys))
        if (fate := await self._await_fate(tenant, records, keys)) == "hidden":
            raise Unavailable("the row is written, but the gate does not allow its keys yet; publish it again")
        if fate == "condemned":
            await _result(delete())
        return fate == "allowed"

    async def _await_fate(self, tenant: str, records: Records, keys: list[str]) -> _Fate:
        """It outlasts `retry_s`, since the row may have come after the last look for an erasure's certificate."""
        deadline_s, rounds = self._clock() + VERDICT_S, 0
        while True:
            try:
                return await self._fate(tenant, records, keys)
            except Unavailable:
                if self._clock() >= deadline_s:
                    raise
            await self._session.pause(rounds := rounds + 1)

    async def _fate(self, tenant: str, records: Records, keys: list[str]) -> _Fate:
        """The gate refuses a deleted record's key and a lost one's alike, so the records are asked about too."""
        try:
            verdicts = await self.gate(tenant, keys, with_known=True)
        except Unavailable:
            verdicts = o.Verdicts([False], [], partial=True)
        if verdicts.erased or verdicts.ended:
            return "condemned"
        if all(verdicts.allow):
            return "allowed"
        given = (msgspec.structs.asdict(each) if isinstance(each, Record) else each for each in records)
        asked = [
            {"id": each["id"], "subjects": each.get("subjects", []), "revision": each.get("revision"), "patch": True}
            for each in given
        ]
        statuses = [result.status for result in await self.register(tenant, asked)]
        if any(map(o.condemns, statuses, (each["revision"] for each in asked))):
            return "condemned"
        if verdicts.partial:
            raise Unavailable("the row is written, but the gate cannot say if it is out of date; publish it again")
        return "hidden"

    async def allowed(
        self,
        tenant: str,
        fetch: Callable[[int], Iterable[T] | Awaitable[Iterable[T]]],
        *,
        keys: Callable[[T], Sequence[str] | None],
        subjects: Callable[[T], Iterable[object] | None] | None = None,
        k: int = 10,
    ) -> list[T]:
        """The first `k` rows that the gate allows. `fetch(n)` gives the best n rows, and `keys(row)` a row's keys.

        It fetches more until it has k, the store has no more, or it has asked for 10,000. A row with no key is omitted,
        and so is one that the gate cannot judge. `subjects(row)` gives the people whom a row names. It omits a row that
        has gained a person without being published again, which her erasure would not hide.
        """
        if k < 1:
            raise ValueError("`k` must be at least 1")
        wanted, judged = k + k // 4, dict[_Question, bool]()
        while True:
            found = await _result(fetch(wanted))
            rows = [(row, _needs(keys(row), subjects(row) if subjects else None)) for row in found]
            asked = (each for _, needs in rows for questions in needs for each in questions if each not in judged)
            fresh = list(dict.fromkeys(asked))
            named = [[person] if person else [] for _, person in fresh] if subjects else None
            verdicts = await self.gate(tenant, [key for key, _ in fresh], with_erased=False, subjects=named)
            judged.update(zip(fresh, verdicts.allow, strict=True))
            passing = (row for row, needs in rows if all(any(map(judged.__getitem__, each)) for each in needs))
            shown = list(islice(passing, k))
            if len(shown) == k or len(rows) < wanted or wanted >= MOST_FETCHED:
                return shown
            wanted = min(4 * wanted, MOST_FETCHED)

    async def register(self, tenant: str, records: Records) -> list[WriteResult]:
        """Gets the keys of records by their `id`, `subjects` and `revision`. It changes no content."""
        return await self._write(tenant, map(_as_registration, records))

    async def _write(self, tenant: str, records: Records) -> list[WriteResult]:
        return await self._writer.write(tenant_path(tenant, "/records"), b"records", records, WriteResult, tenant)

    async def gate(
        self,
        tenant: str,
        keys: Sequence[str],
        *,
        with_erased: bool = True,
        with_known: bool = False,
        subjects: Sequence[Sequence[str]] | None = None,
    ) -> o.Verdicts:
        """Whether each of any number of keys may be shown now, and the indexes of those that never will be again.

        `subjects` has a list for each key. The key is then allowed only if its record has all of those people.
        """
        if isinstance(keys, str):
            raise TypeError("give a list of keys")
        if subjects is not None and (len(subjects) != len(keys) or any(isinstance(own, str) for own in subjects)):
            raise TypeError("give a list of subjects for each key")
        verdicts, most = o.Verdicts([], []), max(map(len, subjects or ()), default=0)
        step = max(1, limits.GATE_SUBJECTS // most) if most else limits.GATE_KEYS
        for first in range(0, len(keys), step):
            body: dict[str, object] = {"with_erased": with_erased, "with_known": with_known}
            body["keys"] = list(keys[first : first + step])
            if subjects and most:
                body["subjects"] = list(map(list, subjects[first : first + step]))
            part = await self._session.call(
                b"POST",
                tenant_path(tenant, "/gate"),
                o.Verdicts,
                msgspec.json.encode(body),
                tenant=tenant,
                patience_s=READ_PATIENCE_S,
                is_partial=lambda found: found.partial,
                lane="read",
            )
            verdicts.allow += part.allow
            verdicts.erased += [first + at for at in part.erased]
            verdicts.known += [first + at for at in part.known]
            verdicts.ended += [first + at for at in part.ended]
            verdicts.held += [first + at for at in part.held]
            verdicts.partial |= part.partial
        return verdicts

    async def put_custodian(
        self,
        name: str,
        tenants: Sequence[str] | None,
        *,
        abandon: bool = False,
        store: str | None = None,
        if_version: str | None = None,
    ) -> o.IssuedCustodian:
        """Adds a custodian, or changes its tenants. None stands for all. Each call issues another token.

        `store` is the fingerprint of the store that it stands for from now on. The call is refused if another has
        changed the custodian since it had the `version` given, or else since this call began.
        """
        known = await self._find_custodian(name)
        version = (known.version if known else "") if if_version is None else if_version
        while True:
            try:
                body = encode({"tenants": tenants, "store": store, "if_version": version})
                return await self._session.call(b"PUT", _path(name, "", abandon), o.IssuedCustodian, body)
            except Refused as refusal:
                now = await self._find_custodian(name) if refusal.code == "custodian_changed" else None
                if not now or set(now.tenants or ()) != set(tenants or ()) or store not in (None, now.store):
                    raise
                version = now.version  # it is as was asked, as after a lost reply, so only the token is lacking

    async def _find_custodian(self, name: str) -> o.Custodian | None:
        try:
            return await self.custodian(name)
        except Refused as refusal:
            if refusal.code != "unknown_custodian":
                raise
            return None

    async def retire_custodian(self, name: str, *, abandon: bool = False) -> None:
        """On your word that its rows are gone. With `abandon` they need not be, and all later certificates say so."""
        await self.custodian(name)
        try:
            await self._session.call(b"DELETE", _path(name, "", abandon), dict)
        except Refused as refusal:
            if refusal.code != "unknown_custodian":  # after a lost reply
                raise

    async def custodian(self, name: str) -> o.Custodian:
        """A custodian's tenants, and what it owes."""
        return await self._session.call(b"GET", _path(name), o.Custodian)

    async def custodians(self) -> list[o.Custodian]:
        """Every custodian of an outside store."""
        return (await self._session.call(b"GET", "/v1/custodians", o.Custodians)).custodians

    async def custodian_work(self, name: str, *, most: int = 1000, skip: int = 0, done: bool = False) -> o.Work:
        """The custodian's tasks, and its sweep. Each is offered until it is confirmed, and then listed with `done`."""
        body = encode({"max": most, "skip": skip, "done": done})
        return await self._session.call(b"POST", _path(name, "/work"), o.Work, body, is_read=True)

    async def custodian_receipts(
        self,
        name: str,
        receipts: Iterable[o.Attestation | Mapping[str, Any]],
        *,
        store: str = "",
        serial: int = 0,
        copies: Iterable[o.OtherCopy] = (),
    ) -> list[o.ReceiptStatus]:
        """Says how many rows a fresh look has found for each task or sweep, and where else rows may be."""
        body = encode({"results": list(receipts), "store": store, "serial": serial, "copies": list(copies)})
        reply = await self._session.call(b"POST", _path(name, "/receipts"), o.ReceiptOutcomes, body, may_overlap=True)
        return [outcome.status for outcome in reply.results]
