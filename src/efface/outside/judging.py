"""The one place that decides whether a row may be deleted.

A row goes only if an erasure covers it, or a deletion or redaction outranks it. The cluster says which, in its answer
to a registration of what the row itself names. The row's keys may be out of date, so they serve only to date a row
where revisions do not. But a row keeps the key of a record that it does not name, since it may still hold that one's
text.
"""

from collections import Counter
from collections.abc import Hashable, Iterable, Iterator
from contextlib import suppress
from itertools import chain, repeat
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from efface.api import limits
from efface.api.outside import condemns
from efface.api.schemas import Id, Record, Version, WriteResult, check_size
from efface.base.digests import DIGEST_BYTES
from efface.base.errors import Refused, Unavailable
from efface.base.row_keys import is_key, record_of, stem_of
from efface.base.time_units import earliest_of, end_of_day
from efface.client import AsyncClient
from efface.outside.rows import Row

NO_TENANT = ""
_DELETED, _REDACTED, _DOUBTED, _HELD = "unknown", "stale", "conflict", "held"

_UNDATED = "its record has been redacted, and it has no revision or key to show whether it is from before that"
_TIED = "it has a redaction's own revision and a key from before that, so it may hold the old text; publish it again"
_RESPELLED = "the store ignores the letter case of its ids, and one of them is erased in another; mend it or delete it"
_UNNAMED = "it has the key of an erased record that it does not name; publish it again or delete it"
_OUTLIVED = "it has the key of a deleted or lost record that it does not name; publish it again or delete it"
_OTHER_UNIT = (
    "its revision looks like a time in a coarser unit than that of its record's deletion or redaction, which it would"
    " follow; store it as an ISO time, or in the unit that the cluster is sent, or delete the row"
)
_UNDER_HOLD = "it is erased or redacted in part, but a legal hold keeps it; take that part out, or release the hold"
_DELETED_UNDER_HOLD = "its record was deleted before the row was read, and a legal hold keeps it until the release"
_UNPLACED = "nothing shows whether it is older than its record's deletion; publish both again, or delete it"

Verdict = Literal["allowed", "erased", "known", "refused"]


class Judged(Struct):
    """`faults` may hold erased content, so erasures wait for them. `hidden` rows do not, but lack valid keys.

    Both give the reason, by the row's id.
    """

    unchanged: list[Row] = []
    relabelled: list[Row] = []  # with the keys that they should have
    doomed: list[Row] = []  # for good, by an erasure or a redaction
    withdrawn: list[Row] = []  # only by a deletion, so the same lineage may be written again
    faults: dict[str, str] = {}
    hidden: dict[str, str] = {}


class _Source(Struct, frozen=True, gc=False):
    id: Id
    subjects: tuple[Id, ...]
    revision: Version | None = None


class _Keyed(_Source, frozen=True, gc=False):
    key: str = ""  # that the row has for it
    is_doubtful: bool = False  # the row may mean other ids, so the cluster is only asked about these


class _Respelled(_Source, frozen=True, gc=False):
    caseless: tuple[str, ...] = ()


def _keyed(sources: Iterable[_Source], keys: list[str], is_doubtful: bool) -> list[_Keyed]:
    plausible = (key if len(key) <= limits.ROW_KEY_LETTERS and key.isascii() else "" for key in chain(keys, repeat("")))
    mixed = _mixed(keys) if len(keys) > 1 else ()
    return [
        _Keyed(its.id, its.subjects, its.revision, "" if its.revision is None and key in mixed else key, is_doubtful)
        for its, key in zip(sources, plausible, strict=False)
    ]


def _mixed(keys: list[str]) -> set[str]:
    """Those of a record of which the row has keys from both sides of a redaction. The newer must not speak for it."""
    items = Counter(map(record_of, {key[: 2 * DIGEST_BYTES] for key in keys}))
    return {key for key in keys if items[record_of(key)] > 1}


def _registration(source: _Keyed) -> Record:
    who = list(source.subjects)
    only_asks = source.is_doubtful or not who
    return Record(source.id, who, revision=source.revision, register=True, patch=only_asks, row_key=source.key)


def _key_of(result: WriteResult | str) -> str:
    return "" if isinstance(result, str) else result.key or ""


def _status_of(result: WriteResult | str) -> str:
    return result if isinstance(result, str) else result.status


def _may_stay(result: WriteResult | str) -> bool:
    """Whether no erasure or redaction stands against its source. `held` has a version if only a deletion does."""
    is_only_deleted = not isinstance(result, str) and result.status == _HELD and result.version is not None
    return is_only_deleted or _status_of(result) in ("stored", _DELETED, _DOUBTED)


def _united(records: list[Record]) -> Record:
    if len(records) == 1:
        return records[0]
    return replace(records[0], subjects=list(dict.fromkeys(subject for each in records for subject in each.subjects)))


def _respelled(source: _Source, caseless: tuple[str, ...]) -> Iterator[_Respelled]:
    for spell in str.lower, str.upper:
        id_, *subjects = (spell(each) if each in caseless else each for each in (source.id, *source.subjects))
        if (id_, *subjects) != (source.id, *source.subjects):
            own = (spell(each) for each in (source.id, *source.subjects) if each in caseless)
            yield _Respelled(id_, tuple(subjects), caseless=tuple(own))


def _as_microseconds(revision: int) -> int | None:
    """The last microsecond of it, if it can be a time of this century in seconds or in milliseconds."""
    return next(((revision + 1) * unit - 1 for unit in (10**6, 10**3) if 10**15 <= revision * unit < 4 * 10**15), None)


def _just_before(revision: int | None) -> int | None:
    return earliest_of(revision) - 1 if revision else None


def _group_of(record: Record) -> Hashable:
    return record.id, record.revision, record.patch, record.row_key


class Judge:
    """For the rows of one tenant."""

    def __init__(self, client: AsyncClient, tenant: str) -> None:
        self._client, self.tenant = client, tenant

    async def judge(self, rows: list[Row]) -> Judged:
        judged, records = Judged(), dict[_Keyed, Record]()
        sourced = [(row, sources) for row in rows if (sources := self._sources(row, records, judged))]
        results = dict(zip(records, await self._united_results(list(records.values())), strict=True))
        await self._match_keys(sourced, results)
        await self._try_other_keys(sourced, results)
        undated, rekeyed = list[Row](), list[tuple[Row, list[str], list[Record]]]()
        doubted = await self._erased_in_another_case(sourced)
        incomparable = await self._in_another_unit(results)
        of_that_day = await self._of_that_day(results)
        for row, sources in sourced:
            keys = [_key_of(results[source]) for source in sources]
            if all(keys) and keys == row.keys and row.id not in doubted:
                judged.unchanged.append(row)
                continue
            statuses = [_status_of(results[source]) for source in sources]
            for at, source in enumerate(sources):
                if source in of_that_day and statuses[at] == _REDACTED:
                    sources[at] = replace(source, revision=None)  # so only a key can date it
                elif source in of_that_day and not row.keys:
                    statuses[at] = _DOUBTED
            sure = [(why, its) for why, its in zip(statuses, sources, strict=True) if its not in incomparable]
            if all(keys) and row.id not in doubted:
                fresh = [_registration(its) for its, key in zip(sources, keys, strict=True) if key not in row.keys]
                rekeyed.append((row, keys, fresh))
            elif _HELD in statuses:
                if row.doubt or row.id in doubted or not all(_may_stay(results[source]) for source in sources):
                    judged.faults[row.id] = _UNDER_HOLD
                else:
                    judged.hidden[row.id] = _DELETED_UNDER_HOLD
            elif grounds := {why for why, its in sure if condemns(why, its.revision)}:
                (judged.withdrawn if grounds == {_DELETED} else judged.doomed).append(row)
            elif row.doubt:
                judged.faults[row.id] = row.doubt
            elif len(sure) < len(sources):
                judged.faults[row.id] = _OTHER_UNIT
            elif row.id in doubted:
                judged.faults[row.id] = _RESPELLED
            elif not all(source.subjects for source in sources):
                judged.faults[row.id] = "it names no subject"
            elif others := [status for status in statuses if status not in ("stored", _REDACTED, _DOUBTED)]:
                judged.faults[row.id] = others[0]
            elif _REDACTED in statuses:
                undated.append(row)
            elif _DOUBTED in statuses:
                judged.hidden[row.id] = _UNPLACED
            else:
                judged.faults[row.id] = "its tenant has no custodian"
        await self._date_by_keys(undated, judged)
        await self._rekey(rekeyed, judged)
        if judged.faults and await self._is_tenant_erased():
            return Judged(doomed=rows)
        return judged

    async def refused(self, rows: list[Row]) -> list[Row]:
        """Those with a key that the gate does not allow."""
        verdicts = await self._gate((key for row in rows for key in row.keys), with_reasons=False)
        refused = {key for key, verdict in verdicts.items() if verdict != "allowed"}
        return [row for row in rows if not refused.isdisjoint(row.keys)]

    async def held(self, keys: Iterable[str]) -> set[str]:
        """Those that a legal hold keeps, or may keep."""
        asked = list(dict.fromkeys(keys))
        verdicts = await self._client.gate(self.tenant, asked, with_known=True)
        if verdicts.partial:
            raise Unavailable("a shard of the tenant cannot judge its keys now")
        return {asked[at] for at in verdicts.held}

    async def _match_keys(
        self, sourced: list[tuple[Row, list[_Keyed]]], results: dict[_Keyed, WriteResult | str]
    ) -> None:
        """Asks again where the results show that a row's keys are not in the order of its sources."""
        again = dict[_Keyed, Record]()
        for row, sources in sourced:
            if len(row.keys) * len(sources) > 1:
                carried = {record_of(key): key for key in reversed(row.keys)}
                keys = [carried.get(record_of(_key_of(results[source])), source.key) for source in sources]
                sources[:] = _keyed(sources, keys, bool(row.doubt))
                again |= {source: _registration(source) for source in sources if source not in results}
        results.update(zip(again, await self._united_results(list(again.values())), strict=True))

    async def _try_other_keys(
        self, sourced: list[tuple[Row, list[_Keyed]]], results: dict[_Keyed, WriteResult | str]
    ) -> None:
        """A refusal does not show which key is its record's, and that may date the row after what refused it."""
        tries = [
            (sources, at, status, replace(source, key=key))
            for row, sources in sourced
            for at, source in enumerate(sources)
            if (status := _status_of(results[source])) == _DELETED or (status, source.revision) == (_REDACTED, None)
            for key in sorted(set(row.keys) - (_mixed(row.keys) if status == _REDACTED else set()))
            if (status == _REDACTED or key != stem_of(key)) and is_key(key)
        ]
        again = {source: _registration(source) for *_, source in tries if source not in results}
        results.update(zip(again, await self._united_results(list(again.values())), strict=True))
        for sources, at, refusal, source in tries:
            if _status_of(results[source]) != refusal:
                sources[at] = source

    async def _in_another_unit(self, results: dict[_Keyed, WriteResult | str]) -> set[_Keyed]:
        """The sources that may lose to a deletion or a redaction only since that counts time in a finer unit.

        The cluster converts a row's time unless its record's revisions are in several units. Such an event also
        outranks a hundred times the row's revision, and does not outrank it in microseconds.
        """
        outranked = [
            (source, source.revision, microseconds)
            for source, result in results.items()
            if source.revision and _status_of(result) in (_DELETED, _REDACTED)
            if (microseconds := _as_microseconds(source.revision))
        ]
        questions = [
            replace(_registration(source), patch=True, revision=revision)
            for source, own, microseconds in outranked
            for revision in (100 * own, microseconds)
        ]
        loses = [_status_of(result) in (_DELETED, _REDACTED) for result in await self._results(questions)]
        return {source for at, (source, *_) in enumerate(outranked) if loses[2 * at] and not loses[2 * at + 1]}

    async def _of_that_day(self, results: dict[_Keyed, WriteResult | str]) -> set[_Keyed]:
        """The sources that may have only a date, and lose to a deletion or a redaction on that very day."""
        questions = {
            source: replace(_registration(source), patch=True, revision=last)
            for source, result in results.items()
            if source.revision and _status_of(result) in (_DELETED, _REDACTED)
            if (last := end_of_day(source.revision))
        }
        answers = zip(questions, await self._results(list(questions.values())), strict=True)
        return {source for source, answer in answers if _status_of(answer) not in (_DELETED, _REDACTED)}

    async def _erased_in_another_case(self, sourced: list[tuple[Row, list[_Keyed]]]) -> set[str]:
        """The rows' ids. The cluster has only digests of what is erased, so it is asked in upper and lower case."""
        caseless = ((row, source) for row, sources in sourced if row.caseless for source in sources)
        others = [(row.id, other) for row, source in caseless for other in _respelled(source, row.caseless)]
        questions = dict[_Source, Record]()
        for _, other in others:
            with suppress(ValueError):  # it has grown too long to be anybody's id
                questions[other] = Record(
                    other.id, list(other.subjects), register=True, patch=True, caseless=list(other.caseless)
                )
        statuses = dict(zip(questions, map(_status_of, await self._results(list(questions.values()))), strict=True))
        return {id_ for id_, other in others if statuses.get(other) in ("erased", "has_erased_subject", _HELD)}

    async def _date_by_keys(self, rows: list[Row], judged: Judged) -> None:
        """These have a redacted record, and neither a revision nor its new key. The retired key dates them."""
        verdicts = await self._gate(key for row in rows for key in row.keys)
        for row in rows:
            if "erased" in map(verdicts.get, row.keys):
                judged.doomed.append(row)
            else:
                judged.faults[row.id] = _UNDATED

    async def _rekey(self, rekeyed: list[tuple[Row, list[str], list[Record]]], judged: Judged) -> None:
        """A row gives a retired key up only if it is newer than the redaction, so that one revision less would pass."""
        verdicts = await self._gate(key for row, keys, _ in rekeyed for key in row.keys if key not in keys)
        probes = [
            (row.id, replace(record, revision=_just_before(record.revision)))
            for row, _, fresh in rekeyed
            if "erased" in map(verdicts.get, row.keys)
            for record in fresh
        ]
        results = await self._united_results([record for _, record in probes])
        barred = _REDACTED, _HELD
        tied = {id_ for (id_, _), result in zip(probes, results, strict=True) if _status_of(result) in barred}
        for row, keys, fresh in rekeyed:
            named = set(map(record_of, keys))
            unnamed = [key for key in row.keys if record_of(key) not in named]
            further = unnamed if fresh else [key for key in row.keys if key not in keys]
            may_be_foreign = unnamed == row.keys  # it may have been copied from another tenant or cluster
            kept = [key for key in unnamed if is_key(key) and not (may_be_foreign and verdicts[key] == "refused")]
            if "erased" in map(verdicts.get, further):
                judged.faults[row.id] = _UNNAMED
            elif row.id in tied:
                judged.faults[row.id] = _TIED
            elif not kept or {*keys, *kept} != set(row.keys):
                judged.relabelled.append(replace(row, keys=keys + kept))
            elif all(verdicts[key] == "allowed" for key in kept):
                judged.unchanged.append(row)
            else:
                judged.hidden[row.id] = _OUTLIVED

    async def _is_tenant_erased(self) -> bool:
        """Only then is text that is no key refused for good."""
        return self.tenant != NO_TENANT and await self._gate([""]) == {"": "erased"}

    async def _gate(self, keys: Iterable[str], *, with_reasons: bool = True) -> dict[str, Verdict]:
        asked = list(dict.fromkeys(keys))
        verdicts = await self._client.gate(self.tenant, asked, with_erased=with_reasons, with_known=with_reasons)
        if verdicts.partial:
            raise Unavailable("a shard of the tenant cannot judge its keys now")
        allow, erased, known = verdicts.allow, set(verdicts.erased), set(verdicts.known)
        return {
            key: "allowed" if allow[at] else "erased" if at in erased else "known" if at in known else "refused"
            for at, key in enumerate(asked)
        }

    def _sources(self, row: Row, records: dict[_Keyed, Record], judged: Judged) -> list[_Keyed]:
        """Adds their registrations to `records`. A row that does not say where it came from has none, and a fault."""
        try:
            given = msgspec.convert(row.sources, list[_Source], strict=False)
            if not (sources := _keyed(given, row.keys, bool(row.doubt))):
                raise ValueError("it names no record")
            if self.tenant == NO_TENANT:
                raise ValueError("it names no tenant")
            check_size("its tenant's name", self.tenant, limits.ID_BYTES)
            for source in sources:
                if source not in records:
                    records[source] = _registration(source)
        except (ValueError, msgspec.ValidationError) as error:
            judged.faults[row.id] = row.doubt or str(error)
            return []
        return sources

    async def _united_results(self, records: list[Record]) -> list[WriteResult | str]:
        """A record goes once, with the subjects of all its rows, since each later subject would cost a log entry.

        If that is refused, each row's own subjects decide, so that no row goes for another's erased person.
        """
        if len({record.id for record in records}) == len(records):
            return await self._results(records)
        alike: dict[Hashable, list[Record]] = {}
        for record in records:
            alike.setdefault(_group_of(record), []).append(record)
        results = dict(zip(alike, await self._results(list(map(_united, alike.values()))), strict=True))
        outcomes = {
            source: iter(await self._results(own) if len(own) > 1 and not _key_of(results[source]) else ())
            for source, own in alike.items()
        }
        return [next(outcomes[group], results[group]) for group in map(_group_of, records)]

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
