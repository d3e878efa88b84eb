"""The refusal of a redaction, which a caller must not overlook, since the earlier versions stay."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from efface.api.schemas import WriteResult
from efface.base.errors import Refused
from efface.client.merging import HasErasedSubject


class NotRedacted(Refused):
    """The records in `ids` keep their old content. All others of the call were written, and `results` has every result.

    They are the redactions that came too late, and any records that would have gained an erased person.
    """

    def __init__(self, results: list[WriteResult], ids: list[str]) -> None:
        others = HasErasedSubject(results)
        self.results, self.ids = results, ids + others.ids
        super().__init__(
            409,
            "not_redacted",
            f"{len(ids)} of {len(results)} records were not redacted, since each has had another text at that "
            "`revision` or a later one. Redact its current text, with a `revision` above the stored one"
            + (f". Besides, {others.message}" if others.ids else ""),
        )


def is_too_late(redaction: WriteResult) -> bool:
    """A repeat is `stale` too once a later revision is stored, but it names its erasure."""
    return redaction.status == "stale" and not redaction.erasure


class Redactions:
    """Notes which of a call's records are redactions, as they pass."""

    def __init__(self) -> None:
        self._places: list[int] = []

    def noting(self, records: Iterable[Any]) -> Iterator[Any]:
        for at, record in enumerate(records):
            if record.get("redact") if isinstance(record, Mapping) else getattr(record, "redact", False):
                self._places.append(at)
            yield record

    def check(self, results: list[WriteResult]) -> None:
        if ids := [results[at].id for at in self._places if is_too_late(results[at])]:
            raise NotRedacted(results, ids)
