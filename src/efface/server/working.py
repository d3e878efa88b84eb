"""The lease API of outside workers."""

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.items import Chunk
from efface.base.tasks import attempt, attempt_all, now_s
from efface.cluster.control.follower import StateFollower
from efface.server.front import Front, group
from efface.server.reading import numbers
from efface.server.vectors import dimensions, unit
from efface.shard.jobs import calls
from efface.shard.routing import ask_primary

LEASE_CALL_S = 10.0
SLOW_S = 0.1


class Working(Front):
    def __init__(self, mirror: StateFollower) -> None:
        super().__init__(mirror)
        self._lease_turn = 0

    async def lease_jobs(self, grant: s.Grant, request: s.Lease) -> s.Jobs:
        """Asks the primaries' processes in turn, starting at another each time, until it has enough."""
        state, env = self.state, self.env
        key = self.tenant_key(grant.tenant) if grant.tenant else None
        shards = range(len(state.shards)) if key is None else (known.shards if (known := self.living(key)) else ())
        stores = list(dict.fromkeys(env.store_of(state.shards[shard].primary, shard) for shard in shards))
        self._lease_turn += 1
        turn, now = self._lease_turn % max(len(stores), 1), now_s()
        leased: list[calls.Leased] = []
        for store in stores[turn:] + stores[:turn]:
            if len(leased) >= request.max or (leased and now_s() > now + SLOW_S):
                break
            if not self.readers.is_shunned(store.node, now_s()):
                call = calls.LeaseJobs(state.position, key, request.recipes, request.max - len(leased), request.lease_s)
                if (more := await attempt(env.net.call(store, call, LEASE_CALL_S))) is None:
                    self.readers.shun(store.node)
                leased += more or ()
        return s.Jobs([self._job(one) for one in leased])

    def _job(self, leased: calls.Leased) -> s.Job:
        tenant = self.sealer.open_name(self.state.tenants[leased.ticket.tenant].sealed_name)
        inputs = [s.JobInput(given.text, numbers(given.vector)) for given in leased.inputs]
        return s.Job(leased.ticket.seal(self.sealer), leased.recipe, tenant, inputs, leased.truncated)

    async def complete_jobs(self, grant: s.Grant, request: s.CompleteJobs) -> s.JobOutcomes:
        tickets = [self._ticket(grant, at, result) for at, result in enumerate(request.results)]
        dims: dict[bytes, int] = {}
        results = [(t, self._outputs(t, result, dims)) for t, result in zip(tickets, request.results, strict=True)]
        for key, dim in dims.items():
            await self.ensure_tenant(key, self.state.tenants[key].sealed_name, dim)
        outcomes = [s.JobOutcome("unavailable") for _ in tickets]

        async def complete(shard: int, key: bytes, places: list[int]) -> None:
            statuses = await ask_primary(self.mirror, shard, calls.CompleteJobs, key, [results[at] for at in places])
            for at, status in zip(places, statuses, strict=True):
                outcomes[at] = s.JobOutcome(status)

        by_slice = group([(ticket.shard, ticket.tenant) for ticket in tickets])
        await attempt_all(complete(shard, key, places) for (shard, key), places in by_slice.items())
        return s.JobOutcomes(outcomes)

    def _ticket(self, grant: s.Grant, at: int, result: s.JobResult) -> calls.Ticket:
        try:
            ticket = calls.Ticket.open(self.sealer, result.token)
        except ValueError:
            raise Refused(400, "bad_job_token", f"the token of result {at} was not issued by this cluster") from None
        if grant.tenant and self.tenant_key(grant.tenant) != ticket.tenant:
            raise Refused(403, "forbidden", f"result {at} is for another tenant's job")
        if len(result.outputs) != ticket.outputs:
            raise Refused(
                400, "bad_outputs", f"result {at} has {len(result.outputs)} outputs, and needs {ticket.outputs}"
            )
        if ticket.embeds and any(output.vector is None for output in result.outputs):
            raise Refused(400, "bad_outputs", f"each output of result {at} needs a `vector`, since its recipe is embed")
        return ticket

    def _outputs(self, ticket: calls.Ticket, result: s.JobResult, dims: dict[bytes, int]) -> list[Chunk]:
        def checked(vector: s.Vector) -> bytes:
            return unit(
                vector, dims.setdefault(ticket.tenant, self.state.tenants[ticket.tenant].dim or dimensions(vector))
            )

        return [Chunk(out.text or "", None if out.vector is None else checked(out.vector)) for out in result.outputs]
