"""Which artifacts an erasure would take for good. The certificate's rule decides, on the slice as it would be."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from itertools import filterfalse
from typing import NamedTuple

import numpy as np

from efface.base import digests
from efface.base.items import Body, Head
from efface.base.tasks import paced, paced_by
from efface.cluster.control.redactions import Redaction
from efface.engine.catalog import Catalog, DeadNumbers
from efface.engine.door import awaited_post, can_rebuild
from efface.engine.lineage.edges import Edges, with_descendants
from efface.engine.lineage.encoding import Numbers, decode
from efface.engine.lineage.sources import Ref, key_of, parent_numbers, unpack
from efface.engine.namesakes import Namesakes
from efface.engine.rebuilds import FindUndeleted, Survivors, will_rebuild
from efface.engine.slice import STEP_BYTES, STEP_ITEMS
from efface.engine.traces import Traces
from efface.engine.view import View

TARGETS_A_STEP = 8
KEYS_A_STEP = 1024
_NO_NUMBERS: Numbers = np.empty(0, np.uint64)


class Lost(NamedTuple):
    """The artifacts that would go for good. Those that are `shared` were also made from records that stay."""

    artifacts: set[bytes]
    shared: set[bytes]


class _DeadAfterwards(DeadNumbers):
    def __init__(self, catalog: Catalog, taken: Numbers) -> None:
        super().__init__(catalog.heads)
        self._taken = np.sort(taken)

    def issuperset(self, numbers: Numbers | Sequence[int]) -> bool:
        return not len(self.others(np.asarray(numbers, np.uint64)))

    def others(self, numbers: Numbers) -> Numbers:
        return super().others(numbers[self._taken.take(self._taken.searchsorted(numbers), mode="clip") != numbers])


Owners = dict[bytes, list[bytes]]  # the targets who have each alias


class _Afterwards:
    """The door's `Surroundings` once the targets are erased."""

    def __init__(self, view: View, targets: set[bytes], taken: Numbers, owners: Owners) -> None:
        self._owners = owners
        self.tenant, self.shard, self._view, self._targets = view.tenant, view.shard, view, targets
        self.namesakes = Namesakes(view.catalog, Traces(view.context.env.digests, view.tenant))
        self.dead_numbers = _DeadAfterwards(view.catalog, taken) if len(taken) else view.catalog.dead_numbers
        self.lineage = view.catalog.lineage
        self.gone = set[bytes]()

    def has_future(self, artifact: bytes) -> bool:
        return artifact not in self.gone and self._view.catalog.has_future(artifact)

    def may_be_reposted(self, artifact: bytes) -> bool:
        return False

    def redacted(self, numbers: Numbers) -> dict[int, Redaction]:
        """Without the records that the targets take."""
        catalog = self._view.catalog
        found = self._view.context.door.redacted(self.tenant, catalog.heads, numbers)
        heads = {number: catalog.heads.get(last.key) for number, last in found.items()}
        return {n: found[n] for n, head in heads.items() if not (head and self.dead_numbers.issuperset([head.number]))}

    def names_erased_person(self, head: Head, body: Body) -> bool:
        return self.namesakes.include_any(head, body, self._erased_among, self._former_owners)

    def _former_owners(self, aliases: list[bytes]) -> list[tuple[bytes, bytes]]:
        coming = [(alias, owner) for alias in aliases for owner in self._owners.get(alias, ())]
        return coming + self._view.context.door.former_owners(self.tenant, aliases)

    def _erased_among(self, people: list[bytes]) -> set[bytes]:
        return self._targets.intersection(people) | self._view.context.door.unmentionable(self.tenant, people)


async def lost_with(view: View, targets: Mapping[bytes, bytes], find_undeleted: FindUndeleted) -> Lost:
    """If all the targets are erased together. Each comes with its aliases, as subjects."""
    catalog, lost, owners = view.catalog, set[bytes](), Owners()
    taken, reached = [_NO_NUMBERS], set[bytes]()
    async for some in paced(targets if catalog.artifact_keys else (), TARGETS_A_STEP):
        for target in some:
            for alias in digests.unpack(targets[target]):
                owners.setdefault(alias, []).append(target)
        reached.update(view.named_after(b"".join(some)))
        async for keys in paced(catalog.heads.covered(b"".join(some), False), KEYS_A_STEP):
            numbers = catalog.living(keys)[1]
            taken.append(numbers[numbers != 0])
            reached |= catalog.lineage.reached(taken[-1])
    if not reached:
        return Lost(set(), set())
    reached |= _awaiting_rebuilds_below(catalog, reached)
    now = _Afterwards(view, set(), _NO_NUMBERS, {})
    afterwards = _Afterwards(view, set(targets), np.concatenate(taken), owners)
    survivors = Survivors(catalog, afterwards, find_undeleted)
    in_order = filter(catalog.artifact_keys.__contains__, await _parents_first(catalog, reached))
    async for keys in paced_by(in_order, STEP_BYTES, lambda key: STEP_BYTES // STEP_ITEMS + view.stored_bytes(key)):
        artifacts = list(filter(None, map(view.outline, keys)))
        kept = await survivors.in_each(list(map(parent_numbers, artifacts)))
        for artifact, keeps_record in zip(artifacts, kept, strict=True):
            if not will_rebuild(afterwards, artifact, afterwards.has_future, keeps_record):
                if not awaited_post(afterwards, artifact):
                    afterwards.gone.add(artifact.head.key)
                if not catalog.is_dead(artifact.head) or can_rebuild(now, artifact, now.has_future):
                    lost.add(artifact.head.key)
                elif not awaited_post(now, artifact):  # an earlier erasure has taken it, and it only awaits its purge
                    now.gone.add(artifact.head.key)
    return Lost(lost, await with_ancestor(view, lost, survivors.in_each))


def _awaiting_rebuilds_below(catalog: Catalog, artifacts: set[bytes]) -> set[bytes]:
    """Their lineage may cite only versions of these artifacts that are gone, though they wait to be made from these."""
    found, level = set[bytes](), artifacts if catalog.waiting.by_key else set()
    while level:
        children = set[bytes]().union(*filter(None, map(catalog.children.get, level))) - artifacts - found
        found |= (level := set(filterfalse(catalog.alive, children)))
    return found


async def with_ancestor(
    view: View, artifacts: set[bytes], in_each: Callable[[Sequence[Numbers]], Awaitable[list[bool]]]
) -> set[bytes]:
    """Goes up from each until a lineage lists a record of the kind that `in_each` finds, and reads no lineage twice."""
    graph, walked, having = view.catalog.lineage, Edges[Ref](), set[Ref]()

    def records_of(ref: Ref) -> Numbers:
        holder = view.outline(key_of(ref)) if graph.current(key_of(ref)) == ref else None
        return decode(unpack(holder.head.sources)[0].records if holder else graph.retained_records(ref))

    own = {ref: key for key in sorted(artifacts) if (ref := graph.current(key))}
    queue, seen = list(own), set(own)
    while refs := queue[-STEP_ITEMS:]:
        del queue[-STEP_ITEMS:]
        for ref, has_one in zip(refs, await in_each(list(map(records_of, refs))), strict=True):
            if has_one:
                having.add(ref)
            else:
                walked.link(ref, cited := graph.cited_by(ref))
                queue += filterfalse(seen.__contains__, cited)
                seen.update(cited)
        await asyncio.sleep(0)
    return {own[ref] for ref in with_descendants(walked, having) if ref in own}


async def _parents_first(catalog: Catalog, artifacts: set[bytes]) -> Iterator[bytes]:
    """As the catalog's own, but in short steps: a list of people may reach every artifact of a tenant."""
    awaited: dict[bytes, int] = {}  # how many of its parents have yet to come
    children: dict[bytes, list[bytes]] = {}
    ready: list[bytes] = []
    async for keys in paced_by(artifacts, KEYS_A_STEP, lambda key: 1 + len(catalog.parents.get(key, ()))):
        for key in filter(catalog.has_future, sorted(keys)):
            parents = [each for each in catalog.parents.get(key, ()) if each in artifacts and catalog.has_future(each)]
            for parent in parents:
                children.setdefault(parent, []).append(key)
            awaited[key] = len(parents)
            if not parents:
                ready.append(key)

    def in_order() -> Iterator[bytes]:
        while ready:
            yield (key := ready.pop())
            for child in children.get(key, ()):
                awaited[child] -= 1
                if not awaited[child]:
                    ready.append(child)

    return in_order()
