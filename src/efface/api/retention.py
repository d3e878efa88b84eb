"""A tenant's rules of retention, and the counts of a run."""

from typing import Annotated, Any

import msgspec
from msgspec import UNSET, Meta, UnsetType

from efface.api.schemas import Filter, Id, Reply, Request, Time

RULES = 16
RULES_BYTES = 4096  # as JSON. Every process of the cluster holds every tenant's
SUBJECT_AS_DIGEST = "(kept as a digest)"
NEEDS_RULES = '`rules` is missing; give all that are to stay, or `"rules": []` to remove them'

Days = Annotated[int, Meta(ge=1, le=36_500)]
RunCursor = Annotated[str, Meta(max_length=1 << 16, description="The `next` of the previous reply.")]


class Rule(Request):
    """Deletes each record that passes the `filter`, once the time under the key `field` of its `meta` is so long ago.

    Only one ISO date or time, from 1971 on, counts. The filter is a scan's, without negations."""

    field: Id
    after_days: Days
    filter: Filter | UnsetType = UNSET

    def __post_init__(self) -> None:
        if self.filter and (negation := _negation_in(self.filter.meta)):
            raise ValueError(
                f"a rule's filter takes no {negation}, since a mistyped key or value would spare nothing;"
                " name what is to go, as with `$in`"
            )


def _negation_in(condition: Any) -> str | None:
    if isinstance(condition, dict):
        if condition.get("$exists") is False:
            return '`"$exists": false`'
        if found := condition.keys() & {"$ne", "$nin"}:
            return f"`{min(found)}`"
        condition = list(condition.values())
    return next(filter(None, map(_negation_in, condition)), None) if isinstance(condition, list) else None


class RunRetention(Request):
    """`paged`: reply within a few seconds, with the counts so far. Send `next` as the `cursor` until it is null."""

    paged: bool = False
    cursor: RunCursor | None = None


class PutRetention(Request):
    """Replaces all of the tenant's rules, and ends a pause. `"rules": []` removes them.

    `rules` may be left out only beside `artifacts_after_days`, and only if the tenant has none.

    `artifacts_after_days`: delete each artifact without a recipe so long after its last post.

    `dry_run`: store nothing, and count what a run would delete now. `paged` and `cursor` are then as for a run."""

    rules: Annotated[list[Rule], Meta(max_length=RULES)] | UnsetType = UNSET
    artifacts_after_days: Days | None = None
    dry_run: bool = False
    paged: bool = False
    cursor: RunCursor | None = None

    def __post_init__(self) -> None:
        if (self.paged or self.cursor is not None) and not self.dry_run:
            raise ValueError("`paged` and `cursor` need `dry_run`")
        if self.rules is UNSET:
            if self.artifacts_after_days is None:
                raise ValueError(NEEDS_RULES)
            return
        if any(rule.filter and rule.filter.subject == SUBJECT_AS_DIGEST for rule in self.rules):
            raise ValueError("the cluster keeps no id of a rule's `subject`, so give that again")
        if len(msgspec.json.encode(self.rules)) > RULES_BYTES:
            raise ValueError(f"`rules` take more than {RULES_BYTES} bytes as JSON")


class Counts(Reply):
    """`deleted` counts records. `skipped`: those that pass a rule's filter and have no readable time, and those that
    are only registered. `artifacts`: those that `artifacts_after_days` has taken, and not a cascade."""

    deleted: int
    skipped: int
    held: int
    artifacts: int


class RetentionRun(Counts):
    next: str | None = None


class LastRun(Counts):
    at: Time


class Retention(Reply):
    """`paused`: a restore or a give-up may have lost a write that reopened a ticket. The next PUT ends that."""

    rules: list[Rule]
    artifacts_after_days: int | None
    paused: bool
    last_run: LastRun | None


class RetentionSet(Retention):
    """The rules that are in force. Only a dry run has the other fields, which are those of a run."""

    deleted: int | UnsetType = UNSET
    skipped: int | UnsetType = UNSET
    held: int | UnsetType = UNSET
    artifacts: int | UnsetType = UNSET
    next: str | UnsetType | None = UNSET
