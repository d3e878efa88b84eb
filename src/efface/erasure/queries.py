"""Answers about erasures, from the book."""

import math
from collections.abc import Callable, Container
from contextlib import suppress
from inspect import isawaitable
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec import UNSET

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.parts import encoded_size
from efface.base.tasks import paced
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.snapshots import CUSTODIAN
from efface.cluster.control.upgrade import awaited_keys
from efface.erasure import calls
from efface.erasure.cosigner import Cosigner
from efface.erasure.cursors import Cursors
from efface.erasure.ledger import Ledger
from efface.erasure.ledger_store import CASE, COMPLETE, ITS_BATCH, STATES, counts_by_kind, decode_proof, folding
from efface.erasure.periods import within
from efface.erasure.unfinished import Unfinished
from efface.gate.witness import Announcer
from efface.proof import certificate
from efface.proof.completion import Completion, Custodian
from efface.proof.documents import COPY, OUTSIDE, rfc3339, was_found
from efface.proof.receipt import Signer

Asked = TypeVar("Asked", bound=calls.ToLedger[Any])

DUE_MS = 24 * 3600 * 1000
LIST_BYTES = 32 << 20  # a page ends early at this, since an erasure may have any number of references
ROWS_A_STEP = 64
_EVENT_SHIFT = 14  # a batch has at most 10,000 erasures
_LAST = 1 << 62
_HEADS_A_PAGE = 200
_OWN_EVENTS = "events_by_tenant CROSS JOIN events ON of_tenant = :tenant AND events.id = event"
_SHOWING_STATES = calls.GetErasure | calls.FindErasures | calls.ListErasures | calls.GetEvents


class Row(NamedTuple):
    number: int
    digest: bytes
    kind: int
    removed: bytes | None
    records: int | None
    at_least: int | None
    batch: int
    position: int
    tenant: bytes
    reference: str | None
    token: str
    state: int
    blocked_ms: int
    purging_ms: int | None
    verifying_ms: int | None
    complete_ms: int | None
    proof: int | None
    first_leaf: int | None

    @property
    def counts(self) -> dict[str, int]:
        return counts_by_kind(msgspec.msgpack.decode(self.removed) if self.removed else [])


class Holders(NamedTuple):
    """The same for all erasures of a batch."""

    awaited: list[s.Waiting]
    outside: list[s.OutsideStore]
    abandoned: list[str]
    revoked: list[str]


AWAITS_KEY = "has yet to rotate the key of a disk that was swapped under an earlier release"
_COLUMNS = ", ".join(Row._fields).replace("batch,", "id,")


class StatusQueries:
    def __init__(
        self,
        follower: StateFollower,
        ledger: Ledger,
        signer: Signer,
        is_away: Callable[[str], bool],
        is_lost: Callable[[int], bool],
        lacks_bundle: Callable[[str], bool],
    ) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._ledger, self._db, self._signer, self._is_away = ledger, ledger.book.db, signer, is_away
        self._is_lost, self._lacks_bundle = is_lost, lacks_bundle
        self._announcer = Announcer(follower.env, follower.state)
        self._cosigner = Cosigner(follower, ledger, signer, is_away)
        self._erasure_cursors = Cursors("erasures", self._erasure_at)
        self._event_cursors = Cursors("events", self._event_at)
        self._env.net.handle(calls.MayHaveLost, self._may_have_lost)
        self._answer(calls.GetStates, self._states)
        self._answer(calls.FindUnfinished, Unfinished(ledger.book, follower.state).find)
        self._answer(calls.TookRecords, lambda call: {each: self._took_records(each) for each in call.erasures})
        self._answer(calls.GetErasure, self._get)
        self._answer(calls.FindErasures, self._find_each)
        self._answer(calls.GetCertificate, self._certificate)
        self._answer(calls.GetCaseLists, self._case_lists)
        self._answer(calls.ListErasures, self._list)
        self._answer(calls.GetEvents, self._events)
        self._answer(calls.GetAuditTrail, self._audit_trail)
        self._answer(calls.GetProofHead, lambda _: certificate.signed_head(ledger.book.merkle, signer))
        self._answer(calls.GetHeads, self._heads)
        self._answer(calls.GetConsistency, self._consistency)

    def _answer(self, kind: type[Asked], read: Callable[[Asked], object]) -> None:
        async def handle(call: Asked) -> object:
            await self._follower.reach(call.position)
            answer = await found if isawaitable(found := read(call)) else found
            position = self._state.position
            newest = self._newest_shown(call)
            newest_erasure = self._newest_blocked(call, newest)
            await self._announcer.announce(position)
            await self._follower.bundled(newest if self._state.bundle.shared else position)
            await self._follower.unrivalled(newest_erasure)
            return answer

        self._env.net.handle(kind, handle)

    def _newest_shown(self, call: calls.ToLedger[Any]) -> int:
        """The position of the latest request that the answer may show. Later states are in the bundle already."""
        if isinstance(call, calls.GetErasure):
            return self._find(call.erasure, call.tenant).position
        of_complete = isinstance(call, calls.GetCertificate | calls.GetProofHead | calls.GetConsistency)
        return 0 if of_complete else self._state.bundle.irrevocable_at or self._state.position

    def _newest_blocked(self, call: calls.ToLedger[Any], newest: int) -> int:
        """The position of the latest erasure that the answer may show as acknowledged, while any is held up."""
        if not self._state.leases.predecessor or not isinstance(call, _SHOWING_STATES):
            return 0
        return min(newest, self._db.execute("SELECT position FROM batches ORDER BY id DESC LIMIT 1").get or 0)

    def gauges(self) -> dict[str, float]:
        batches = [batch for batches in self._ledger.tally.open.values() for batch in batches]
        batches += [batch for proven in self._ledger.tally.proven for batch in proven.batches]
        # A time in the future came from a wrong clock, and must not keep the alerts quiet.
        ages_ms = [(abs(self._env.wall_ms() - batch.blocked_ms), len(batch.kinds)) for batch in batches]
        ages_ms += [(abs(self._env.wall_ms() - at_ms), count) for at_ms, count in self._ledger.outside.held_since()]
        return {
            "efface_erasures_total": self._ledger.book.size,
            "efface_erasures_open": sum(count for _, count in ages_ms),
            "efface_erasures_at_risk": sum(count for age_ms, count in ages_ms if age_ms > DUE_MS // 4),
            "efface_oldest_open_erasure_seconds": max(ages_ms, default=(0,))[0] / 1000,
        }

    def _row(self, erasure: bytes) -> Row | None:
        query = f"SELECT {_COLUMNS} FROM erasures JOIN {ITS_BATCH} WHERE digest = ?"
        return Row(*found) if (found := self._db.execute(query, (erasure,)).fetchone()) else None

    def _find(self, erasure: bytes, tenant: bytes | None) -> Row:
        if (row := self._row(erasure)) is None or tenant not in (None, row.tenant):
            raise Refused(404, "unknown_erasure", "there is no erasure with this id")
        return row

    def _took_records(self, erasure: bytes) -> bool | None:
        with suppress(Refused):  # a canary's has no status
            row = self._find(erasure, None)
            if row.records or row.counts["records"] or self._ledger.has_counted_records(erasure):
                return True
            # A replica's stubs forget the person before its receipt brings the count.
            is_being_counted = STATES[row.state] in ("purging", "verifying")
            return None if row.at_least or is_being_counted else False
        return False

    def _tenant_name(self, tenant: bytes) -> str:
        return self._env.sealer.open_name(self._state.tenants[tenant].sealed_name)

    async def _may_have_lost(self, call: calls.MayHaveLost) -> tuple[bool, int | None]:
        await self._follower.reach(call.position)
        assert call.tenant
        return self._ledger.is_bereft(call.tenant), self._ledger.doubted_after(call.tenant)

    def _states(self, call: calls.GetStates) -> list[tuple[s.State, bool | None]]:
        rows = (self._find(erasure, None) for erasure in call.erasures)
        return [(STATES[row.state], self._found(row)) for row in rows]

    def _found(self, row: Row) -> bool | None:
        shards, counts = self._state.tenants[row.tenant].shards, [*row.counts.values(), row.records or 0]
        found = was_found(c.TARGET_KINDS[row.kind], counts, shards, bool(row.at_least))
        return found if row.state == COMPLETE else None

    def _get(self, call: calls.GetErasure) -> s.Erasure:
        row = self._find(call.erasure, call.tenant)
        return self._describe(row, self._holders(row))

    async def _find_each(self, call: calls.FindErasures) -> list[s.Erasure | None]:
        """The earlier of a target's own erasure and its tenant's, so that no later request changes the answer."""
        rows: list[Row | None] = []
        async for targets in paced(call.targets, 4 * ROWS_A_STEP):
            whole = self._row(call.whole)
            rows += [min(filter(None, (self._row(target), whole)), default=None) for target in targets]
        found = list(filter(None, rows))
        if len(page := await self._page(found)) < len(found):
            raise Refused(413, "too_large", f"these erasures take over {LIST_BYTES >> 20} MiB; send fewer targets")
        described = iter(page)
        return [None if row is None else next(described) for row in rows]

    def _describe(self, row: Row, holders: Holders) -> s.Erasure:
        times = (row.blocked_ms, row.purging_ms, row.verifying_ms, row.complete_ms)
        is_complete = row.state == COMPLETE
        return s.Erasure(
            id=row.digest.hex(),
            state=STATES[row.state],
            tenant=self._tenant_name(row.tenant),
            target=c.TARGET_KINDS[row.kind],
            reference=row.reference,
            requested_by=row.token,
            blocked_at=rfc3339(row.blocked_ms),
            due_at=rfc3339(row.blocked_ms + DUE_MS),
            completed_at=None if row.complete_ms is None else rfc3339(row.complete_ms),
            timeline=[s.Step(state, rfc3339(at)) for state, at in zip(STATES, times, strict=True) if at is not None],
            waiting_on=holders.awaited,
            references=self._references(row.number, row.reference),
            found=self._found(row),
            records=row.records or (0 if is_complete and not row.counts["records"] else None),
            at_least=bool(row.at_least),
            outside=holders.outside or UNSET,
            abandoned=holders.abandoned or UNSET,
            revoked=holders.revoked or UNSET,
        )

    def _references(self, erasure: int, first: str | None) -> list[str]:
        later = self._db.execute("SELECT later_reference FROM repeats WHERE erasure = ? ORDER BY rowid", (erasure,))
        return [*filter(None, [(first or "").strip()]), *(str(reference) for (reference,) in later)]

    def _proof(self, row: Row) -> tuple[list[int], list[Custodian]]:
        return decode_proof(self._ledger.book.proofs.get(row.proof or 0) or b"")

    def _holders(self, row: Row) -> Holders:
        listed = self._proof(row)[1] if row.proof else ()
        outside = (one for one in listed if one.kind in (OUTSIDE, COPY))
        return Holders(
            self._waiting_on(row),
            [s.OutsideStore(one.name, one.outcome, one.level or None) for one in outside],
            sorted({one.name for one in listed if one.outcome == "abandoned"}),
            sorted({one.name for one in listed if one.outcome == "revoked"}),
        )

    def _waiting_on(self, row: Row) -> list[s.Waiting]:
        if row.state == COMPLETE:
            return []
        if (awaited := self._ledger.outside.awaited(row.tenant, row.position)) is not None:
            return self._waiting_outside(row.tenant, awaited, "has yet to delete the rows; see that its purger runs")
        owed: dict[str, list[int]] = {}
        for name, shard in self._ledger.custodians_of(row.tenant):
            if self._ledger.signed_through(name, shard) < row.position:
                owed.setdefault(name, []).append(shard)
        if any(batch.id == row.batch for proven in self._ledger.tally.proven for batch in proven.batches):
            if self._ledger.awaits_archive:
                reason = self._state.snapshots.trouble or "has yet to purge an older bundle again"
                return [s.Waiting(CUSTODIAN, CUSTODIAN, reason)]
            return [s.Waiting(CUSTODIAN, CUSTODIAN, "the receipts have yet to reach the recovery bundle")]
        swapped = [s.Waiting(name, "node", AWAITS_KEY) for name in awaited_keys(self._state) if name not in owed]
        outside = self._waiting_outside(
            row.tenant, self._state.outside.custodians, "follows once the nodes have signed"
        )
        return [self._explain(name, shards) for name, shards in owed.items()] + swapped + outside

    def _waiting_outside(self, tenant: bytes, awaited: Container[str], reason: str) -> list[s.Waiting]:
        sweeps = {name: self._state.outside.custodians[name].sweep_at for name in self._state.outside.of(tenant)}
        return [
            s.Waiting(name, OUTSIDE, "has yet to sweep its store; see that its purger runs" if sweep_at else reason)
            for name, sweep_at in sweeps.items()
            if sweep_at or name in awaited
        ]

    def _explain(self, name: str, shards: list[int]) -> s.Waiting:
        node = self._state.nodes.get(name)
        if lost := ", ".join(str(shard) for shard in shards if self._is_lost(shard)):
            reason = f"waits for a lost shard ({lost}): bring a replica back, or see `efface cluster give-up`"
            return s.Waiting(name, "node" if node else name, reason)
        if node is None:
            return s.Waiting(
                name, name, self._state.snapshots.trouble or "has yet to destroy its keys to the erased items"
            )
        if node.has_lease and self._state.is_destroyed(node.secret):
            reason = f"is removed, and may hold its key in memory for {self._lease_left(name)} more"
        elif node.revoked_at or node.shed_at:
            reason = "is revoked, and a majority of the keepers has yet to destroy its key"
        elif self._is_away(name):
            end = "revoked" if self._env.settings.encrypt else "removed, and is then abandoned"
            reason = f"is away; it must come back, or be {end} in {self._lease_left(name)}"
        elif node.stray_key:
            reason = "has a replaced disk, whose key is destroyed once the other replicas and the keepers are up"
        elif any(name not in self._state.shards[shard].trusted for shard in shards):
            reason = "must catch up, or delete its copy, before it can sign"
        elif self._lacks_bundle(name):
            reason = "has yet to purge and verify, and cannot reach the recovery bundle"
        else:
            reason = "has yet to purge and verify"
        return s.Waiting(name, "node", f"{reason} (shards {', '.join(map(str, shards))})")

    def _lease_left(self, name: str) -> str:
        absences, node = self._state.absences, self._state.nodes[name]
        left_s = absences.awaited_s(node, self._env.settings.evict_after_s) - absences.mark(name).away_s
        return f"at most about {max(math.ceil(left_s / 60), 1)} min"

    async def _certificate(self, call: calls.GetCertificate) -> dict[str, Any]:
        row = self._find(call.erasure, call.tenant)
        if row.complete_ms is None or row.first_leaf is None:
            raise Refused(409, "not_complete", f"the erasure is {STATES[row.state]}; it has no certificate yet")
        shards, custodians = self._proof(row)
        completion = Completion(
            self._env.config.cluster_id, row.digest, c.TARGET_KINDS[row.kind], row.position, row.blocked_ms,
            row.complete_ms, row.reference, shards, row.counts, custodians,
            row.records or UNSET, folding(self._state.tenants[row.tenant]), bool(row.at_least) or UNSET,
        )  # fmt: skip
        index = row.first_leaf + row.number - row.batch
        cosigned = await self._cosigner.cosigned()
        return certificate.issue(completion, index, self._ledger.book.merkle, self._signer, cosigned, call.in_case)

    async def _case_lists(self, call: calls.GetCaseLists) -> object:
        return msgspec.to_builtins(await self._cosigner.case_lists(call.reference, call.tenant))

    async def _list(self, call: calls.ListErasures) -> s.Erasures:
        """Newest first. The cursor stands on the last erasure shown."""
        state = None if call.state is None else STATES.index(call.state)
        before = self._erasure_cursors.number_in(call.cursor) or _LAST
        given = {"tenant": call.tenant, "state": state}
        conditions = [f"{column} = :{column}" for column, value in given.items() if value is not None]
        conditions.append(within(self._db, "batches", "blocked_ms", call.span))
        where = " AND ".join(conditions + (["state < 3"] if state is not None and state < COMPLETE else ["true"]))
        values = given | {"reference": call.reference, "before": before, "limit": call.limit + 1}
        first = where if call.reference is None else f"{where} AND {CASE} = :reference AND reference IS NOT NULL"
        found = self._db.execute(
            f"SELECT {_COLUMNS} FROM batches CROSS JOIN erasures ON number >= id AND number < min(id + count, :before)"
            f" WHERE {first} AND id < :before ORDER BY id DESC, number DESC LIMIT :limit",
            values,
        )
        rows = [Row(*row) for row in found]
        if call.tenant is None and call.reference is None and call.span == (None, None) and state in (None, COMPLETE):
            still_open = self._db.execute("SELECT total(count) FROM batches WHERE state < 3").get
            total = self._ledger.book.size - (still_open if state else 0)
        else:
            total = self._db.execute(f"SELECT total(count) FROM batches WHERE {first}", values).get
        if call.reference is not None:
            later = (
                f"repeats CROSS JOIN erasures ON number = erasure CROSS JOIN {ITS_BATCH}"
                f" WHERE later_reference = :reference AND {where}"
            )
            found = self._db.execute(
                f"SELECT {_COLUMNS} FROM {later} AND erasure < :before ORDER BY erasure DESC LIMIT :limit", values
            )
            rows = sorted(rows + [Row(*row) for row in found], key=lambda row: -row.number)
            total += self._db.execute(f"SELECT count(*) FROM {later}", values).get
        page = await self._page(rows[: call.limit])
        cursor = self._erasure_cursors.after(rows[len(page) - 1].number) if len(rows) > len(page) else None
        return s.Erasures(page, int(total), cursor)

    async def _page(self, rows: list[Row]) -> list[s.Erasure]:
        page, size = list[s.Erasure](), 0
        holders: dict[tuple[int, int], Holders] = {}  # by batch and state, since a batch may move on between rows
        async for some in paced(rows, ROWS_A_STEP):
            for row in some:
                if (key := (row.batch, row.state)) not in holders:
                    holders[key] = self._holders(row)
                erasure = self._describe(row, holders[key])
                if (size := size + encoded_size(erasure)) > LIST_BYTES and page:
                    return page
                page.append(erasure)
        return page

    def _erasure_at(self, number: int) -> object:
        return self._db.execute(
            f"SELECT digest, blocked_ms FROM erasures JOIN {ITS_BATCH} WHERE number = ?", (number,)
        ).get

    def _event_at(self, number: int) -> object:
        return self._db.execute(
            "SELECT digest, position, events.state, at_ms FROM events JOIN batches ON batches.id = batch"
            " JOIN erasures ON number = batch + ?2 - 1 WHERE events.id = ?1 AND ?2 BETWEEN 1 AND count",
            divmod(number, 1 << _EVENT_SHIFT),
        ).get

    async def _events(self, call: calls.GetEvents) -> s.Events:
        """The cursor names an event of a batch, and how many of the batch's erasures have been shown."""
        last = self._event_cursors.number_in(call.cursor)
        event, shown = divmod(last, 1 << _EVENT_SHIFT)
        events_of, its_id = (_OWN_EVENTS, "event") if call.tenant else ("events", "events.id")
        rows: list[Any] = self._db.execute(
            "SELECT events.id, number - batch + 1, digest, tenant, events.state, at_ms, number, reference"
            f" FROM {events_of} CROSS JOIN batches ON batches.id = batch"
            " CROSS JOIN erasures ON number >= batch + iif(events.id = :event, :shown, 0) AND number < batch + count"
            f" WHERE {its_id} >= :event ORDER BY {its_id}, number LIMIT :limit",
            {"event": event, "shown": shown, "tenant": call.tenant, "limit": call.limit},
        ).fetchall()
        events, size = list[s.Event](), 0
        async for some in paced(rows, ROWS_A_STEP):
            for event, place, digest, tenant, state, at_ms, number, first in some if size < LIST_BYTES else ():
                references = self._references(number, first)
                events.append(
                    s.Event(digest.hex(), self._tenant_name(tenant), STATES[state], rfc3339(at_ms), references)
                )
                last, size = event << _EVENT_SHIFT | place, size + sum(map(len, references))
        return s.Events(events, self._event_cursors.after(last))

    def _audit_trail(self, call: calls.GetAuditTrail) -> s.AuditTrail:
        return self._ledger.book.audit.page(self._env.sealer, call.sealed_tenant, call.cursor, call.limit, call.span)

    def _heads(self, call: calls.GetHeads) -> s.Heads:
        heads, cursor = self._ledger.book.heads(call.cursor, min(call.limit, _HEADS_A_PAGE))
        return s.Heads([s.Head(size, root.hex()) for size, root in heads], str(cursor) if cursor else None)

    def _consistency(self, call: calls.GetConsistency) -> dict[str, Any]:
        try:
            return certificate.consistency_proof(self._ledger.book.merkle, call.first, call.second)
        except ValueError as problem:
            raise Refused(400, "bad_range", str(problem)) from None
