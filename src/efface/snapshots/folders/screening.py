"""Passes a merged slice through the door, and hands it to `saving.save` as a replica would."""

from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Mapping
from functools import partial

from msgspec.structs import replace

from efface.base.digests import Digests
from efface.base.items import Body, Head, Item, Kind, record_detail
from efface.base.tasks import paced
from efface.cluster.control.redactions import Redaction
from efface.cluster.control.state import ClusterState
from efface.engine.catalog import Catalog
from efface.engine.door import Door, artifact_stub, record_stub
from efface.engine.lineage.encoding import Numbers
from efface.engine.namesakes import Namesakes
from efface.engine.traces import Traces
from efface.shard.reloading import as_owned
from efface.snapshots.folders.merging import Choices
from efface.snapshots.folders.sources import Source

STEP_KEYS = 4096


class MergedSlice:
    """The door decides from the outlines, and so each body is read only when it is saved."""

    def __init__(
        self,
        state: ClusterState,
        door: Door,
        digests: Digests,
        tenant: bytes,
        shard: int,
        chosen: Choices,
        posts: Mapping[bytes, int],
    ) -> None:
        """`posts` has the seqno of each artifact's last post that the bundle knows of."""
        self._posts = posts
        self.tenant, self.shard, self._door, self._chosen = tenant, shard, door, chosen
        self._known, self._position = state.tenants[tenant], state.position
        self._linked = state.links[tenant].pending if tenant in state.links else {}
        self._catalog = Catalog()
        self.namesakes = Namesakes(self._catalog, Traces(digests, tenant))
        self.dead_numbers, self.has_future = self._catalog.dead_numbers, self._catalog.has_future
        self.lineage = self._catalog.lineage

    def may_be_reposted(self, artifact: bytes) -> bool:
        return self._posts.get(artifact, 0) > self._catalog.heads[artifact].seqno

    def names_erased_person(self, head: Head, body: Body) -> bool:
        erased_among = partial(self._door.unmentionable, self.tenant)
        return self.namesakes.include_any(head, body, erased_among, partial(self._door.former_owners, self.tenant))

    def redacted(self, numbers: Numbers) -> dict[int, Redaction]:
        return self._door.redacted(self.tenant, self._catalog.heads, numbers)

    async def screen(self) -> None:
        """Records come first, and parents before their children, since the door judges an artifact by them."""
        artifacts = [key for key, choice in self._chosen.items() if choice.head.kind is Kind.ARTIFACT]
        others = [choice.outline for choice in self._chosen.values() if choice.head.kind is not Kind.ARTIFACT]
        async for outlines in paced(others, STEP_KEYS):
            for item in self._door.screen(self, outlines):
                self._keep(item)
        for key in artifacts:
            self._catalog.enter(self._chosen[key].outline)
        for key in self._catalog.parents_first(artifacts):
            [item] = self._door.screen(self, [self._chosen[key].outline])
            # No erasure could find one that was made from a record which is lost.
            self._keep(artifact_stub(self, item) if self.lineage.is_incomplete(key) else item)
        # A stub names the person who was erased only until the log has its id.
        async for keys in paced(list(self._catalog.naming_stubs), STEP_KEYS):
            for key in sorted(self._door.logged.reached(keys, self._position)):
                self._keep(Item(replace(self._chosen[key].head, subjects=b""), None))

    def _keep(self, outline: Item) -> None:
        self._catalog.enter(outline)
        self._chosen[outline.head.key] = self._chosen[outline.head.key]._replace(outline=outline)

    def counts(self) -> Counter[str]:
        living = [choice.head for choice in self._chosen.values() if not (choice.head.purged or choice.head.deleted)]
        chunks = [head.chunks for head in living if head.kind is Kind.RECORD and self.owns(head.key)]
        artifacts = sum(head.kind is Kind.ARTIFACT for head in living)
        return Counter(records=len(chunks), chunks=sum(chunks), artifacts=artifacts)

    async def states(self) -> dict[bytes, int]:
        return {key: choice.head.seqno << 2 | choice.head.purged for key, choice in self._chosen.items()}

    async def items(self, keys: list[bytes]) -> AsyncIterator[list[Item]]:
        by_source = defaultdict[Source, list[bytes]](list)
        for choice in filter(None, map(self._chosen.get, keys)):
            if choice.is_new and not choice.head.purged:
                yield [choice.outline]
            elif not choice.head.purged:
                by_source[choice.source].append(choice.head.key)
            elif choice.head.kind is Kind.ARTIFACT:
                yield [choice.outline]
            else:
                yield as_owned(self._known, self.shard, [Item(replace(choice.head, job=""), None)])
        for source, some in by_source.items():
            async for item in source.fetch(some):
                head, outline = (choice := self._chosen[item.head.key]).head, choice.outline.body
                saved = Item(head, replace(outline, chunks=item.body.chunks) if outline and item.body else item.body)
                saved = record_stub(saved.head, set()) if self._is_abandoned(saved) else saved
                yield as_owned(self._known, self.shard, [saved])

    def _is_abandoned(self, item: Item) -> bool:
        """Whether it is the staged version of a redaction that the log will never have, so no erasure could find it."""
        is_staged = item.body and item.head.kind is Kind.RECORD and record_detail(item.body.detail).redactor
        return bool(is_staged) and item.head.key not in self._linked and not self._door.is_named(item.head.key)

    def owns(self, record: bytes) -> bool:
        return self._known.shard_of(record) == self.shard
