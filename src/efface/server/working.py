"""The lease API of outside workers."""

import asyncio
import io
from collections.abc import Callable, Sequence
from typing import TypeVar, cast

import msgspec

from efface.api import schemas as s
from efface.base.errors import Internal, Refused, Unavailable
from efface.base.items import Chunk
from efface.base.net.rpc import Call
from efface.base.rota import Rota
from efface.base.tasks import attempt_for_client, now_s, paced_by
from efface.cluster.control.follower import StateFollower
from efface.server.front import Front, group
from efface.server.reading import numbers
from efface.server.vectors import dimensions, unit
from efface.shard.jobs import calls
from efface.shard.routing import ask_primary

T = TypeVar("T")

LEASE_CALL_S = 10.0
SLOW_S = 0.1
STEP_BYTES = 256 << 10  # of inputs that are written as JSON
INPUT_BYTES = 128  # what one costs apart from its text and vector
_GAP = b"\0"  # no JSON holds it
_GAP_INPUT = cast(s.JobInput, msgspec.Raw(_GAP))

VectorForm = Callable[[bytes | None], s.Vector | None]


class Working(Front):
    def __init__(self, follower: StateFollower) -> None:
        super().__init__(follower)
        self._rota = Rota()

    async def lease_jobs(self, grant: s.Grant, request: s.Lease) -> bytes:
        """Asks the primaries' processes in turn, starting at another each time, until it has enough."""
        state, env = self.state, self.env
        key = self.tenant_key(grant.tenant) if grant.tenant else None
        shards = range(len(state.shards)) if key is None else (known.shards if (known := self.living(key)) else ())
        stores = list(dict.fromkeys(env.store_of(state.shards[shard].primary, shard) for shard in shards))
        now = now_s()
        leased: list[calls.Leased] = []
        bug: Internal | None = None
        for store in self._rota.order((grant.id, *request.recipes), stores):
            if len(leased) >= request.max or (leased and (leased[0].alone or now_s() > now + SLOW_S)):
                break
            if not self.readers.is_shunned(store.node, now_s()):
                count = request.max - len(leased)
                call = calls.LeaseJobs(
                    state.position,
                    key,
                    request.recipes,
                    count,
                    request.lease_s,
                    grant.id,
                    request.worker or "",
                    not leased,
                    request.model or "",
                    request.confirms,
                )
                try:
                    leased += await env.net.call(store, call, LEASE_CALL_S)
                except Internal as failure:
                    bug = failure
                except Unavailable:
                    self.readers.shun(store.node)
        if bug and not leased:  # jobs that are leased must reach their worker, or they would count as failed
            raise bug
        reply = await (self._as_packed_json(leased) if request.packed else self._as_json(leased))
        env.metrics["efface_job_input_bytes_total"] += len(reply) if leased else 0
        return reply

    async def _as_json(self, leased: list[calls.Leased]) -> bytes:
        jobs = s.Jobs([self._job(one, [_GAP_INPUT], []) for one in leased])
        return await _fill_gaps(jobs, [one.inputs for one in leased], numbers)

    async def _as_packed_json(self, leased: list[calls.Leased]) -> bytes:
        distinct: dict[calls.Input, int] = {}
        jobs: list[s.Job] = []
        async for some in paced_by(leased, STEP_BYTES, lambda one: INPUT_BYTES * len(one.inputs)):
            for one in some:
                jobs.append(self._job(one, [], [distinct.setdefault(given, len(distinct)) for given in one.inputs]))
        return await _fill_gaps(s.Jobs(jobs, [_GAP_INPUT]), [list(distinct)], lambda vector: vector)

    def _job(self, leased: calls.Leased, inputs: list[s.JobInput], places: list[int]) -> s.Job:
        tenant = self.sealer.open_name(leased.sealed_name)
        return s.Job(leased.ticket.seal(self.sealer), leased.recipe, tenant, inputs, leased.truncated, places)

    async def extend_leases(self, grant: s.Grant, request: s.ExtendLeases) -> s.LeaseOutcomes:
        return await self._extend(grant, request.tokens, request.lease_s)

    async def fail_jobs(self, grant: s.Grant, request: s.FailJobs) -> s.LeaseOutcomes:
        return await self._extend(grant, request.tokens, None)

    async def _extend(self, grant: s.Grant, tokens: list[str], lease_s: float | None) -> s.LeaseOutcomes:
        tickets = [self._ticket(grant, at, token) for at, token in enumerate(tokens)]
        statuses = await self._ask_holders(calls.ExtendLeases, tickets, tickets, lease_s)
        return s.LeaseOutcomes([s.LeaseOutcome(status or "unavailable") for status in statuses])

    async def complete_jobs(self, grant: s.Grant, request: s.CompleteJobs) -> s.JobOutcomes:
        tickets = [self._ticket(grant, at, result.token) for at, result in enumerate(request.results)]
        for at, (ticket, result) in enumerate(zip(tickets, request.results, strict=True)):
            _check_outputs(at, ticket, result)
        await self.follower.reach(max((ticket.next_version for ticket in tickets), default=0))
        dims: dict[bytes, int] = {}
        results = [(t, self._outputs(t, result, dims)) for t, result in zip(tickets, request.results, strict=True)]
        if request.check:
            return s.JobOutcomes([])
        # Only an open size is fixed here. If a change of model alters a known one meanwhile, the lease has ended.
        for key, dim in [(key, 0 if self.state.tenants[key].dim else dim) for key, dim in dims.items()]:
            await self.ensure_tenant(key, self.state.tenants[key].sealed_name, dim)
        statuses = await self._ask_holders(calls.CompleteJobs, tickets, results)
        return s.JobOutcomes([s.JobOutcome(status or "unavailable") for status in statuses])

    async def _ask_holders(
        self, kind: Callable[..., Call[list[T]]], tickets: list[calls.Ticket], items: Sequence[object], *fields: object
    ) -> list[T | None]:
        """Gives each item to the primary of its ticket's shard. None where that has not answered."""
        answers: list[T | None] = [None] * len(tickets)

        async def ask(shard: int, key: bytes, places: list[int]) -> None:
            some = await ask_primary(self.follower, shard, kind, key, [items[at] for at in places], *fields)
            for at, answer in zip(places, some, strict=True):
                answers[at] = answer

        by_slice = group([(ticket.shard, ticket.tenant, ticket.next_version) for ticket in tickets])
        await asyncio.gather(*(attempt_for_client(ask(shard, key, at)) for (shard, key, _), at in by_slice.items()))
        return answers

    def _ticket(self, grant: s.Grant, at: int, token: str) -> calls.Ticket:
        try:
            ticket = calls.Ticket.open(self.sealer, token)
        except ValueError:
            raise Refused(400, "bad_job_token", f"the token of job {at} was not issued by this cluster") from None
        if grant.tenant and self.tenant_key(grant.tenant) != ticket.tenant:
            raise Refused(403, "forbidden", f"job {at} is another tenant's")
        return ticket

    def _outputs(self, ticket: calls.Ticket, result: s.JobResult, dims: dict[bytes, int]) -> list[Chunk]:
        tenant = self.state.tenants[ticket.tenant]
        if ticket.model_at < tenant.model_at or 0 < ticket.next_version < tenant.next_model_at:
            return []  # its lease has ended, whatever its size

        def checked(vector: s.Vector) -> bytes:
            if ticket.next_version and tenant.next_model:
                return unit(vector, tenant.next_model.dim)
            return unit(vector, dims.setdefault(ticket.tenant, tenant.dim or dimensions(vector)))

        return [Chunk(out.text or "", None if out.vector is None else checked(out.vector)) for out in result.outputs]


def _check_outputs(at: int, ticket: calls.Ticket, result: s.JobResult) -> None:
    if len(result.outputs) != ticket.outputs:
        raise Refused(400, "bad_outputs", f"result {at} has {len(result.outputs)} outputs, and needs {ticket.outputs}")
    if ticket.embeds and any(output.vector is None for output in result.outputs):
        raise Refused(400, "bad_outputs", f"each output of result {at} needs a `vector`, since its recipe is embed")


async def _fill_gaps(jobs: s.Jobs, lists: list[list[calls.Input]], form: VectorForm) -> bytes:
    """A few inputs at a time: as a list, a vector takes eight times its bytes, and a job may have thousands."""
    first, *after_each = msgspec.json.encode(jobs).split(_GAP)
    reply = io.BytesIO()
    reply.write(first)
    for inputs, after in zip(lists, after_each, strict=True):
        comma = b""
        async for some in paced_by(inputs, STEP_BYTES, _bytes_of):
            reply.write(comma + msgspec.json.encode([_job_input(given, form) for given in some])[1:-1])
            comma = b","
        reply.write(after)
    return reply.getvalue()


def _bytes_of(given: calls.Input) -> int:
    return INPUT_BYTES + len(given.text) + len(given.vector or b"")


def _job_input(given: calls.Input, form: VectorForm) -> s.JobInput:
    made = s.JobInput(given.text, form(given.vector), given.label)
    if given.label == "chunk":
        made.record, made.version, made.chunk = given.id, given.version, given.chunk
        made.kind = "record" if given.chunk is None else "chunk"
    elif given.id:
        made.artifact, made.version = given.id, given.version
    return made
