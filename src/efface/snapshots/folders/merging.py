"""Chooses, for each key of one tenant, the item that the restored cluster gets, and the shard that gets it.

Within a shard the highest seqno wins, as between replicas. Between shards, and between the two sides of a loss such as
a `give-up`, only a record's versions can be compared. One that has changed on both sides is united (forks.py).
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from efface.base.digests import united
from efface.base.items import Cascade, Head, Item, Kind, RemoteDetail, artifact_detail, record_detail
from efface.cluster.control.model import Tenant
from efface.engine.catalog import TERM_SHIFT, VERSIONS_A_TERM
from efface.engine.lineage.sources import retaining
from efface.shard.writes.updates import NO_EDIT, edit_in
from efface.snapshots.folders.forks import unite
from efface.snapshots.folders.lives import Lives
from efface.snapshots.folders.renumbering import numbers_in, renumber
from efface.snapshots.folders.sources import Source


class Choice(NamedTuple):
    outline: Item  # its head as it will be saved. An artifact has a body here, with no chunks
    source: Source
    is_cut: bool = False  # a record that holds half of a write, whose subjects may never have been committed
    edit: RemoteDetail = NO_EDIT
    is_new: bool = False  # an item that no source has as it is, so its outline has all of its body

    @property
    def head(self) -> Head:
        return self.outline.head

    @property
    def rank(self) -> tuple[int, int, bool, bool]:
        """An item keeps its seqno when it dies, and again when it loses its last parent.

        A lost post outranks all that the cluster has since made of the version before it.
        """
        head, body = self.head, self.outline.body
        superseded_at = artifact_detail(body.detail).superseded_at if body and head.kind is Kind.ARTIFACT else 0
        return superseded_at or head.seqno, head.seqno, head.purged, head.purged and body is None

    def with_head(self, head: Head) -> "Choice":
        return self._replace(outline=Item(head, self.outline.body))


Choices = dict[bytes, Choice]


async def merge(tenant: Tenant, sources: Sequence[Source], lives: Lives, fresh: Iterator[int]) -> dict[int, Choices]:
    """By shard. `fresh` gives the seqnos, and so the numbers, of records that change their shard."""

    def came_before(one: Choice, other: Choice) -> bool:
        """Whether it was deleted and forgotten before the other got its id."""
        return not one.is_cut and lives.is_former_life(one.head, one.source, other.head, other.source)

    histories = _Histories(_History)
    for source in sorted(sources, key=lambda source: -source.term):
        if source.shard in tenant.shards:
            lives.note(source, await histories[source.shard, source.lost_at].read(source))
    chosen, versions = {shard: Choices() for shard in tenant.shards}, defaultdict[bytes, list[Choice]](list)
    first = chosen[tenant.shards[0]] if tenant.shards else Choices()
    for (shard, _), history in histories.items():
        history.leave_out(lambda found: lives.has_ended(found.head, found.source))
        for found in history.items.values():
            _offer(chosen[shard], found)
    for (shard, lost_at), history in histories.items():
        for key, found in history.records.items():
            if key in first and came_before(found, first[key]):
                if chosen[shard].get(key) is found:
                    del chosen[shard][key]
                continue
            at_owner = histories.get((owner := tenant.shard_of(key), lost_at))
            if shard != owner and key in history.handed_on and at_owner and key in at_owner.records:
                continue  # the owner got its last committed version, and this may be a later one that failed
            versions[key].append(found)
    newest, forks = _newest(tenant, versions, lives)
    has_losses = bool(forks) or len(histories) > len({shard for shard, _ in histories})
    used = {shard: numbers_in(_artifacts(its) if has_losses else ()) for shard, its in chosen.items()}
    former = {shard: _cited(its, forks, histories, shard, used[shard]) for shard, its in chosen.items() if forks}
    cited = {head.key for heads in former.values() for head in heads}
    async for item in unite(forks, cited, (next(fresh) >> TERM_SHIFT) * VERSIONS_A_TERM + 1, tenant.model_at):
        whole = Item(replace(item.head, seqno=next(fresh)), item.body)
        newest[item.head.key] = Choice(whole, newest[item.head.key].source, is_new=True)
    for key, record in newest.items():
        if record.source.shard != (owner := tenant.shard_of(key)):
            number = next(fresh)
            record = record.with_head(replace(record.head, seqno=number, number=number))
        chosen[owner][key] = record
        for shard, its in chosen.items():
            is_remote = key in its and shard != owner and tenant.keeps_remote_record(shard, key)
            if is_remote and not came_before(remote := its.pop(key), record):
                if not (remote.head.number in used[shard] or remote.head.purged):  # a lost revival took another number
                    lost = (one for one in _named(histories, shard, key, used[shard]) if not came_before(one, record))
                    if (named := max([remote, *lost], key=lambda one: one.head.version)) is not remote:
                        remote = named.with_head(replace(named.head, seqno=next(fresh)))
                its[key] = _following(remote, record.head) if remote.head.number else remote
                if key not in forks and remote.head.number and not remote.head.purged:  # both sides may have cited it
                    others = (one for one in _named(histories, shard, key, used[shard]) if not came_before(one, record))
                    former.setdefault(shard, []).extend(
                        one.head for one in others if one.head.number != remote.head.number
                    )
    for shard, heads in former.items():
        _renumber(chosen[shard], heads)
    return chosen


def _newest(
    tenant: Tenant, versions: dict[bytes, list[Choice]], lives: Lives
) -> tuple[Choices, dict[bytes, list[Source]]]:
    """And for each record of which an earlier version may have been lost, the sources of the newest and of those."""
    newest, forks = Choices(), {}
    for key, each in versions.items():
        latest, *earlier = sorted(each, key=partial(_precedence, owner=tenant.shard_of(key)), reverse=True)
        newest[key], living = latest, (one for one in earlier if not (one.head.purged or latest.head.purged))
        if lost := [one.source for one in living if one.head.version and _may_have_forked(one, latest, lives)]:
            forks[key] = [latest.source, *lost]
    return newest, forks


def _may_have_forked(one: Choice, latest: Choice, lives: Lives) -> bool:
    """An event that changes no value takes no version, so the side that went on after a loss may have the lower one."""
    if one.head.seqno >> TERM_SHIFT > latest.head.seqno >> TERM_SHIFT and lives.may_be_lost(
        latest.head, latest.source, one.source
    ):
        return True
    is_same = (one.head.version, one.head.seqno) == (latest.head.version, latest.head.seqno)
    return not is_same and lives.may_be_lost(one.head, one.source, latest.source)


def _cited(chosen: Choices, keys: Collection[bytes], histories: "_Histories", shard: int, used: set[int]) -> list[Head]:
    """The heads that these keys have had in the shard under other numbers, by which some artifact names them."""
    others = used - {chosen[key].head.number for key in keys if key in chosen}
    return [one.head for key in keys for one in _named(histories, shard, key, others)]


def _named(histories: "_Histories", shard: int, key: bytes, numbers: set[int]) -> list[Choice]:
    """What the shard has held of a living record under one of these numbers, on any side of a loss."""
    held = (history.items.get(key) for (its_shard, _), history in histories.items() if its_shard == shard)
    return [one for one in held if one and one.head.number in numbers and not one.head.purged]


def _renumber(chosen: Choices, former: Sequence[Head]) -> None:
    """Only where each erasure that would have reached the artifacts still does."""
    pairs = ((old, chosen[old.key].head) for old in former if old.key in chosen)
    sound = {old.number: new.number for old, new in pairs if united(new.subjects, old.subjects) == new.subjects}
    for artifact in renumber(_artifacts(chosen), sound) if sound else ():
        chosen[artifact.head.key] = chosen[artifact.head.key]._replace(outline=artifact)


def _artifacts(chosen: Choices) -> list[Item]:
    return [one.outline for one in chosen.values() if one.head.kind is Kind.ARTIFACT]


def _precedence(record: Choice, owner: int) -> tuple[int, bool, bool, int]:
    return record.head.version, record.head.purged, record.source.shard == owner, record.head.seqno


def _following(remote: Choice, record: Head) -> Choice:
    """Another shard keeps the old number, by which its artifacts name the record. An erasure must reach them too."""
    if remote.head.purged:
        return remote
    subjects = record.subjects if record.purged else united(remote.head.subjects, record.subjects)
    return remote.with_head(replace(remote.head, subjects=subjects, purged=record.purged))


class _History:
    """What one shard held between two losses. Its copies say nothing of a write that the shard had lost before."""

    def __init__(self) -> None:
        self.items: Choices = {}
        self.records: Choices = {}  # the last that each key had, though a remote record has replaced it
        self.handed_on: set[bytes] = set()  # the keys of remote records in the newest whole copies
        self._term, self._held = 0, dict[bytes, int]()  # of those copies, and the highest seqno of each key in them

    async def read(self, source: Source) -> list[Head]:
        """Returns all that the source has.

        The newest whole copies come first. An item of an earlier term was never committed if they all lack it.
        """
        heads = []
        self._term = term = max(self._term, source.term)
        async for item in source.scan():
            heads.append(head := item.head)
            if term and source.term == term:
                self._held[head.key] = max(self._held.get(head.key, 0), head.seqno)
                if head.kind is Kind.REMOTE_RECORD:
                    self.handed_on.add(head.key)
            if head.seqno >> TERM_SHIFT >= term or head.seqno <= self._held.get(head.key, 0):
                _offer(self.items, found := Choice(_outline(item), source, _is_cut(item), _edit(item)))
                if head.kind is Kind.RECORD:
                    _offer(self.records, found)
        return heads

    def leave_out(self, has_ended: Callable[[Choice], bool]) -> None:
        for choices in self.items, self.records:
            for key in [key for key, found in choices.items() if has_ended(found)]:
                del choices[key]


_Histories = defaultdict[tuple[int, int | None], _History]  # by shard and `lost_at`


def _is_cut(item: Item) -> bool:
    if item.head.kind is not Kind.RECORD or item.body is None:
        return False
    detail = record_detail(item.body.detail)
    return bool(detail.pending or detail.begun)


def _edit(item: Item) -> RemoteDetail:
    edit = edit_in(item) if item.body and item.head.kind in (Kind.RECORD, Kind.REMOTE_RECORD) else NO_EDIT
    cascade = edit.cascade and Cascade(edit.cascade.version)
    return NO_EDIT if (kept := RemoteDetail(edit.rewritten, edit.unreported, cascade=cascade)) == NO_EDIT else kept


def _offer(best: Choices, found: Choice) -> None:
    if (known := best.get(found.head.key)) is None or known.rank < found.rank:
        best[found.head.key] = found
    if known and found.head.kind is Kind.ARTIFACT:  # each copy's children may cite the version that it has
        chosen = best[found.head.key]
        sources = retaining(chosen.head.sources, (known if chosen is found else found).head.sources)
        best[found.head.key] = chosen.with_head(replace(chosen.head, sources=sources))


def _outline(item: Item) -> Item:
    is_artifact = item.head.kind is Kind.ARTIFACT
    return Item(item.head, replace(item.body, chunks=[]) if item.body and is_artifact else None)
