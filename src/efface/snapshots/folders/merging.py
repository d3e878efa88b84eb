"""Chooses, for each key of one tenant, the item that the restored cluster gets, and the shard that gets it.

Within a shard the highest seqno wins, as between replicas. Between shards only versions can be compared.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from efface.base.digests import united
from efface.base.items import Head, Item, Kind
from efface.cluster.control.model import Tenant
from efface.engine.catalog import TERM_SHIFT
from efface.snapshots.folders.sources import Source


class Choice(NamedTuple):
    outline: Item  # its head as it will be saved. Only an artifact has a body here, and that has no chunks
    source: Source

    @property
    def head(self) -> Head:
        return self.outline.head

    @property
    def rank(self) -> tuple[int, bool, bool]:
        """An item keeps its seqno when it dies, and again when it loses its last parent."""
        return self.head.seqno, self.head.purged, self.head.purged and self.outline.body is None

    def with_head(self, head: Head) -> "Choice":
        return Choice(Item(head, self.outline.body), self.source)


Choices = dict[bytes, Choice]


async def merge(tenant: Tenant, sources: Sequence[Source], fresh: Iterator[int]) -> dict[int, Choices]:
    """By shard. `fresh` gives the seqnos, and so the numbers, of records that change their shard."""
    shards = {shard: _Shard() for shard in tenant.shards}
    for number, shard in shards.items():
        await shard.read([source for source in sources if source.shard == number])
    newest: Choices = {}
    for number, shard in shards.items():
        for key, found in shard.records.items():
            owner = tenant.shard_of(key)
            if number != owner and key in shard.handed_on and key in shards[owner].records:
                continue  # the owner got its last committed version, and this may be a later one that failed
            if key not in newest or _precedence(newest[key], owner) < _precedence(found, owner):
                newest[key] = found
    chosen = {number: shard.items for number, shard in shards.items()}
    for key, record in newest.items():
        if record.source.shard != (owner := tenant.shard_of(key)):
            number = next(fresh)
            record = record.with_head(replace(record.head, seqno=number, number=number))
        chosen[owner][key] = record
        if owner != tenant.shards[0] and (remote := chosen[tenant.shards[0]].get(key)):
            chosen[tenant.shards[0]][key] = _following(remote, record.head)
    return chosen


def _precedence(record: Choice, owner: int) -> tuple[int, bool, bool]:
    return record.head.version, record.head.purged, record.source.shard == owner


def _following(remote: Choice, record: Head) -> Choice:
    """The first shard keeps the old number, by which its artifacts name the record. An erasure must reach them too."""
    if remote.head.purged:
        return remote
    subjects = record.subjects if record.purged else united(remote.head.subjects, record.subjects)
    return remote.with_head(replace(remote.head, subjects=subjects, purged=record.purged))


class _Shard:
    def __init__(self) -> None:
        self.items: Choices = {}
        self.records: Choices = {}  # the last that each key had, though a remote record has replaced it
        self.handed_on: set[bytes] = set()  # the keys of remote records in the newest whole copies

    async def read(self, sources: Sequence[Source]) -> None:
        """An item of an earlier term was never committed if the newest whole copies all lack it."""
        term, held = max((source.term for source in sources), default=0), defaultdict[bytes, int](int)
        for source in sorted(sources, key=lambda source: -source.term):
            async for item in source.scan():
                head = item.head
                if term and source.term == term:
                    held[head.key] = max(held[head.key], head.seqno)
                    if head.kind is Kind.REMOTE_RECORD:
                        self.handed_on.add(head.key)
                if source.is_committed or head.seqno >> TERM_SHIFT >= term or head.seqno <= held.get(head.key, 0):
                    self._offer(Choice(_outline(item), source))

    def _offer(self, found: Choice) -> None:
        for best in (self.items, self.records) if found.head.kind is Kind.RECORD else (self.items,):
            if (known := best.get(found.head.key)) is None or known.rank < found.rank:
                best[found.head.key] = found


def _outline(item: Item) -> Item:
    is_artifact = item.head.kind is Kind.ARTIFACT
    return Item(item.head, replace(item.body, chunks=[]) if item.body and is_artifact else None)
