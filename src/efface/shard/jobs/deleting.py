"""Removes artifacts that a client has deleted, and those with a recipe whose last parent it has deleted.

What was built on one keeps its lineage, which the stub retains. If it has a recipe, it is rebuilt from
its other parents.
"""

from collections.abc import Iterable

from efface.base.items import Head, Item, Kind
from efface.base.tasks import paced
from efface.engine.slice import Slice
from efface.shard.jobs import changes, states
from efface.shard.replication.primary import Primary
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.citing import next_sources
from efface.shard.writes.parents import parents_of
from efface.shard.writes.updates import body_of

ARTIFACTS_A_STEP = 8


def delete(primary: Primary, slice_: Slice, artifact: bytes) -> Item:
    """Returns its stub, which keeps its version and fences late posts."""
    version = known.version if (known := slice_.catalog.heads.get(artifact)) else 0
    sources = next_sources(primary, slice_, artifact)
    stub = Item(Head(artifact, Kind.ARTIFACT, version=version, sources=sources, purged=True, deleted=True), None)
    return changes.store(primary, slice_, [*states.children_to_refresh(slice_, artifact, is_posted=False), stub])[-1]


def has_lost_its_parents(slice_: Slice, artifact: bytes) -> bool:
    """Whether it has a recipe and no parent left, and a deletion has taken one."""
    catalog = slice_.catalog
    if artifact not in catalog.recipes:
        return False
    records, artifacts = parents_of(catalog, item := slice_.stored(artifact), body_of(item))
    if artifacts or len(catalog.deleted_among(records)) < len(records):
        return False
    return bool(records) or any(
        head and head.deleted for head in map(catalog.heads.get, catalog.parents.get(artifact, ()))
    )


async def delete_parentless(primary: Primary, tenant: bytes, artifacts: Iterable[bytes]) -> bool:
    """They need no worker to go. Returns False if one has stayed because a parent's shard could not be reached."""
    async for keys in paced(primary.slice(tenant).catalog.parents_first(artifacts), ARTIFACTS_A_STEP):
        for key in keys:
            if has_lost_its_parents(slice_ := primary.slice(tenant), key):
                # A remote record may still show a deletion that its shard has undone.
                records, _ = parents_of(slice_.catalog, item := slice_.stored(key), body_of(item))
                if (await RemoteParents(primary, tenant).describe(records)).unreachable:
                    return False
                if has_lost_its_parents(slice_ := primary.slice(tenant), key):
                    delete(primary, slice_, key)
    return True
