"""Passes a nightly summary from its home to the tenant's first shard, when a client's write names it.

    the home sends it -> the first shard commits it, with a remote record for each parent -> the home keeps a stub

So an artifact and its parent artifacts always share a shard. Whatever the first shard has under a key outranks the
home's copy, and each step may be repeated. A failure or a restore can leave both, so each new term of the home begins
by asking which of its summaries the first shard has. That shard takes none from an earlier term.

A read that asks the homes first, and the first shard afterwards for the rest, meets each summary once. That costs a
search a second round, so the log says when it is needed: from `BeginPassing` to `EndPassing`.
"""

from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from weakref import WeakKeyDictionary

from msgspec import Struct
from msgspec.structs import replace

from efface.base.duties import keep_up
from efface.base.errors import Refused, Unavailable
from efface.base.items import Head, Item, Kind, artifact_detail, encode_detail
from efface.base.tasks import every, insist, now_s, paced, together
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.engine.lineage.sources import parent_numbers
from efface.engine.slice import Slice
from efface.gate.witness import Announcer
from efface.shard import calls
from efface.shard.jobs import changes, states
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary
from efface.shard.spread.citers import ask_each
from efface.shard.spread.homes import home_of
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.store import Store
from efface.shard.writes.artifacts import derive
from efface.shard.writes.updates import body_of, cascade_in

SUMMARIES_A_STEP = 8
SUMMARIES_A_CALL = 256
KEYS_A_CALL = 4096
RETRY_S = 1.0
LINGER_S = 2.0  # each beginning makes the searches under way start again, so a run of handovers shares one


class HandOver(calls.ToPrimary[None]):
    """To a home. Afterwards it has none of these artifacts."""

    artifacts: list[bytes]


class TakeSummaries(calls.ToPrimary[None]):
    """To the tenant's first shard."""

    home: int
    home_term: int
    summaries: list[tuple[Item, list[bytes]]]  # each with the keys of its parents, dead ones too


async def gather_on_first_shard(follower: StateFollower, tenant: bytes, artifact_ids: Iterable[str]) -> None:
    """Before a client's write replaces, deletes or cites any of them."""
    known, by_home = follower.state.tenants[tenant], dict[int, list[bytes]]()
    async for some in paced(artifact_ids if len(known.shards) > 1 else (), KEYS_A_CALL):
        for name in some:
            if (home := home_of(known, name)) != known.shards[0]:
                by_home.setdefault(home, []).append(follower.env.digests.of(tenant, "artifact", name))

    async def ask(home: int, artifacts: list[bytes]) -> None:
        async for keys in paced(dict.fromkeys(artifacts), SUMMARIES_A_CALL):
            await ask_primary(follower, home, HandOver, tenant, keys)

    await ask_each(by_home, ask)


class _Passage(Struct):
    """One tenant's handovers from one primary, for as long as the log may say that there are some."""

    is_logged: bool = False
    senders: int = 0
    ends_s: float = 0.0
    unfinished: dict[bytes, None] = {}


class Handovers:
    def __init__(self, store: Store) -> None:
        self._passages = WeakKeyDictionary[Primary, dict[bytes, _Passage]]()  # then by tenant
        self._announcer = Announcer(store.env, store.state)
        store.duties.append(lambda primary: keep_up(store.env, handing_over=partial(self._finish_leftovers, primary)))
        store.as_primary(HandOver, lambda primary, call: self._hand_over(primary, call.tenant, call.artifacts))
        store.as_primary(TakeSummaries, _take)

    def _passage(self, primary: Primary, tenant: bytes) -> _Passage:
        return self._passages.setdefault(primary, {}).setdefault(tenant, _Passage())

    async def _hand_over(self, primary: Primary, tenant: bytes, artifacts: list[bytes]) -> None:
        """It goes on by itself after a failure, since the client may never ask again."""
        await primary.writable()
        if any(map(partial(_is_here, primary.slice(tenant)), artifacts)):
            passage = self._passage(primary, tenant)
            passage.senders += 1
            try:
                if not passage.is_logged:
                    await self._log(primary, c.BeginPassing(tenant, primary.replica.number))
                    passage.is_logged = True
                await _send(primary, tenant, artifacts)
            except BaseException:
                passage.unfinished.update(dict.fromkeys(artifacts))
                raise
            finally:
                passage.senders, passage.ends_s = passage.senders - 1, now_s() + LINGER_S
        await primary.committed()

    async def _log(self, primary: Primary, command: c.Command) -> None:
        await self._announcer.announce(await primary.propose(command))

    async def _finish_leftovers(self, primary: Primary) -> None:
        passages, tenants, shard = self._passages.setdefault(primary, {}), primary.state.tenants, primary.replica.number

        async def step() -> None:
            for tenant in list(passages):
                with suppress(Refused, Unavailable):
                    await self._finish(primary, tenant, may_end=tenant not in unchecked)

        async def check(slice_: Slice) -> None:
            await insist(partial(_give_up_duplicates, primary, slice_), RETRY_S)
            unchecked.remove(slice_.tenant)

        await insist(primary.writable)
        for key, known in tenants.items():
            if known.passing and shard in dict(known.passing):
                self._passage(primary, key)
        homes = [
            each
            for each in primary.replica.slices()
            if each.catalog.recipes and tenants[each.tenant].shards[0] != shard
        ]
        unchecked = {each.tenant for each in homes}
        await together(every(RETRY_S, step), *map(check, homes))

    async def _finish(self, primary: Primary, tenant: bytes, may_end: bool) -> None:
        passages = self._passages[primary]
        passage = passages[tenant]
        if primary.state.tenants[tenant].gone:
            del passages[tenant]
        elif artifacts := list(passage.unfinished):
            await self._hand_over(primary, tenant, artifacts)
            for key in artifacts:
                del passage.unfinished[key]
        elif may_end and not passage.senders and (ends_s := passage.ends_s) <= now_s():
            passage.is_logged, end = False, c.EndPassing(tenant, primary.replica.number, primary.state.position)
            await primary.committed()
            await self._log(primary, end)
            if not passage.senders and passage.ends_s == ends_s:
                del passages[tenant]


async def _send(primary: Primary, tenant: bytes, artifacts: list[bytes]) -> None:
    first = primary.state.tenants[tenant].shards[0]
    async for keys in paced(filter(partial(_is_here, primary.slice(tenant)), artifacts), SUMMARIES_A_STEP):
        slice_ = primary.slice(tenant)
        summaries = [(item, _parent_keys(slice_, item)) for item in slice_.copies(keys)]
        await primary.committed()
        await ask_primary(primary.control, first, TakeSummaries, tenant, slice_.shard, primary.term, summaries)
        _give_up(primary, primary.slice(tenant), keys)


def _is_here(slice_: Slice, artifact: bytes) -> bool:
    """The stub of one that an erasure has taken goes along too, so that a post which cites it is told so."""
    return (head := slice_.catalog.heads.get(artifact)) is not None and not head.deleted


def _parent_keys(slice_: Slice, summary: Item) -> list[bytes]:
    heads = slice_.catalog.heads
    return heads.keys_at(heads.rows_numbered(parent_numbers(summary)))


def _give_up(primary: Primary, slice_: Slice, artifacts: list[bytes]) -> None:
    heads = [slice_.catalog.heads[key] for key in artifacts if _is_here(slice_, key)]
    stubs = (Head(head.key, Kind.ARTIFACT, version=head.version, purged=True, deleted=True) for head in heads)
    changes.store(primary, slice_, [Item(stub, None) for stub in stubs])


async def _give_up_duplicates(primary: Primary, slice_: Slice) -> None:
    first = primary.state.tenants[slice_.tenant].shards[0]
    async for keys in paced([] if slice_.closed else list(slice_.catalog.recipes), KEYS_A_CALL):
        taken = await ask_primary(primary.control, first, calls.FindSources, slice_.tenant, keys)
        async for some in paced(taken, 8 * SUMMARIES_A_STEP):
            _give_up(primary, primary.slice(slice_.tenant), some)


async def _take(primary: Primary, call: TakeSummaries) -> None:
    await primary.writable()
    primary.require_room()
    door, redacted_at = primary.replica.context.door, primary.state.tenants[call.tenant].redacted_at
    parents = door.current_keys(call.tenant, [key for _, keys in call.summaries for key in keys])
    async with primary.publishing.turn(call.tenant, call.summaries[0][0].head.key):  # so that a cascade waits for it
        remote = await RemoteParents(primary, call.tenant).describe(parents)
        is_late = primary.state.shards[call.home].term != call.home_term
        if remote.unreachable or is_late or primary.state.tenants[call.tenant].redacted_at != redacted_at:
            raise Unavailable(f"the summaries of shard {call.home} cannot be handed over now")
        slice_ = primary.slice(call.tenant)
        for summary, keys in call.summaries:
            if summary.head.key not in slice_.catalog.heads:
                _store(primary, slice_, summary, keys, remote)
    await primary.committed()


def _store(primary: Primary, slice_: Slice, summary: Item, parents: list[bytes], remote: RemoteParents) -> None:
    """With this shard's numbers in its lineage. It keeps its content only if every parent has a number here."""
    current = slice_.context.door.current_keys(slice_.tenant, parents)
    head, body, refusals = summary.head, summary.body, remote.refusals(slice_, current)
    is_erased = head.purged or current != parents or "erased" in refusals.values()
    if not body or not (usable := [key for key in dict.fromkeys(current) if key not in refusals]):
        changes.store(
            primary, slice_, [Item(replace(head, sources=b"", job="", purged=True, deleted=not is_erased), None)]
        )
        return
    detail = artifact_detail(body.detail)
    job = derive(primary, slice_, calls.ArtifactDraft(head.key, body.id, body.label, detail.recipe, usable, [], None))
    now = artifact_detail(body_of(job).detail)
    # A parent may have been deleted with `cascade` and revived while the summary was on its way.
    has_missed_sweep = now.read != detail.read and any(cascade_in(slice_.stored(key)) for key in usable)
    if is_erased or usable != parents or has_missed_sweep:
        changes.store(primary, slice_, [Item(replace(job.head, version=head.version, purged=is_erased), job.body)])
        return
    body = replace(body, detail=encode_detail(replace(detail, order=now.order)))
    [stored] = changes.store(primary, slice_, [Item(replace(head, sources=job.head.sources), body)])
    # A parent's edit may have been reported here before the summary came.
    if now.read != detail.read and (outdated := states.to_refresh(slice_, stored)):
        changes.store(primary, slice_, [outdated])
