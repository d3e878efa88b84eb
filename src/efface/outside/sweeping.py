"""Brings a page of a store's rows in line with the cluster: each row ends up with allowed keys, or deleted.

    register its records -> store the keys, or delete the row -> ask the gate

The gate comes last, since an erasure's task may have been worked off before the row had its key.
"""

from collections.abc import Sequence
from itertools import accumulate
from typing import Literal

import msgspec
from msgspec.structs import replace

from efface.api import limits
from efface.api.schemas import Id, Record, Version, WriteResult, check_size
from efface.base.errors import Refused, Unavailable
from efface.client import AsyncClient
from efface.outside.store import Row, Store

ROUNDS = 8  # for a row that keeps changing
NO_TENANT = ""
_DELETING = ("erased", "has_erased_subject", "stale", "unknown")

Verdict = Literal["allowed", "erased", "refused"]


class _Source(msgspec.Struct, frozen=True, gc=False):
    id: Id
    subjects: tuple[Id, ...]
    revision: Version | None = None


def _key_of(result: WriteResult | str) -> str:
    return "" if isinstance(result, str) else result.key or ""


def _united(records: list[Record]) -> Record:
    if len(records) == 1:
        return records[0]
    return replace(records[0], subjects=list(dict.fromkeys(subject for each in records for subject in each.subjects)))


class Sweeper:
    """For the rows of one tenant. It counts what it does, and lists the rows that it cannot register."""

    def __init__(self, client: AsyncClient, store: Store, tenant: str) -> None:
        self._client, self._store, self.tenant = client, store, tenant
        self.labelled = self.deleted = 0
        self.faults: dict[str, str] = {}  # by the row's id

    async def sweep(self, rows: list[Row]) -> None:
        for _ in range(ROUNDS):
            if not rows:
                return
            rows = await self._refused(await self._register(rows))
        if rows:
            raise Unavailable(f"the gate still refuses {len(rows)} rows that were registered {ROUNDS} times")

    async def _refused(self, rows: list[Row]) -> list[Row]:
        """Deletes the erased rows. Returns those that are still there, and that the gate does not allow."""
        judged = list(zip(rows, await self._judge(rows), strict=True))
        left = [row for row, verdict in judged if verdict == "refused"]
        return left + self._change([], [row for row, verdict in judged if verdict == "erased"])

    async def _judge(self, rows: Sequence[Row]) -> list[Verdict]:
        if self.tenant == NO_TENANT:
            return ["refused" for _ in rows]
        verdicts = await self._client.gate(self.tenant, [key for row in rows for key in row.keys])
        if verdicts.partial:
            raise Unavailable("a shard of the tenant cannot judge its keys now")
        erased, ends = set(verdicts.erased), list(accumulate(len(row.keys) for row in rows))

        def verdict(start: int, end: int) -> Verdict:
            if start < end and all(verdicts.allow[start:end]):
                return "allowed"
            return "refused" if erased.isdisjoint(range(start, end)) else "erased"

        return list(map(verdict, [0, *ends], ends))

    async def _register(self, rows: list[Row]) -> list[Row]:
        """Returns the rows that are left, as they are now."""
        records: dict[_Source, Record] = {}
        sourced = [(row, sources) for row in rows if (sources := self._sources(row, records))]
        results = dict(zip(records, await self._united_results(list(records.values())), strict=True))
        unchanged, labelled, doomed, unrevised = list[Row](), list[Row](), list[Row](), list[Row]()
        for row, sources in sourced:
            own = [results[source] for source in sources]
            keys = list(filter(None, map(_key_of, own)))
            if len(keys) == len(own):
                (unchanged if keys == row.keys else labelled).append(replace(row, keys=keys))
                continue
            statuses = [result if isinstance(result, str) else result.status for result in own]
            causes = {
                (status, one.revision) for status, one in zip(statuses, sources, strict=True) if status in _DELETING
            }
            if causes:
                (unrevised if causes == {("stale", None)} else doomed).append(row)
            else:
                self.faults[row.id] = next(
                    (each for each in statuses if each != "stored"), "its tenant has no custodian"
                )
        # A row with no revision may have been published after the redaction, and its key then shows that.
        doomed += [row for row, its in zip(unrevised, await self._judge(unrevised), strict=True) if its != "allowed"]
        return unchanged + self._change(labelled, doomed)

    def _sources(self, row: Row, records: dict[_Source, Record]) -> list[_Source]:
        """Adds their registrations to `records`. A row that does not say where it came from has none, and a fault."""
        try:
            if not (sources := msgspec.convert(row.sources, list[_Source], strict=False)):
                raise ValueError("it names no record")
            if self.tenant == NO_TENANT:
                raise ValueError("it names no tenant")
            check_size("its tenant's name", self.tenant, limits.ID_BYTES)
            for source in sources:
                if not source.subjects:
                    raise ValueError("it names no subject")
                if source not in records:
                    records[source] = Record(source.id, list(source.subjects), revision=source.revision, register=True)
        except (ValueError, msgspec.ValidationError) as error:
            self.faults[row.id] = str(error)
            return []
        return sources

    async def _united_results(self, records: list[Record]) -> list[WriteResult | str]:
        """A record goes once, with the subjects of all its rows, since each later subject would cost a log entry.

        If that is refused, each row's own subjects decide, so that no row goes for another's erased person.
        """
        if len({record.id for record in records}) == len(records):
            return await self._results(records)
        alike: dict[tuple[str, int | None], list[Record]] = {}
        for record in records:
            alike.setdefault((record.id, record.revision), []).append(record)
        results = dict(zip(alike, await self._results(list(map(_united, alike.values()))), strict=True))
        outcomes = {
            source: iter(await self._results(own) if len(own) > 1 and not _key_of(results[source]) else ())
            for source, own in alike.items()
        }
        return [next(outcomes[each.id, each.revision], results[each.id, each.revision]) for each in records]

    async def _results(self, records: list[Record]) -> list[WriteResult | str]:
        """A record that makes the cluster refuse its whole batch is found by halving, and gets the reason."""
        half = len(records) // 2
        try:
            if len(records) <= limits.BATCH:  # the client would first have several batches checked, for nothing
                return list(await self._client.register(self.tenant, records)) if records else []
        except Refused as refusal:
            if refusal.status != 400:
                raise
            if not half:
                return [refusal.message]
        return await self._results(records[:half]) + await self._results(records[half:])

    def _change(self, labelled: list[Row], doomed: list[Row]) -> list[Row]:
        """Returns those of the rows that are still there, with the keys that they have now."""
        count = self._store.label(labelled) if labelled else 0
        self.labelled += count
        self.deleted += self._store.delete(doomed) if doomed else 0
        known, unknown = (labelled, doomed) if count == len(labelled) else ([], labelled + doomed)
        return known + (self._store.reread(unknown) if unknown else [])
