"""What `efface erase` shows before it erases: what goes, what matches nothing, and what would stay."""

import re
import unicodedata
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import click

from efface.api.schemas import Reach, ReachTotals, Remains, Target
from efface.cli.output import counted, remark, say, table
from efface.client import Client

ROWS_SHOWN = 20
_HASH = re.compile(r"[0-9a-fA-F]{32}|[0-9a-fA-F]{40}|[0-9a-fA-F]{64}")


@dataclass
class Item:
    target: Target
    line: int | None
    reach: Reach
    erasure: str | None = None
    state: str | None = None
    found: bool | None = None

    @property
    def label(self) -> str:
        named = f"{self.target.kind} {self.target.name}" if self.target.name else "the whole tenant"
        return named if self.line is None else f"line {self.line}: {named}"


def is_known(reach: Reach) -> bool:
    return bool(reach.erased or reach.records or reach.deleted_records or reach.artifacts)


class Preview:
    def __init__(self, client: Client, tenant: str, targets: list[tuple[Target, int | None]]) -> None:
        """Each target comes with its line in the list, if there is one."""
        self._client, self.tenant = client, tenant
        self._ask(targets)

    def _ask(self, targets: list[tuple[Target, int | None]]) -> None:
        reaches = self._client.survey(self.tenant, *(target for target, _ in targets))
        self.items = [Item(*asked, reach) for asked, reach in zip(targets, reaches.results, strict=True)]
        self.total, self.unknown_tenant, self.reaches = reaches.total, reaches.unknown_tenant, reaches
        self._names = {target.name for target, _ in targets}

    @property
    def near(self) -> list[str]:
        """Stored ids that look like a target, and are none."""
        return list({name: None for item in self.items for name in item.reach.near or () if name not in self._names})

    def include_near(self) -> None:
        """Not what is near those in turn: a national phone number is near that of every country."""
        given, near = self.items, self.near
        wanted = len(given) + sum(item.reach.near_count for item in given)
        is_cut = any(item.reach.near_count > len(item.reach.near or ()) for item in given)
        while near:
            self._ask([(item.target, item.line) for item in self.items] + [(Target(name), None) for name in near])
            near = self.near if is_cut and len(self.items) < wanted else []

    @property
    def unmatched(self) -> list[Item]:
        """A target that is stored under another spelling, which is a target too, has found its person."""
        return [
            item for item in self.items if not is_known(item.reach) and self._names.isdisjoint(item.reach.near or ())
        ]

    @property
    def unread(self) -> str:
        """Why a target may have data that the preview does not show, if it may."""
        if not (stores := self.reaches.unread_stores):
            return ""
        return f"Rows of {', '.join(stores)} are unread if they came after its purger last read it, or if it never has."

    @property
    def remains(self) -> Remains:
        return _remains([item.reach for item in self.items], self.total)

    def left(self) -> Remains:
        """Once the targets are erased. A preview also names artifacts that go, and what a list's other calls take."""
        mentioned = [
            item.target for item in self.items if item.reach.mentions_count or item.reach.named_artifacts_count
        ]
        if (self.total and not self.total.named_artifacts) or not mentioned:
            return self.remains
        reaches = self._client.survey(self.tenant, *mentioned)
        return _remains(reaches.results, reaches.total)

    def show(self, err: bool) -> None:
        tell, of_records = remark if err else say, self.items[0].target.record is not None
        rows = [
            (item.label, reach.records, reach.chunks, reach.artifacts, reach.other_subjects, _note(reach, self.unread))
            for item in self.items[:ROWS_SHOWN]
            for reach in [item.reach]
        ]
        tell(f"In the tenant {self.tenant}, this erases:")
        people = "PEOPLE" if of_records else "OTHER PEOPLE"
        click.echo(table(["TARGET", "RECORDS", "CHUNKS", "ARTIFACTS", people, ""], rows), err=err)
        if len(self.items) > ROWS_SHOWN:
            tell(f"and {len(self.items) - ROWS_SHOWN:,} more (--dry-run --json lists them all)")
        for line in (
            *self._totals(of_records),
            *self._losses(),
            *self._doubts(),
            *describe_remains(self.remains, "" if self.total else "at most "),
        ):
            tell(line)

    def _totals(self, of_records: bool) -> Iterator[str]:
        """A list that takes several calls has only sums, in which what two targets share counts twice."""
        total, items, bound = self.total, self.items, "" if self.total else "at most "
        records = total.records if total else sum(item.reach.records for item in items)
        others = total.other_subjects if total else sum(item.reach.other_subjects for item in items)
        if len(items) > 1:
            targets = counted(total.targets if total else len(items), "target")
            yield f"In all: {targets} and {bound}{counted(records, 'record')}."
        if others and of_records:
            yield f"What is erased belongs to {bound}{counted(others, 'person', 'people')}."
        elif others:
            people = counted(others, "other person", "other people")
            yield f"The records are shared with {bound}{people}, who will lose them too."

    def _losses(self) -> Iterator[str]:
        """Without a total they are sums too, and an artifact that loses its parents to several calls counts in none."""
        about, reaches = "" if self.total else "About ", self.reaches

        def count(name: str) -> int:
            return sum(getattr(part, name) for part in ([self.total] if self.total else reaches.results))

        def some(name: str, of: str, one: str, many: str) -> str:
            return f"{about}{count(name):,} of {counted(count(of + 's'), of)} {one if count(name) == 1 else many}"

        if shared := count("shared_records"):
            yield some("shared_records", "record", "is shared and goes whole:", "are shared and go whole:")
            yield from _listed(reaches.shared_records, shared)
        if rebuilt := count("artifacts") - count("lost_artifacts"):
            yield f"{about}{counted(rebuilt, 'artifact')} will be rebuilt from what is left."
        if (lost := count("lost_artifacts")) and not self.items[0].target.everything:
            yield some("lost_artifacts", "artifact", "is", "are") + " lost for good:"
            marked = dict.fromkeys(reaches.lost_shared_artifacts or (), "  (also made from records that stay)")
            names = marked | {name: marked.get(name, "") for name in reaches.lost_artifacts or ()}
            yield from _listed([name + mark for name, mark in names.items()], lost)
        if mixed := count("lost_shared_artifacts"):
            yield f"{about}{counted(mixed, 'lost artifact')} also covered records that stay."
            yield "Make such artifacts anew from those records, if you still need them."

    def _doubts(self) -> Iterator[str]:
        if held := [item for item in self.items if item.reach.held_by]:
            yield f"A legal hold keeps records of {counted(len(held), 'target')}, which stay until it is released:"
            yield from _listed([f"{item.label}  ({', '.join(item.reach.held_by)})" for item in held], len(held))
        if self.unread:
            yield f"{self.unread} They are not counted here, and an erasure takes them too."
        if self.unread and (unmatched := self.unmatched):
            yield f"The cluster knows no record of {counted(len(unmatched), 'target')}, but unread rows may have some:"
            yield from (f"  {item.label}" for item in unmatched)
        elif self.unknown_tenant:
            yield (
                f"The tenant {self.tenant} is not known to have held data."
                " Its name may be mistyped, and is never a pattern."
            )
        elif unmatched := self.unmatched:
            yield (
                f"Nothing matches {counted(len(unmatched), 'target')}."
                " The id may be mistyped, or its records were deleted or may have gone with someone else's erasure:"
            )
            for item in unmatched:
                hint = "  (if this is a hash, give the id itself)" if _HASH.fullmatch(item.target.name) else ""
                yield f"  {item.label}{hint}"
        if near := self.near:
            yield f"Left out, {counted(len(near), 'stored id')} spelled almost like a target or having it as an alias:"
            yield from _listed(list(map(_spelled_out, near)), len(near))


def _remains(reaches: list[Reach], total: ReachTotals | None) -> Remains:
    """Without a total, what several targets share may count twice."""
    mentions = list({name: None for reach in reaches for name in reach.mentions or ()})
    named = list({name: None for reach in reaches for name in reach.named_artifacts or ()})
    mentions_count = total.mentions if total else sum(reach.mentions_count for reach in reaches)
    named_count = total.named_artifacts if total else sum(reach.named_artifacts_count for reach in reaches)
    return Remains(mentions_count, named_count, mentions, named)


def describe_remains(remains: Remains, bound: str = "") -> Iterator[str]:
    if count := remains.mentions_count:
        yield f"The address or number is also in {bound}{counted(count, 'other record')}, which this does not erase:"
        yield from _listed(remains.mentions, count)
    if count := remains.named_artifacts_count:
        yield f"The address or number is in the id or text of {bound}{counted(count, 'artifact')}:"
        yield from _listed(remains.named_artifacts, count)


def _listed(ids: Sequence[str] | None, count: int) -> Iterator[str]:
    shown = (ids or [])[:ROWS_SHOWN]
    yield from (f"  {name}" for name in shown)
    if count > len(shown):
        yield f"  and {count - len(shown):,} more" if shown else "  (this token may see only the count)"


def _spelled_out(name: str) -> str:
    """In quotes, and with loose accents escaped, since the ids look alike."""
    return "".join(ascii(char)[1:-1] if unicodedata.combining(char) else char for char in repr(name))


def _note(reach: Reach, unread: str) -> str:
    if reach.found is False:
        return "blocked already, and matched nothing"
    if reach.deleted_records:
        return f"and what is left of {counted(reach.deleted_records, 'deleted record')}"
    if not is_known(reach):
        return "may be in an unread store" if unread else "matches nothing"
    return "erased already" if reach.erased else ""
