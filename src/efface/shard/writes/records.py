"""Writing records, at the primary of their shard."""

from contextlib import nullcontext
from itertools import pairwise

from msgspec.structs import replace

from efface.base.digests import united
from efface.base.errors import Overloaded, Unavailable
from efface.base.items import Head, Item
from efface.cluster.control import commands as c
from efface.cluster.control.links import Links
from efface.engine.shipments import Shipment
from efface.engine.steps import STEP_US, cut, effort_us, size_of
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import settle_links
from efface.shard.writes.fence import Fence
from efface.shard.writes.plan import Learnt, Plan
from efface.shard.writes.subjects import adding, bundle_subjects, outlived, retract_subjects

PENDING_LINKS = 10_000  # of a tenant; every process holds them
_REFUSALS = ("has_erased_subject", "conflict", "too_many_subjects")  # which leave a living record as it was


async def write_records(primary: Primary, call: calls.WriteRecords) -> calls.Written:
    with nullcontext() if call.shipment else primary.env.pace.giving_way():
        return await _write_and_commit(primary, call)


async def _write_and_commit(primary: Primary, call: calls.WriteRecords) -> calls.Written:
    await primary.writable()
    shipment = call.shipment
    async with primary.turns.turn(call.tenant, shipment.nbytes if shipment else sum(map(size_of, call.drafts))):
        await primary.writable()
        primary.require_room()
        fence = Fence(primary, call.tenant, call.seen)
        outcomes: list[calls.Outcome | None]
        if shipment and await _put_whole(primary, call.tenant, shipment):
            outcomes, linked = [("stored", shipment.version)] * len(shipment), dict[int, calls.Outcome | None]()
        else:
            call.drafts = shipment.items() if shipment else call.drafts
            outcomes, linked = await _write(primary, call, fence)
    await fence.committed(outcomes)
    if call.tenant in primary.state.links:
        keys = shipment.keys() if shipment else [draft.head.key for draft in call.drafts]
        await settle_links(primary.mirror, call.tenant, keys)
    if refused := {at: planned for at, planned in linked.items() if planned and planned != outcomes[at]}:
        for at, planned in refused.items():
            outcomes[at] = _purge_if_struck(primary, call.tenant, call.drafts[at].head, planned) or outcomes[at]
        await primary.committed()
    return fence.reply(outcomes)


async def _put_whole(primary: Primary, tenant: bytes, shipment: Shipment) -> bool:
    """Stores it if a plan would only create each record as it is: with no fence, link or logged subject to heed."""
    state, keys = primary.state, shipment.keys()
    await primary.env.strides.take()
    if state.tenants[tenant].gone or await outlived(primary, tenant, keys):
        return False
    async with primary.slice(tenant).writing:
        known, slice_, lost_at = state.tenants[tenant], primary.slice(tenant), state.losses.latest_at
        shipment = replace(shipment, seqno=primary.last_seqno(slice_) + 1, number=primary.last_number(slice_) + 1)
        is_stored = (
            shipment.version == primary.next_version(tenant, 0)
            and (known.shards == (slice_.shard,) or set(map(known.writer_of, keys)) == {slice_.shard})
            and not (lost_at and slice_.context.door.logged.subjects(keys, lost_at))
            and primary.replica.apply_shipment(tenant, shipment)
        )
        if is_stored:
            primary.pass_on(slice_, calls.Change(tenant, [], [], shipment=shipment), shipment.nbytes)
        return is_stored


async def _write(
    primary: Primary, call: calls.WriteRecords, fence: Fence
) -> tuple[list[calls.Outcome | None], dict[int, calls.Outcome | None]]:
    """The outcomes; and by place, the one that was planned for each record when it was linked."""
    state, efforts_us = primary.state, _efforts_us(call.drafts)
    outcomes: list[calls.Outcome | None] = []
    linked: dict[int, calls.Outcome | None] = {}
    while (first := len(outcomes)) < len(call.drafts):
        step = slice(first, first + next(cut(efforts_us[first:], STEP_US)).stop)
        await primary.env.strides.take(STEP_US if first else sum(efforts_us[step]))
        if state.tenants[call.tenant].gone:
            return [("erased", None)] * len(call.drafts), {}
        drafts = list(zip(call.drafts[step], call.terms[step], strict=True))
        learnt = Learnt(await outlived(primary, call.tenant, [draft.head.key for draft, _ in drafts]))
        with adding(primary) as logs:
            while True:
                async with primary.slice(call.tenant).writing:
                    plan, began_at = Plan(primary, call.tenant, drafts, fence, learnt), state.position
                    while not plan.unbundled and (links := plan.unlinked(began_at)):
                        planned = enumerate(zip(drafts, plan.outcomes, strict=False), first)
                        linked |= {at: outcome for at, ((draft, _), outcome) in planned if draft.head.key in links}
                        await _link(primary, call.tenant, links)
                        plan = Plan(primary, call.tenant, drafts, fence, learnt)
                    if not plan.unbundled:
                        primary.put(plan.slice, list(plan.changed.values()))
                        fence.passed(plan.changed.values())
                        break
                logs |= {key: united(logs.get(key, b""), every) for key, every in plan.unbundled.items()}
                try:  # outside the lock, so that the tenant's other writes do not wait for the bundle
                    await bundle_subjects(primary, call.tenant, plan.unbundled, plan.unstored)
                    learnt.bundled |= plan.unbundled
                except Unavailable:
                    learnt.withheld.update(plan.unbundled)
        heads = [draft.head for draft, _ in drafts]
        outcomes += await _once_retracted(primary, call.tenant, fence, heads, plan.outcomes)
    return outcomes, linked


def _efforts_us(drafts: list[Item]) -> list[float]:
    """One that the next replaces is planned, and never stored."""
    efforts = list(map(effort_us, drafts))
    for at, (draft, following) in enumerate(pairwise(drafts)):
        if draft.head.key == following.head.key:
            efforts[at] /= 8
    return efforts


async def _once_retracted(
    primary: Primary, tenant: bytes, fence: Fence, drafts: list[Head], outcomes: list[calls.Outcome | None]
) -> list[calls.Outcome | None]:
    """A refusal says that nothing has changed, which holds only once the log has no subject of that write."""
    places = [at for at, outcome in enumerate(outcomes) if outcome and outcome[0] in _REFUSALS]
    refused: dict[bytes, bytes] = {}
    for draft in map(drafts.__getitem__, places):
        refused[draft.key] = refused.get(draft.key, b"") + draft.subjects
    failed = await retract_subjects(primary, tenant, fence, refused) if refused else set()
    for at in places:
        if drafts[at].key in failed:
            outcomes[at] = "unavailable", None
    return outcomes


def _purge_if_struck(primary: Primary, tenant: bytes, draft: Head, planned: calls.Outcome) -> calls.Outcome | None:
    """A write whose link has taken the record came before that erasure, and must not be called refused."""
    slice_, state, key = primary.slice(tenant), primary.state, draft.key
    if not (causes := state.links.get(tenant, Links()).causes(key, draft.subjects)):
        return None
    is_ours = key in slice_.catalog.heads and state.tenants[tenant].writer_of(key) == slice_.shard
    if not is_ours or slice_.context.door.tombstones(tenant, [draft]) != {key, *causes}:  # another may have come first
        return "unavailable", None
    [stub] = slice_.copies([key])
    version = max(stub.head.version, planned[1] or 0)
    primary.put(slice_, [Item(replace(stub.head, seqno=primary.last_seqno(slice_) + 1, version=version), None)])
    return planned


async def _link(primary: Primary, tenant: bytes, links: dict[bytes, bytes]) -> None:
    state = primary.state
    if tenant in state.links and len(state.links[tenant].pending) >= PENDING_LINKS:
        raise Overloaded("too many of this tenant's records are gaining subjects")
    await primary.mirror.propose(c.LinkSubjects(tenant, primary.replica.number, state.position, links))


async def flush(primary: Primary, _: calls.Flush) -> int:
    await primary.writable()
    await primary.committed(everywhere=True)
    return primary.state.position
