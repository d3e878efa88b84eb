"""A tenant's rules as the cluster keeps them, and what they make of one record."""

from collections.abc import Mapping
from datetime import timedelta
from enum import Enum, auto
from typing import Any

import msgspec
from msgspec import Struct

from efface.base.digests import unpack
from efface.base.errors import Refused
from efface.base.iso_times import read_time
from efface.base.items import Body, record_detail
from efface.base.sealing import Sealer
from efface.engine.search import meta_test

DAY_MS = 86_400_000
FIRST_YEAR = 1971  # many programs write a day up to 1970 for no time at all


class StoredRule(Struct, array_like=True, frozen=True):
    field: str
    after_days: int
    subject: bytes  # its digest, or empty
    conditions: bytes  # on `meta`, as JSON, or empty


class Policy(Struct, array_like=True, frozen=True):
    rules: list[StoredRule] = []
    artifacts_after_days: int | None = None

    def seal(self, sealer: Sealer) -> bytes:
        return b"" if self == Policy() else sealer.seal("retention", msgspec.msgpack.encode(self))

    @classmethod
    def open(cls, sealer: Sealer, sealed: bytes) -> "Policy":
        return msgspec.msgpack.decode(sealer.open("retention", sealed), type=cls) if sealed else cls()


class Verdict(Enum):
    KEPT = auto()
    SKIPPED = auto()
    DUE = auto()


class Judge:
    """Any rule that finds a record due takes it."""

    def __init__(self, rules: list[StoredRule], now_ms: int) -> None:
        self._now_ms = now_ms
        self._rules = [(rule, rule.conditions and meta_test(msgspec.json.decode(rule.conditions))) for rule in rules]
        self.needs_subjects = any(rule.subject for rule in rules)

    def decide(self, record: Body, subjects: bytes) -> Verdict:
        detail = record_detail(record.detail)
        meta: Mapping[str, Any] = msgspec.json.decode(detail.meta)
        if not (meta or record.chunks or detail.suggest):  # it only stands for rows of an outside store
            return Verdict.SKIPPED
        verdict = Verdict.KEPT
        for rule, passes in self._rules:
            if rule.subject and rule.subject not in unpack(subjects):
                continue
            at_ms = _last_moment_ms(meta.get(rule.field))
            if at_ms is not None and at_ms + rule.after_days * DAY_MS > self._now_ms:
                continue
            try:
                if passes and not passes(meta):
                    continue
            except Refused:  # a time's zone leaves the filter in doubt
                at_ms = None
            if at_ms is not None:
                return Verdict.DUE
            verdict = Verdict.SKIPPED
        return verdict


def _last_moment_ms(value: object) -> int | None:
    """A time with no zone is in UTC, and a date lasts until its end."""
    if not (isinstance(value, str) and (time := read_time(value))) or time.clock.year < FIRST_YEAR:
        return None
    return time.since_1970() // timedelta(milliseconds=1) + DAY_MS * time.is_date
