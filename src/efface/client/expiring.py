"""Deleting what a scan has found, unless it has changed since."""

from collections.abc import Iterable

from msgspec import Struct

from efface.api.schemas import Record, StoredRecord, WriteResult


class Expired(Struct):
    """Of the records that `matched`, those that are neither `deleted` nor `changed` were erased meanwhile.

    `changed`: written again since the scan saw them, and so left alone.
    """

    matched: int = 0
    deleted: int = 0
    changed: int = 0

    def add(self, results: Iterable[WriteResult]) -> None:
        for result in results:
            self.deleted += result.status == "stored"
            self.changed += result.status in ("conflict", "stale")


def deletions(records: Iterable[StoredRecord]) -> list[Record]:
    """With no revision, each comes after the record's last event and before the source's next."""
    return [Record(record.id, deleted=True, if_version=record.version) for record in records]
