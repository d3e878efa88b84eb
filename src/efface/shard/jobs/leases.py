"""Leasing jobs and taking their results, at a shard's primary.

Inputs are read from what is alive at that moment. A lease remembers exactly which versions those were, and its result
is stored only if they all still stand; it then passes the door like any other write.
"""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from efface.api.schemas import JobStatus
from efface.base.errors import Unavailable
from efface.base.items import EMBED, Chunk, Item, Kind, artifact_detail
from efface.base.tasks import now_s
from efface.cluster.control import commands as c
from efface.engine.door import artifact_stub
from efface.engine.slice import Slice
from efface.shard.calls import ArtifactDraft
from efface.shard.jobs.blocked import Blocked
from efface.shard.jobs.calls import Input, Ticket
from efface.shard.jobs.inputs import Inputs
from efface.shard.jobs.queue import JobId, JobQueue
from efface.shard.replication.primary import Primary
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.artifacts import derive, parents_of
from efface.shard.writes.updates import body_of

PREPARE_S = 30.0
RETRY_S = 0.5
PARENT_PENDING_S = 10.0  # a fallback: the parent's own change hastens its children
LOOKS_A_CALL = 256
BATCH_INPUTS = 8192  # of the jobs that are leased together, and share one call to each shard
BATCH_VECTOR_BYTES = 16 << 20


@dataclass
class Lease:
    job: JobId
    seqno: int  # of the item that waits, and then of the result
    expires_s: float = 0.0
    draft: ArtifactDraft | None = None  # None for an embedding
    versions: list[int] = field(default_factory=list)  # of the draft's records
    seqnos: dict[bytes, int] = field(default_factory=dict)  # of parent artifacts
    outcome: JobStatus | None = None  # once fenced or finished
    delay_s: float = RETRY_S  # until the job is looked at again, should this lease come to nothing


@dataclass
class Work:
    ticket: Ticket
    recipe: str
    texts: list[str]  # of each parent, or of each chunk to embed
    vectors: list[bytes | None]
    truncated: bool = False


class Jobs:
    def __init__(self, primary: Primary, purging: Callable[[], bool]) -> None:
        self.primary, self.queue = primary, JobQueue(purging)
        self.blocked = Blocked(primary, self.queue)
        self._leases: dict[int, Lease] = {}
        self._holder: dict[JobId, Lease] = {}
        self._count = 0
        primary.on_job = self._changed
        for slice_ in primary.replica.slices.values():
            slice_.on_job = self._changed
            for key in slice_.catalog.waiting:
                self._changed(slice_, key)

    def on_command(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            self.queue.note_erasure(command.tenant)
            if self.primary.state.tenants[command.tenant].gone:
                self.queue.remove_tenant(command.tenant)

    def _changed(self, slice_: Slice, key: bytes) -> None:
        """Follows an item that may have gained or lost a job. Any lease on it is fenced."""
        if not self.primary.current:
            return
        catalog, job = slice_.catalog, (slice_.tenant, key)
        head, lease = catalog.heads[key], self._holder.get(job)
        hidden = key in catalog.hidden
        if lease and not hidden and head.seqno == lease.seqno and key in catalog.waiting:
            return  # only rewritten where it lies
        if lease:
            lease.outcome = lease.outcome or ("erased" if hidden else "expired")
            del self._holder[job]
        if recipe := catalog.waiting.get(key):
            if hidden and not head.job and job not in self.queue.since_s:
                self.primary.env.metrics["efface_summaries_invalidated_total"] += 1
            if hidden or not head.purged or job not in self.queue.since_s:
                self.queue.add(job, recipe, hold=catalog.is_dead(head))
        else:
            self.queue.remove(job)
            for child in catalog.children.get(key, ()):
                if (slice_.tenant, child) not in self._holder:
                    self.queue.hasten((slice_.tenant, child))

    def forget_expired(self) -> None:
        now = now_s()
        for number in [number for number, lease in self._leases.items() if lease.expires_s < now]:
            self.release(number)

    def release(self, number: int) -> None:
        lease = self._leases.pop(number, None)
        if lease and self._holder.get(lease.job) is lease:
            del self._holder[lease.job]

    # Leasing

    async def lease(
        self, recipes: list[str], tenant: bytes | None, lease_s: float, count: int, builtin: bool = False
    ) -> AsyncGenerator[Work, None]:
        """The next jobs that can be done now, all of one tenant. Each one's inputs are alive when it is yielded."""
        looks, is_done = iter(range(LOOKS_A_CALL)), False
        while not is_done:
            taken: list[Lease] = []
            try:
                await self._take(taken, recipes, tenant, count, looks)
                if not taken:
                    return
                inputs = Inputs(self.primary, taken[0].job[0])
                if drafts := [lease.draft for lease in taken if lease.draft]:
                    await (inputs.read_for_builtin if builtin else inputs.read_for_outside)(drafts)
                for lease in taken:
                    if work := self._hand_out(lease, inputs, lease_s):
                        is_done = True
                        yield work
            finally:
                for lease in taken:
                    if not lease.expires_s:
                        self._give_up(lease)

    def _hand_out(self, lease: Lease, inputs: Inputs, lease_s: float) -> Work | None:
        slice_ = self.primary.slice(lease.job[0])
        self.primary.replica.pass_gate(slice_.tenant)
        with self.primary.replica.guard(slice_.tenant):
            work = None if lease.outcome else self._work(slice_, lease, inputs)
        if work:
            lease.expires_s = now_s() + lease_s
            self._leases[work.ticket.lease] = lease
            self.queue.put_off(lease.job, lease_s)
        return work

    async def _take(
        self, taken: list[Lease], recipes: list[str], tenant: bytes | None, count: int, looks: Iterator[int]
    ) -> None:
        inputs = 0
        for _ in looks:
            if (job := self.queue.take(recipes, tenant)) is None:
                return
            slice_ = self.primary.replica.slices.get(job[0])
            if slice_ is None or job[1] not in slice_.catalog.waiting:
                self.queue.remove(job)
                continue
            if earlier := self._holder.get(job):
                earlier.outcome = earlier.outcome or "expired"
            lease = self._holder[job] = Lease(job, slice_.catalog.heads[job[1]].seqno)
            self.queue.put_off(job, PREPARE_S)
            taken.append(lease)
            with self.primary.replica.guard(job[0]):
                is_due = self._plan(slice_, lease)
            if is_due:
                tenant, dim = job[0], self.primary.state.tenants[job[0]].dim
                draft = lease.draft
                inputs += len(draft.records) + len(draft.artifacts) if draft else slice_.catalog.heads[job[1]].chunks
                if len(taken) == count or inputs >= BATCH_INPUTS or 4 * dim * inputs >= BATCH_VECTOR_BYTES:
                    return
            else:
                self._give_up(taken.pop())
            await asyncio.sleep(0)

    def _give_up(self, lease: Lease) -> None:
        if self._holder.get(lease.job) is lease:
            del self._holder[lease.job]
            self.queue.put_off(lease.job, lease.delay_s)

    def _plan(self, slice_: Slice, lease: Lease) -> bool:
        """Notes what a build is made from. False if the job cannot be done yet."""
        key, catalog = lease.job[1], slice_.catalog
        if catalog.heads[key].kind is Kind.RECORD:
            return not self._is_moving(lease.job)
        if any(parent in catalog.waiting for parent in catalog.parents.get(key, ())):
            lease.delay_s = PARENT_PENDING_S
            return False
        item = slice_.segment_store.get(key)
        body = body_of(item)
        records, artifacts = parents_of(slice_, item, body)
        if unembedded := list(filter(catalog.waiting.__contains__, records)):
            lease.delay_s = self.blocked.until_embedded(lease.job, unembedded[-1])
            return False
        parents = [catalog.heads[parent] for parent, _ in artifacts]
        current = [(parent.key, parent.version) for parent in parents]
        recipe = artifact_detail(body.detail).recipe
        lease.draft = ArtifactDraft(key, body.id, body.label, recipe, records, current, None)
        lease.seqnos = {parent.key: parent.seqno for parent in parents}
        return True

    def _is_moving(self, embedding: JobId) -> bool:
        """The job moves with its record, and a result stored here meanwhile would be left behind."""
        return self.primary.state.tenants[embedding[0]].writer_of(embedding[1]) != self.primary.replica.number

    def _ticket(self, lease: Lease, outputs: int) -> Ticket:
        self._count += 1
        primary = self.primary
        return Ticket(primary.replica.number, primary.term, self._count, lease.job[0], lease.draft is None, outputs)

    def _work(self, slice_: Slice, lease: Lease, inputs: Inputs) -> Work | None:
        key, catalog, draft = lease.job[1], slice_.catalog, lease.draft
        if draft is None:
            if self._is_moving(lease.job) or key not in catalog.waiting:
                return None
            texts = [chunk.text for chunk in slice_.segment_store.get_chunks(key) if chunk.vector is None]
            return Work(self._ticket(lease, len(texts)), EMBED, texts, [None] * len(texts))
        if refusals := inputs.abroad.refusals(slice_, draft.records):
            if "unavailable" in refusals.values():
                return None
            draft.records = [record for record in draft.records if record not in refusals]
        if not draft.records and not draft.artifacts:
            stamped = Item(replace(slice_.segment_store.get(key).head, seqno=self.primary.last_seqno(slice_) + 1), None)
            self.primary.put(slice_, [artifact_stub(slice_, stamped)])
            return None
        if unembedded := list(filter(inputs.unembedded.__contains__, draft.records)) if inputs.unembedded else []:
            lease.delay_s = self.blocked.until_embedded(lease.job, unembedded[-1])
            return None
        keys = [*draft.records, *lease.seqnos]
        found: list[Input] = list(filter(None, map(inputs.found.get, keys)))
        lease.versions = [one.version for one in found[: len(draft.records)]]
        if len(found) < len(keys) or self._judge_parents(slice_, lease, inputs.abroad) != "stored":
            return None
        texts, vectors = [one.text for one in found], [one.vector for one in found]
        return Work(self._ticket(lease, 1), draft.recipe, texts, vectors, inputs.truncated)

    # Results

    async def complete(self, ticket: Ticket, outputs: list[Chunk], just_leased: bool = False) -> JobStatus:
        """`stored` holds once the primary has committed. With `just_leased`, other shards are not asked again."""
        primary = self.primary
        if primary.state.tenants[ticket.tenant].gone:
            return "erased"
        lease = self._leases.get(ticket.lease) if ticket.term == primary.term else None
        if lease is None:
            return "expired"
        abroad = RemoteParents(primary, ticket.tenant)
        if lease.draft and not lease.outcome and not just_leased:
            await abroad.describe(lease.draft.records)
        if lease.outcome == "stored":  # a repeat, which must not call stored what has gone since
            catalog = primary.slice(ticket.tenant).catalog
            head = catalog.heads.get(lease.job[1])
            if head and catalog.is_dead(head):
                return "erased"
            return "stored" if head and head.seqno == lease.seqno else "expired"
        if lease.outcome:
            return lease.outcome
        if abroad.unreachable:
            raise Unavailable("a shard that holds one of the job's inputs cannot be reached")
        slice_ = primary.slice(ticket.tenant)
        lease.outcome = outcome = self._judge(slice_, lease, abroad)
        if outcome != "stored":
            self._holder.pop(lease.job, None)
            self.queue.hasten(lease.job)
            return outcome
        try:
            with primary.replica.guard(ticket.tenant):
                result = self._result(slice_, lease, outputs)
                primary.put(slice_, [result])
        except Unavailable:
            lease.outcome = "expired"
            raise
        lease.seqno, lease.draft, lease.versions, lease.seqnos = result.head.seqno, None, [], {}
        if lease.job[1] not in slice_.catalog.waiting:
            self.queue.remove(lease.job)
        return outcome

    def _judge(self, slice_: Slice, lease: Lease, abroad: RemoteParents) -> JobStatus:
        if (status := self._judge_parents(slice_, lease, abroad)) != "stored":
            return status
        stands = (
            now_s() <= lease.expires_s
            and (lease.draft is not None or not self._is_moving(lease.job))
            and slice_.catalog.heads[lease.job[1]].seqno == lease.seqno
        )
        return "stored" if stands else "expired"

    def _judge_parents(self, slice_: Slice, lease: Lease, abroad: RemoteParents) -> JobStatus:
        if lease.draft is None:
            return "stored"
        catalog, records = slice_.catalog, lease.draft.records
        artifacts = [catalog.heads[key] for key in lease.seqnos]
        if any(map(catalog.is_dead, artifacts)) or (abroad.absent and abroad.refusals(slice_, records)):
            return "erased"
        versions, numbers = catalog.living(records)
        if not numbers.all():
            return "erased"
        stands = versions.tolist() == lease.versions and all(head.seqno == lease.seqnos[head.key] for head in artifacts)
        return "stored" if stands else "expired"

    def _result(self, slice_: Slice, lease: Lease, outputs: list[Chunk]) -> Item:
        if lease.draft:
            head = slice_.catalog.heads[lease.draft.key]
            if slice_.catalog.is_dead(head) and head.version:
                self.primary.env.metrics["efface_summaries_rebuilt_total"] += 1
            return derive(self.primary, slice_, replace(lease.draft, content=outputs[0]))
        item = slice_.segment_store.get(lease.job[1])
        body, vectors = body_of(item), (output.vector for output in outputs)
        chunks = [chunk if chunk.vector else Chunk(chunk.text, next(vectors)) for chunk in body.chunks]
        return Item(replace(item.head, seqno=self.primary.last_seqno(slice_) + 1, job=""), replace(body, chunks=chunks))
