"""Deleting what a scan has found, unless it has changed since. Nothing goes before all that matches has been judged."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec import Struct

from efface.api.conditions import AMBIGUOUS_ZONE, OR, values_at
from efface.api.schemas import Record, StoredRecord, WriteResult
from efface.base.errors import Refused
from efface.client.doubts import doubt_about, kept_values, matches_absence, unlike_type
from efface.client.encoding import encode

if TYPE_CHECKING:
    from efface.client.calls import AsyncClient

SAMPLE_RECORDS = 5


class AmbiguousFilter(Refused):
    """The filter of `expire` may not mean what it says, so nothing was deleted."""

    def __init__(self, doubt: str) -> None:
        super().__init__(400, "ambiguous_filter", f"nothing was deleted, since {doubt}")


@contextmanager
def doubting_zones() -> Iterator[None]:
    """Around the scan of an expiry, which the cluster refuses if a stored time's zone leaves a match in doubt."""
    try:
        yield
    except Refused as refusal:
        if refusal.code != AMBIGUOUS_ZONE:
            raise
        raise AmbiguousFilter(refusal.message) from refusal


class Expired(Struct):
    """Of the records that `matched`, those that are not `deleted`, `changed` or `held` were erased meanwhile.

    `changed`: written again since the scan saw them, and so left alone.
    """

    matched: int = 0
    deleted: int = 0
    changed: int = 0
    held: int = 0

    def add(self, results: Iterable[WriteResult]) -> None:
        for result in results:
            self.deleted += result.status == "stored"
            self.changed += result.status in ("conflict", "stale")
            self.held += result.status == "held"


class Expiry:
    """What one filter would delete. `add` each page of its scan, then `check`, and only then send the `deletions`."""

    def __init__(self, meta: Mapping[str, Any] | None, cascade: bool = True) -> None:
        self._cascade, self.unused_keys = cascade, list[str]()  # that no record has, so that they keep none
        self.conditions: dict[str, Any] = msgspec.json.decode(encode({"meta": meta or {}}))["meta"]
        self.deletions: list[Record] = []
        self.sample: list[StoredRecord] = []
        if OR in self.conditions:
            raise AmbiguousFilter(f"`{OR}` could hide a mistake in one of its filters; expire by each of them in turn")
        if self.conditions and all(condition == {"$nin": []} for condition in self.conditions.values()):
            raise AmbiguousFilter(f"`$nin` on {min(self.conditions)!r} lists no value, and so keeps no record")

    def add(self, records: list[StoredRecord]) -> None:
        for record in records:
            if self.conditions and not (record.chunks or record.meta or record.suggest):
                raise AmbiguousFilter(
                    f"the record {record.id!r} holds nothing, so it may only stand for rows of an outside store; send"
                    ' it again, delete it by its id, or add a condition such as `"$exists": true`'
                )
            for name, condition in self.conditions.items():
                if doubt := doubt_about(record.meta, name, condition):
                    raise AmbiguousFilter(f"the record {record.id!r} {doubt}")
        self.sample += records[: SAMPLE_RECORDS - len(self.sample)]
        self.deletions += deletions(records, self._cascade)

    async def check(self, client: "AsyncClient", tenant: str, is_by_subject: bool = False) -> None:
        """For the mistakes that the matching records cannot show: a type or a kept value that none has.

        A key that none has yet, such as that of a legal hold, is a mistake only if nothing else narrows the filter.
        """
        for name, condition in self.conditions.items():
            if not self.deletions:
                if doubt := unlike_type(await _some_values(client, tenant, name), name, condition):
                    raise AmbiguousFilter(doubt)
            elif matches_absence(condition) and not await _some_values(client, tenant, name):
                self.unused_keys.append(name)
                if len(self.unused_keys) == len(self.conditions) and not is_by_subject:
                    raise AmbiguousFilter(
                        f"no record has the key {name!r}, so the filter keeps none; spell the key as it is stored,"
                        " or add a condition that names what is to go"
                    )
            elif unseen := await _unseen(client, tenant, name, kept_values(condition)):
                raise AmbiguousFilter(
                    f"no record has {unseen[0]!r} in {name!r}, so that value keeps none; spell it as it is stored,"
                    " leave it out, or list what is to go under `$in`"
                )


async def _unseen(client: "AsyncClient", tenant: str, name: str, values: list[Any]) -> list[Any]:
    values = [value for value in values if not isinstance(value, bool)]  # which cannot be mistyped
    while values and (stored := await _some_values(client, tenant, name, among=values)):
        seen = [value for each in stored for value in (each if isinstance(each, list) else [each])]
        values = [value for value in values if value not in seen]
    return values


async def _some_values(client: "AsyncClient", tenant: str, name: str, among: list[Any] | None = None) -> list[Any]:
    cursor = None
    while True:
        page = await client.scan_page(tenant, cursor, meta={name: {"$in": among} if among else {"$exists": True}})
        if page.records or (cursor := page.next) is None:
            return [values_at(record.meta, name) for record in page.records]


def deletions(records: Iterable[StoredRecord], cascade: bool = True) -> list[Record]:
    """With no revision, each comes after the record's last event and before the source's next."""
    return [Record(record.id, deleted=True, if_version=record.version, cascade=cascade) for record in records]
