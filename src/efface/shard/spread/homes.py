"""Which of a tenant's shards keeps an artifact. journal/lineage-placement.md has the reasons.

One whose parents are all records of one shard lives there, its *home*, and the first shard has a pointer to it. All
others live on the first shard. So away from it there is no remote record and no parent artifact, and each shard can
tell alone what an erasure reaches.

An artifact is *gathered* to the first shard, for good, before it gets a child or a parent elsewhere, and before one of
its records moves. Each step is committed before the next, and may be repeated:

    its home marks it as leaving, and takes no change of it -> the first shard stores it -> its home keeps a pointer
"""

from collections.abc import Iterable, Sequence

from msgspec import Struct
from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import LEAVING, Head, Item, Kind, artifact_detail, encode_detail
from efface.base.tasks import attempt_all, every, now_s, paced
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Move
from efface.cluster.control.state import ClusterState
from efface.engine.door import artifact_stub
from efface.engine.lineage.sources import parent_numbers
from efface.engine.slice import STEP_ITEMS, Slice
from efface.shard.calls import ArtifactDraft, ToPrimary
from efface.shard.jobs.changes import store
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary, by_shard
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.deriving import derive, draft_of
from efface.shard.writes.updates import body_of

LEFT_S = 1.0
RELIST_S = 30.0  # in case as many slices have come as gone
KEYS_A_CALL = 256


class PlaceArtifacts(ToPrimary[list[int]]):
    """To the tenant's first shard, with the home that each would like. The reply says where each is to be written."""

    keys: list[bytes]
    homes: list[int]


class GatherArtifacts(ToPrimary[None]):
    """To the tenant's first shard. Afterwards that home has none of them."""

    home: int
    keys: list[bytes]


class Handover(Struct, array_like=True):
    head: Head  # purged if it is dead
    draft: ArtifactDraft | None  # None if it is gone for good
    read: int = 0


class ReleaseArtifacts(ToPrimary[tuple[list[Handover], int]]):
    """To a home. The reply has those that it holds among the first keys, and how many keys that used."""

    keys: list[bytes]


class RetireArtifacts(ToPrimary[None]):
    """To a home: the first shard answers for these now."""

    keys: list[bytes]


def home_for(state: ClusterState, tenant: bytes, draft: ArtifactDraft) -> int:
    known = state.tenants[tenant]
    if draft.artifacts or not draft.records or tenant in state.spreading:
        return known.shards[0]
    shard = known.shard_of(draft.records[0])
    is_shared = shard == known.shard_of(draft.records[-1]) and len(by_shard(known, draft.records)) == 1
    return shard if is_shared else known.shards[0]


async def place(mirror: StateFollower, tenant: bytes, drafts: Sequence[ArtifactDraft]) -> list[int]:
    """The shard to which each must be sent. Those that depend on each other's order all go to the first."""
    shards = mirror.state.tenants[tenant].shards
    homes = [shards[0]] * len(drafts)
    if len(shards) > 1:
        seen, entangled = set[bytes](), {key for draft in drafts for key, _ in draft.artifacts}
        for draft in drafts:
            (entangled if draft.key in seen else seen).add(draft.key)
        async for some in paced(range(len(drafts)), STEP_ITEMS):
            for at in some:
                if drafts[at].key not in entangled:
                    homes[at] = home_for(mirror.state, tenant, drafts[at])
    if away := [at for at, home in enumerate(homes) if home != shards[0]]:
        keys, wanted = [drafts[at].key for at in away], [homes[at] for at in away]
        for at, home in zip(
            away, await ask_primary(mirror, shards[0], PlaceArtifacts, tenant, keys, wanted), strict=True
        ):
            homes[at] = home
    return homes


def _pointer(key: bytes, shard: int, version: int = 0) -> Item:
    return Item(Head(key, Kind.POINTER, version=version, chunks=shard), None)


# At the first shard


async def place_artifacts(primary: Primary, call: PlaceArtifacts) -> list[int]:
    await primary.writable()
    if primary.state.tenants[call.tenant].gone:
        return [call.shard] * len(call.keys)
    primary.require_room()
    slice_ = primary.slice(call.tenant)
    catalog, wanted = slice_.catalog, list(zip(call.keys, call.homes, strict=True))
    store(primary, slice_, [_pointer(key, home) for key, home in wanted if key not in catalog.heads])
    placed = [home if catalog.kept_by(key) == home else call.shard for key, home in wanted]
    await primary.committed()
    return placed


async def gather_named(primary: Primary, tenant: bytes, drafts: Iterable[ArtifactDraft]) -> None:
    """Those that the drafts replace or cite. One whose home does not answer stays away."""
    catalog, away = primary.slice(tenant).catalog, dict[int, dict[bytes, None]]()
    async for [draft] in paced(drafts, 1):
        for key in draft.key, *(key for key, _ in draft.artifacts):
            if (home := catalog.kept_by(key)) not in (None, primary.replica.number):
                away.setdefault(home, {})[key] = None
    await attempt_all(_gather(primary, tenant, home, list(keys)) for home, keys in away.items())


async def gather_artifacts(primary: Primary, call: GatherArtifacts) -> None:
    await _gather(primary, call.tenant, call.home, call.keys)


async def _gather(primary: Primary, tenant: bytes, home: int, keys: list[bytes]) -> None:
    while keys:
        handovers, used = await ask_primary(primary.mirror, home, ReleaseArtifacts, tenant, keys[:KEYS_A_CALL])
        some, keys = keys[:used], keys[used:]
        await primary.writable()
        records = [record for handover in handovers if handover.draft for record in handover.draft.records]
        remote = await RemoteParents(primary, tenant).describe(records)
        if remote.unreachable:
            raise Unavailable("a shard with an artifact's parent cannot be reached")
        async for [handover] in paced(handovers, 1):
            slice_ = primary.slice(tenant)
            # After a restore both may have it, or another home. They were saved or written later.
            if handover.head.key not in slice_.catalog.heads or slice_.catalog.kept_by(handover.head.key) == home:
                store(primary, slice_, [_unpacked(primary, slice_, handover, remote)])
        slice_ = primary.slice(tenant)
        unwritten = [key for key in some if slice_.catalog.kept_by(key) == home]
        store(primary, slice_, [_pointer(key, slice_.shard) for key in unwritten])
        await primary.committed()
        await ask_primary(primary.mirror, home, RetireArtifacts, tenant, some)


def _unpacked(primary: Primary, slice_: Slice, handover: Handover, remote: RemoteParents) -> Item:
    """The same version, with this shard's numbers in its lineage. It is purged if a parent has died on the way."""
    theirs, draft = handover.head, handover.draft
    if draft is None:
        return Item(replace(theirs, number=0, sources=b""), None)
    refused = remote.refusals(slice_, draft.records)
    derived = derive(primary, slice_, replace(draft, records=[key for key in draft.records if key not in refused]))
    detail = replace(artifact_detail(body_of(derived).detail), read=handover.read)
    head = replace(theirs, number=0, sources=derived.head.sources)
    item = Item(head, replace(body_of(derived), detail=encode_detail(detail)))
    return artifact_stub(slice_, item) if theirs.purged or refused else item


# At a home


def may_keep(primary: Primary, slice_: Slice, draft: ArtifactDraft) -> bool:
    """Whether this shard may store the draft now."""
    catalog, shard = slice_.catalog, slice_.shard
    if shard == primary.state.tenants[slice_.tenant].shards[0]:
        named = draft.key, *(key for key, _ in draft.artifacts)
        return len(primary.state.tenants[slice_.tenant].shards) == 1 or {None, shard} >= set(
            map(catalog.kept_by, named)
        )
    has_left = draft.key in catalog.leaving or catalog.kept_by(draft.key) is not None
    return not has_left and home_for(primary.state, slice_.tenant, draft) == shard


async def release_artifacts(primary: Primary, call: ReleaseArtifacts) -> tuple[list[Handover], int]:
    await primary.writable()
    slice_ = primary.slice(call.tenant)
    items, used = primary.replica.peer_view(call.tenant).export(call.keys[:STEP_ITEMS])
    catalog, held = slice_.catalog, [item for item in items if item.head.kind is Kind.ARTIFACT]
    handovers = [_packed(slice_, item) for item in held]
    marked = [Item(replace(item.head, number=LEAVING), item.body) for item in held if item.head.number != LEAVING]
    first = primary.state.tenants[call.tenant].shards[0]
    # One that never came here is marked too: until the first shard has heard so, the two point at each other.
    marked += [_pointer(key, first, LEAVING) for key in call.keys[:used] if key not in catalog.heads]
    store(primary, slice_, marked)
    await primary.committed()
    return handovers, used


def _packed(slice_: Slice, item: Item) -> Handover:
    if item.body is None:
        return Handover(item.head, None)
    draft = draft_of(slice_.catalog, item, item.body)
    is_whole = not item.head.purged and len(draft.records) == len(parent_numbers(item))
    draft.content = item.body.chunks[0] if is_whole and item.body.chunks else None
    return Handover(replace(item.head, purged=not is_whole), draft, artifact_detail(item.body.detail).read)


async def retire_artifacts(primary: Primary, call: RetireArtifacts) -> None:
    await primary.writable()
    slice_, first = primary.slice(call.tenant), primary.state.tenants[call.tenant].shards[0]
    held = [key for key in call.keys if key in slice_.catalog.artifact_keys or key in slice_.catalog.leaving]
    store(primary, slice_, [_pointer(key, first) for key in held])
    await primary.committed()


async def send_away(primary: Primary, slice_: Slice, keys: Iterable[bytes]) -> None:
    first = primary.state.tenants[slice_.tenant].shards[0]
    async for some in paced(sorted(keys), KEYS_A_CALL):
        await ask_primary(primary.mirror, first, GatherArtifacts, slice_.tenant, slice_.shard, some)


async def before_moving(primary: Primary, slice_: Slice, move: Move) -> None:
    """No artifact is given a home while its tenant is being spread, so none can take the place of these."""
    catalog = slice_.catalog
    if catalog.artifact_keys and slice_.shard != primary.state.tenants[slice_.tenant].shards[0]:
        numbers = [catalog.heads[key].number for key in catalog.records_in(move)]
        await send_away(primary, slice_, catalog.lineage.reached(numbers))


async def tend_homes(primary: Primary) -> None:
    """Finishes what a failure has left half gathered, and agrees with the first shards again after a loss."""
    state, agreed = primary.state, dict[bytes, object]()

    async def send_those_placed_at(shard: int, slice_: Slice, keys: list[bytes]) -> None:
        first = state.tenants[slice_.tenant].shards[0]
        async for some in paced(keys, KEYS_A_CALL):
            homes = [slice_.shard] * len(some)
            placed = await ask_primary(primary.mirror, first, PlaceArtifacts, slice_.tenant, some, homes)
            await send_away(primary, slice_, (key for key, at in zip(some, placed, strict=True) if at == shard))

    async def tend(slice_: Slice) -> None:
        await primary.writable()
        await send_away(primary, slice_, slice_.catalog.leaving)
        if (losses := _losses(state)) and agreed.get(slice_.tenant) != losses:
            first = state.tenants[slice_.tenant].shards[0]
            await send_those_placed_at(first, slice_, list(slice_.catalog.artifact_keys))
            if first not in state.losses.unmerged:  # or a merge may yet bring back what it had gathered
                await send_those_placed_at(slice_.shard, slice_, slice_.catalog.heads.pointers())
            agreed[slice_.tenant] = losses

    listed: object = None
    spread: list[bytes] = []  # the tenants whose first shard is another. Looking at all slices each time is dear

    async def step() -> None:
        nonlocal listed, spread
        losses, tenants = _losses(state), primary.replica.tenants()
        if listed != (listed := (len(tenants), now_s() // RELIST_S)):
            here = (primary.replica.number,)
            spread = [key for key in tenants if key not in state.tenants or state.tenants[key].shards[:1] != here]
        await attempt_all(
            tend(slice_)
            for slice_ in filter(None, map(primary.replica.find, spread))
            if slice_.catalog.leaving or (losses and agreed.get(slice_.tenant) != losses)
            if state.tenants[slice_.tenant].shards[0] != slice_.shard
        )

    await every(LEFT_S, step)


def _losses(state: ClusterState) -> object:
    """Differs whenever a shard may have lost items, or taken in old ones."""
    return state.losses.latest_at and (state.losses.latest_at, sorted(state.losses.unmerged.items()))
