"""Removes artifacts that a client has deleted, and those with a recipe that have lost their last parent.

What was built on one keeps its lineage, which the stub retains. If it has a recipe, it is rebuilt from
its other parents.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from efface.base.items import Head, Item, Kind, artifact_detail, outline_of
from efface.base.job_states import Job, State, with_job
from efface.base.tasks import paced
from efface.engine.door import last_stub
from efface.engine.slice import Slice
from efface.shard.jobs import changes, states
from efface.shard.jobs.fates import Fate, Fates
from efface.shard.recovery.items import recovery_records_of
from efface.shard.replication.primary import Primary
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.citing import next_sources
from efface.shard.writes.updates import body_of, with_detail

ARTIFACTS_A_STEP = 8


def delete(primary: Primary, slice_: Slice, artifact: bytes) -> Item:
    """Returns its stub, which keeps its version and fences late posts."""
    stub = changes.store(primary, slice_, deletion_of(primary, slice_, artifact))[-1]
    primary.recovery_records.note(slice_.tenant, recovery_records_of(stub, slice_.catalog))
    return stub


def deletion_of(primary: Primary, slice_: Slice, artifact: bytes) -> list[Item]:
    version = known.version if (known := slice_.catalog.heads.get(artifact)) else 0
    sources = next_sources(primary, slice_, artifact)
    stub = Item(Head(artifact, Kind.ARTIFACT, version=version, sources=sources, purged=True, deleted=True), None)
    return [*states.children_to_refresh(slice_, artifact, is_posted=False), stub]


def vacated(slice_: Slice, artifact: Item) -> list[Item]:
    """As `deletion_of`, but its children keep it as a parent."""
    outline = Item(replace(artifact.head, chunks=0), outline_of(body_of(artifact)))
    job = Job(State.BUILD_ASIDE if artifact_detail(body_of(artifact).detail).recipe else State.NONE)
    placeholder = with_job(with_detail(outline, is_placeholder=True), job)
    return [*states.children_to_refresh(slice_, artifact.head.key, is_posted=False), placeholder]


def remove_if_lost(primary: Primary, slice_: Slice, fates: Fates) -> bool:
    if (fate := fates.of_artifact()) is Fate.DELETED:
        delete(primary, slice_, fates.item.head.key)
    elif fate is Fate.AWAITED and (items := vacated(slice_, fates.item))[-1] != fates.item:
        changes.store(primary, slice_, items)
    elif fate is Fate.ERASED:
        changes.store(primary, slice_, [last_stub(slice_, fates.item)])
    return fate is not Fate.LIVING


async def delete_parentless(primary: Primary, tenant: bytes, artifacts: Iterable[bytes]) -> bool:
    """They need no worker to go. Returns False if one has stayed because a parent's shard could not be reached."""
    async for keys in paced(primary.slice(tenant).catalog.parents_first(artifacts), ARTIFACTS_A_STEP):
        for key in keys:
            if key not in (slice_ := primary.slice(tenant)).catalog.recipes:
                continue
            if (fates := Fates(slice_, key)).of_artifact() is not Fate.LIVING:
                # A remote record may still show a deletion that its shard has undone.
                if (await RemoteParents(primary, tenant).describe(fates.records[Fate.DELETED].values())).unreachable:
                    return False
                if key in (slice_ := primary.slice(tenant)).catalog.recipes:
                    remove_if_lost(primary, slice_, Fates(slice_, key))
    return True
