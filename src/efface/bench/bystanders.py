"""What everyone else does during a run: records keep arriving, and some summaries are read once a second."""

import asyncio
import itertools
from dataclasses import dataclass, field

import numpy as np

from efface.base.errors import Unavailable
from efface.bench.crew import Stop
from efface.bench.history import Write
from efface.bench.people import Roster, owners_of, summary_id
from efface.bench.plan import Clock, Plan
from efface.bench.results import Evidence, Fault
from efface.bench.victims import Victims, Watch
from efface.bench.workload import CHUNKS_PER_RECORD, Stream, tenant_name
from efface.bench.writes import CALLS_PER_ROUND, as_requests, time_until_searchable
from efface.client import AsyncClient

CALLS_PER_SAMPLE = 5
SUMMARIES_READ = 30
READ_EVERY_S = 1.0


@dataclass
class Written:
    writes: list[Write] = field(default_factory=list)
    evidence: Evidence = field(default_factory=Evidence)


async def carry_on(plan: Plan, victims: Victims, clock: Clock, stop: Stop) -> Written:
    async with plan.client() as client:
        bystanders = _Bystanders(plan, victims, clock, stop, client)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(bystanders.keep_writing(tasks))
            if plan.workload.summaries_per_record:
                for reader in filter(plan.owns, range(SUMMARIES_READ)):
                    tasks.create_task(bystanders.keep_reading(reader))
    bystanders.watch.finish()
    return bystanders.result


class _Bystanders:
    def __init__(self, plan: Plan, victims: Victims, clock: Clock, stop: Stop, client: AsyncClient) -> None:
        self._plan, self._victims, self._clock, self._stop, self._client = plan, victims, clock, stop, client
        self.result = Written()
        self.watch = Watch(victims, self.result.evidence)

    async def keep_writing(self, tasks: asyncio.TaskGroup) -> None:
        plan = self._plan
        gap_s = plan.workload.records_per_call * CHUNKS_PER_RECORD / plan.chunk_writes_per_s
        for turn in itertools.count(plan.part, plan.parts):
            due_s = plan.writes_at_s + turn * gap_s
            await asyncio.sleep(self._clock.until(due_s))
            if self._stop.is_set():
                return
            tasks.create_task(self._write(plan.round * CALLS_PER_ROUND + turn, due_s))

    async def _write(self, call: int, due_s: float) -> None:
        workload, evidence = self._plan.workload, self.result.evidence
        new = workload.written(call)
        records, sent_s = as_requests(new, owners_of(workload, new.numbers)), self._clock.now()
        try:
            results = await self._client.put_records(tenant_name(new.tenant), records)
        except Unavailable as error:
            evidence.fail(Fault.UNACKNOWLEDGED, error)
            return
        evidence.time("written" if due_s >= self._plan.burst_at_s else "written calmly", self._clock.now() - due_s)
        self.result.writes.append(Write(call, new.tenant, results[0].version or 0, sent_s, self._clock.now()))
        stored, doomed = np.array([result.status == "stored" for result in results]), self._victims.doomed(new.numbers)
        evidence.fault(Fault.BYSTANDER, int(np.sum(~stored & ~doomed)))
        evidence.count("late writes refused", int(np.sum(~stored & doomed)))
        # Storing a write that was sent after its owner's erasure is as much a leak as returning one.
        self.watch.see(" ".join(r.id for r in results if r.status == "stored").encode(), new.tenant, sent_s)
        are_new = new.numbers >= workload.records  # An update may be replaced before it is found.
        if call % CALLS_PER_SAMPLE == 0 and (safe := np.flatnonzero(stored & ~doomed & are_new)).size:
            await time_until_searchable(self._client, new.tenant, records[safe[0]], evidence)

    async def keep_reading(self, reader: int) -> None:
        """Times how long one summary, which has a parent left, is missing in all."""
        workload, clock = self._plan.workload, self._clock
        rng = workload.random(Stream.SAMPLES, self._plan.round, reader, 0)
        tenant = int(workload.query_tenants(rng, 1)[0])
        if not (summaries := Roster(workload, tenant).summaries):
            return
        index = int(rng.integers(len(summaries)))
        if self._victims.doomed(summaries[index]).all():
            return
        missing_s, due_s = 0.0, self._plan.burst_at_s + rng.random() * READ_EVERY_S
        while not await self._stop.comes_within(clock.until(due_s)):
            sent_s, due_s = clock.now(), due_s + READ_EVERY_S
            try:
                summary = await self._client.get_artifact(tenant_name(tenant), summary_id(index))
            except Unavailable:
                summary = None
            if summary is None:
                missing_s += READ_EVERY_S
            else:
                self.watch.see(summary.text.encode(), tenant, sent_s)
        self.result.evidence.time("summary missing", missing_s)
