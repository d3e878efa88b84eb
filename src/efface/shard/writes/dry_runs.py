"""What a write of records would get. It is planned as any other, and nothing of it is stored."""

import asyncio

from msgspec.structs import replace

from efface.base.tasks import paced
from efface.cluster.control.local_log import Tombstones
from efface.cluster.control.state import ClusterState
from efface.engine.coverage import covers, digests_of
from efface.engine.slice import STEP_ITEMS
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.writes.budget import WriteBudget
from efface.shard.writes.drafts import Draft, event_of, under
from efface.shard.writes.events import apply
from efface.shard.writes.fence import Fence
from efface.shard.writes.pending import require_finished
from efface.shard.writes.plan import Plan
from efface.shard.writes.updates import body_of
from efface.shard.writes.working_copy import WorkingCopy


class DryRun(calls.WriteRecords):
    """The drafts of one record follow each other."""


async def dry_run(primary: Primary, call: DryRun) -> calls.Written:
    door, tenant = primary.replica.context.door, call.tenant
    await primary.writable()
    items = list(map(under, door.current_keys(tenant, [draft.head.key for draft in call.drafts]), call.drafts))
    budget, supposed, outcomes = WriteBudget(primary, tenant), dict[bytes, WorkingCopy](), list[calls.Outcome | None]()

    def open_fence() -> Fence:
        return Fence(primary, tenant, primary.last_seqno(primary.slice(tenant)), calls.Earlier())

    for step in budget.steps(items, call.frames, [0] * len(items)):
        if budget.is_over and step.start and items[step.start].head.key != items[step.start - 1].head.key:
            break
        drafts = list(map(Draft, call.drafts[step], call.terms[step]))
        while (plan := Plan(primary, tenant, drafts, open_fence(), (), (), {}, supposed)).unfinished:
            await require_finished(primary, tenant, plan.unfinished)
        outcomes += plan.outcomes
        await asyncio.sleep(0)
    await primary.committed()
    logged = door.logged.among([terms.redact.erasure for terms in call.terms if terms.redact], primary.state.position)
    return replace(open_fence().reply(outcomes), redactions=sorted(logged))


async def without_a_shard(
    state: ClusterState, logged: Tombstones, tenant: bytes, drafts: list[Draft]
) -> list[calls.Outcome]:
    """For a tenant that no write has placed yet. It has no records, but the log may have its erasures."""
    copies, outcomes = dict[bytes, WorkingCopy](), list[calls.Outcome]()

    def decide(sent: Draft) -> calls.Outcome:
        head, event = sent.item.head, event_of(sent)
        if head.key in (erased := logged.among(list(digests_of(head)), state.position)):
            return "erased", None
        if head.key not in copies:
            last = logged.redactions.latest([head.key], state.position).get(head.key)
            copies[head.key] = WorkingCopy(None, body_of(sent.item).id, [], last, 0)
        copy = copies[head.key]
        verdict, after = apply(copy.record, event, copy.floor, state.outside.covers(tenant))
        return copy.refusal(sent, event, verdict, after, covers(erased, head)) or copy.suppose(sent, verdict, after)

    async for some in paced(drafts, STEP_ITEMS):
        outcomes += map(decide, some)
    return outcomes
