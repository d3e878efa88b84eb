"""Leasing jobs and taking their results, at a shard's primary.

Inputs are read from what is alive at that moment. A lease remembers which versions those were, and its result is
stored only if their text still stands, or the job is overdue; it then passes the door like any other write.
"""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from efface.api.schemas import JobStatus, LeaseStatus
from efface.base.errors import Unavailable
from efface.base.items import EMBED, Chunk, Item, Kind
from efface.base.tasks import now_s, paced
from efface.cluster.control import commands as c
from efface.engine.catalog import Catalog
from efface.engine.door import artifact_stub
from efface.engine.effort import HEAVY_US, parsing_us
from efface.engine.slice import Slice
from efface.engine.view import View
from efface.shard.calls import ArtifactDraft
from efface.shard.jobs import changes, deleting, recipes, states
from efface.shard.jobs.blocked import Blocked
from efface.shard.jobs.calls import Input, Ticket
from efface.shard.jobs.failures import Attempt, Course, Failures, Standing
from efface.shard.jobs.inputs import Inputs
from efface.shard.jobs.outcomes import Outcomes
from efface.shard.jobs.queue import ALONE, JobId, JobQueue
from efface.shard.jobs.setbacks import Setbacks
from efface.shard.jobs.workers import Workers
from efface.shard.replication.primary import Primary
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.artifacts import derive
from efface.shard.writes.inheriting import Inheritance
from efface.shard.writes.parents import draft_of
from efface.shard.writes.updates import body_of, rewritten_in

HIDING_S = 1.0
PREPARE_S = 30.0
RETRY_S = 0.5
PARENT_PENDING_S = 10.0  # a fallback: the parent's own change hastens its children
LOOKS_A_CALL = 256
BATCH_INPUTS = 8192  # of the jobs that are leased together, and share one call to each shard
BATCH_VECTOR_BYTES = 16 << 20
RETRIES_KEPT = 4096  # for each tenant: records whose leases came to nothing, and that keep their places and strikes
JOBS_A_STEP = 256


@dataclass(frozen=True)
class Ask:
    recipes: list[str]
    tenant: bytes | None
    lease_s: float
    holder: str | None  # the id of the worker's token; None for the built-in workers
    worker: str = ""  # the name that it gives itself
    alone: bool = False  # for a job that must be the only one of its lease
    model: str = ""  # it gets only the jobs of tenants whose embedding model has this name


@dataclass
class Lease:
    job: JobId
    recipe: str
    holder: str | None
    seqno: int  # of the item that waits, when the lease was last found to stand
    version: int  # of that item, and then of the result
    course: Course
    worker: Standing | None  # None for the built-in workers
    is_fair_trial: bool  # a failure would count
    is_overdue: bool
    lease_s: float = 0.0
    expires_s: float = 0.0
    places: list[int] = field(default_factory=list)  # of the chunks to embed
    texts: list[int] = field(default_factory=list)  # their hashes, if it is overdue
    attempt: Attempt = field(default_factory=Attempt)
    declared: int = 0  # a hash of an artifact's kind, recipe and parents
    draft: ArtifactDraft | None = None  # None for an embedding
    inheritance: Inheritance = field(default_factory=Inheritance)  # from the draft's artifacts
    versions: list[int] = field(default_factory=list)  # of the draft's records
    numbers: bytes = b""  # the same. An id that was deleted and written again may stand for another record
    inherited: bytes | None = None  # if it is overdue, the sources of its parent artifacts as they were read
    left_out: set[bytes] = field(default_factory=set)  # parent artifacts that were set aside unbuilt
    is_behind: bool = False  # the artifact was posted again over newer records than were read
    is_hasty: bool = False  # being overdue, it has gone on without a record's edit or embedding
    lacks_vector: bool = False  # one of those parents has none at all
    is_early: bool = False  # for want of an embedder, it has gone on without a parent artifact's first vector
    outcome: JobStatus | None = None  # once fenced or finished
    delay_s: float = RETRY_S  # until the job is looked at again, should this lease come to nothing

    def to_read(self) -> ArtifactDraft | None:
        if not self.draft or not self.left_out:
            return self.draft
        return replace(self.draft, artifacts=[each for each in self.draft.artifacts if each[0] not in self.left_out])


@dataclass
class Work:
    ticket: Ticket
    recipe: str
    inputs: list[Input]  # each parent, or each chunk to embed
    truncated: bool = False


class Jobs:
    def __init__(self, primary: Primary, purging: Callable[[], bool], silent: set[int]) -> None:
        self.primary, self.queue, self.failures = primary, JobQueue(purging), Failures()
        self.blocked = Blocked(primary, self._hasten, silent)
        self._setbacks = Setbacks()
        self._leases: dict[int, Lease] = {}
        self._outcomes, self.workers = Outcomes(), Workers(primary)
        self._holder: dict[JobId, Lease] = {}
        self._count = 0
        self._parsing_us = 0  # of the results since the last wait for a commit
        primary.on_job = self._changed
        for slice_ in primary.replica.slices():
            slice_.on_job = self._changed
            if slice_.catalog.waiting.records:
                self.queue.add_records(slice_.tenant, slice_.catalog)

    async def take_up_artifacts(self) -> None:
        """At the start of a term, in steps: writes do not wait for it."""
        waiting = ((one, key) for one in self.primary.replica.slices() for key in list(one.catalog.waiting.by_key))
        async for some in paced(waiting, JOBS_A_STEP):
            for slice_, key in some:
                if not slice_.closed and key in slice_.catalog.waiting and (slice_.tenant, key) not in self.queue:
                    self._changed(slice_, key)

    def on_command(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            self.queue.holds.note_erasure(command.tenant)
            if self.primary.state.tenants[command.tenant].gone:
                self.queue.remove_tenant(command.tenant)
                self.failures.forget_tenant(command.tenant)
                self._setbacks.forget_tenant(command.tenant)
        elif isinstance(command, c.ChangeModel) and self.primary.state.has_new_model(command.tenant):
            self.start_over(command.tenant, [key for tenant, key in self._holder if tenant == command.tenant])
            self.failures.forget_tenant(command.tenant)
            self._setbacks.forget_tenant(command.tenant)
        elif isinstance(command, c.RemoveToken):
            for lease in [lease for lease in self._holder.values() if self._is_revoked(lease)]:
                self._end(lease, "expired")

    def _is_revoked(self, lease: Lease) -> bool:
        return lease.holder is not None and lease.holder in self.primary.state.removed_tokens

    def _changed(self, slice_: Slice, key: bytes) -> None:
        """Follows an item that may have gained or lost a job. A lease that no longer stands is fenced."""
        if not self.primary.current:
            return
        catalog, job = slice_.catalog, (slice_.tenant, key)
        head, lease = catalog.heads[key], self._holder.get(job)
        hidden = key in catalog.hidden
        if lease and not hidden and not lease.outcome and self._stands(slice_, lease):
            return
        if lease:
            lease.outcome = lease.outcome or ("erased" if hidden else "expired")
            del self._holder[job]
        recipe, is_queued = catalog.waiting.get(key), job in self.queue
        if recipe and not is_queued and key not in catalog.waiting.by_key:
            self.queue.add_records(slice_.tenant, catalog, head.number)
        elif recipe:
            if hidden:
                self.queue.holds.note_rebuild()
            if hidden and not head.job and not is_queued:
                self.primary.env.metrics["efface_summaries_invalidated_total"] += 1
            if recipe == EMBED and not is_queued:  # a build that is under way has read the vector that it replaces
                self.start_over(slice_.tenant, filter(catalog.recipes.__contains__, catalog.children.get(key, ())))
            if hidden or not head.purged or not is_queued:
                self.queue.add(job, recipe, hold=catalog.is_dead(head))
        else:
            self._remove(job)
        if not recipe or (key in catalog.children and catalog.readable(key)):
            for child in catalog.children.get(key, ()):
                self._hasten((slice_.tenant, child))

    def _hasten(self, job: JobId) -> None:
        """What it waited for has come. One that is leased is put off for that, and stays so."""
        if job not in self._holder:
            self.queue.hasten(job)

    def start_over(self, tenant: bytes, keys: Iterable[bytes]) -> None:
        """The model or an input has changed, so neither a result under way nor a failure says anything any more."""
        for key in keys:
            if lease := self._holder.get((tenant, key)):
                self._end(lease, "expired")
            self.failures.forget((tenant, key))
            self._setbacks.forget((tenant, key))

    def _stands(self, slice_: Slice, lease: Lease) -> bool:
        """Whether the item still waits for this very work. A repeat, or a change of anything but text, leaves it so."""
        key = lease.job[1]
        if slice_.catalog.waiting.get(key) != lease.recipe:
            return False
        if (head := slice_.catalog.heads[key]).seqno != lease.seqno:
            item = slice_.stored(key)
            if lease.texts:
                if set(lease.texts).isdisjoint(_texts_to_embed(item).values()):
                    return False
            elif head.kind is Kind.RECORD:
                is_due = not lease.places or not set(lease.places).isdisjoint(states.places_to_embed(item))
                if not is_due or rewritten_in(item) > lease.version:
                    self._setbacks.note(lease.job)
                    return False
            elif (head.version, _declared(item)) != (lease.version, lease.declared):
                return False
            elif lease.draft:
                lease.is_behind = slice_.catalog.living(lease.draft.records)[0].tolist() != lease.versions
            lease.seqno = head.seqno
        return True

    def _remove(self, job: JobId) -> None:
        """With its lease, which would be taken to cover the item's next job."""
        if lease := self._holder.pop(job, None):
            lease.outcome = lease.outcome or "expired"
        self.queue.remove(job)
        self.failures.forget(job)
        self._setbacks.forget(job)

    def _end(self, lease: Lease, outcome: JobStatus, delay_s: float = 0.0) -> None:
        """Without a result. The job is offered again."""
        lease.outcome = lease.outcome or outcome
        if self._holder.get(lease.job) is lease:
            del self._holder[lease.job]
            self.queue.put_off(lease.job, delay_s)

    def _blame(self, lease: Lease, is_said: bool = False) -> float:
        """Returns how long the job should pause."""
        if lease.worker is None:
            return RETRY_S
        if lease.course is Course.PROBE:
            self.failures.failed_probe(lease.job, lease.worker)
            return RETRY_S
        if lease.lacks_vector:  # that may be why, so it waits for them again
            self._setbacks.forget(lease.job)
            return RETRY_S
        was_alone, counts = lease.course is Course.ALONE, lease.is_fair_trial
        return self.failures.failed(
            lease.job, lease.worker, lease.attempt, was_alone=was_alone, counts=counts, is_said=is_said
        )

    async def forget_expired(self) -> None:
        now = now_s()
        for number in [number for number, lease in self._leases.items() if lease.expires_s < now]:
            if not (lease := self._leases[number]).outcome:
                self._blame(lease)
            self.release(number)
        self._outcomes.forget_expired()
        self.workers.forget_expired()
        async for some in paced(self.queue.ready_to_embed(RETRIES_KEPT), JOBS_A_STEP):
            for job in some:
                self._send_back(job)

    def _send_back(self, job: JobId) -> None:
        """A record becomes a bit again, or an outage of the model would bring the whole backlog into memory."""
        slice_ = self.primary.replica.find(job[0])
        if slice_ and job not in self._holder and job[1] not in slice_.catalog.waiting.by_key:
            self._remove(job)
            if job[1] in slice_.catalog.waiting:
                self._changed(slice_, job[1])

    def _finish(self, number: int) -> None:
        """Its worker is done with it."""
        if (lease := self._leases.get(number)) and lease.outcome:
            if lease.holder:
                self._outcomes.note(number, lease.outcome, lease.version, lease.expires_s)
            self.release(number)

    def release(self, number: int) -> None:
        lease = self._leases.pop(number, None)
        if lease and self._holder.get(lease.job) is lease:
            del self._holder[lease.job]

    # Leasing

    async def lease(self, ask: Ask, count: int) -> AsyncGenerator[Work, None]:
        """The next jobs that can be done now, all of one tenant. Each one's inputs are alive when it is yielded."""
        self.workers.note_ask(ask.tenant, ask.recipes, ask.model)
        looks, is_done = iter(range(LOOKS_A_CALL)), False
        while not is_done:
            taken, passed = list[Lease](), list[JobId]()
            try:
                await self._take(taken, passed, ask, count, looks)
                if not taken:
                    return
                inputs = Inputs(self.primary, taken[0].job[0], self.blocked, any(one.is_overdue for one in taken))
                if drafts := list(filter(None, map(Lease.to_read, taken))):
                    await (inputs.read_for_outside if ask.holder else inputs.read_for_builtin)(drafts)
                for lease in taken:
                    # The first two may be stored with no content.
                    if lease.course is Course.SET_ASIDE or lease.left_out or lease.is_overdue:
                        await lease.inheritance.gather(self.primary.replica.find(lease.job[0]))
                    if work := self._hand_out(lease, inputs, ask.lease_s):
                        is_done = True
                        yield work
                    else:
                        self._end(lease, "expired", lease.delay_s)
            finally:
                for job in passed:
                    self._hasten(job)
                for lease in taken:
                    if not lease.expires_s:
                        self._end(lease, "expired", lease.delay_s)

    def _hand_out(self, lease: Lease, inputs: Inputs, lease_s: float) -> Work | None:
        slice_ = self.primary.slice(lease.job[0])
        view = self.primary.view(slice_.tenant)
        work = None if lease.outcome or self._is_revoked(lease) else self._work(slice_, view, lease, inputs)
        if work is None:
            return None
        if lease.holder:
            lease.attempt = self.failures.attempt(lease.job, lease.places, work.inputs, lease.is_hasty)
        if lease.course is Course.SET_ASIDE:
            if self.failures.convict(lease.job, lease.attempt):
                self._set_aside(slice_, lease, lease.attempt.places[0])
            lease.delay_s = 0
            return None
        if lease.holder and lease.recipe == EMBED:
            self.workers.note_embedder(slice_.tenant)
        self._leases[work.ticket.lease] = lease
        self._prolong(lease, lease_s)
        return work

    def _prolong(self, lease: Lease, lease_s: float) -> None:
        lease.lease_s, lease.expires_s = lease_s, now_s() + lease_s
        self.queue.put_off(lease.job, lease_s)

    async def _take(self, taken: list[Lease], passed: list[JobId], ask: Ask, count: int, looks: Iterator[int]) -> None:
        """The caller must hasten those that are `passed`, which are for other workers."""
        inputs, tenant, alone = 0, ask.tenant, [ALONE + recipe for recipe in ask.recipes]
        tenants = self.primary.state.tenants
        queues = alone if ask.alone else ask.recipes if ask.holder or not self.failures else ask.recipes + alone
        for _ in looks:
            if (job := self.queue.take(queues, tenant, lambda key: tenants[key].model == ask.model)) is None:
                return
            slice_ = self.primary.replica.find(job[0])
            if slice_ is None or (recipe := slice_.catalog.waiting.get(job[1])) is None:
                self._remove(job)
                continue
            self._end_earlier(job)
            worker = self.failures.standing(job[0], recipe, ask.holder, ask.worker) if ask.holder else None
            if worker and self.failures.is_kept_from(job, worker):
                self.queue.put_off(job, PREPARE_S)
                passed.append(job)
                continue
            if slice_.is_hiding:
                self.queue.put_off(job, HIDING_S)
                continue
            if (lease := self._begin(slice_, job, recipe, ask, worker)) is None:
                continue
            taken.append(lease)
            is_due = self._plan(slice_, lease)
            if is_due:
                tenant, dim = job[0], self.primary.state.tenants[job[0]].dim
                draft = lease.draft
                inputs += len(draft.records) + len(draft.artifacts) if draft else slice_.catalog.heads[job[1]].chunks
                if len(taken) == count or inputs >= BATCH_INPUTS or 4 * dim * inputs >= BATCH_VECTOR_BYTES:
                    return
            else:
                self._end(taken.pop(), "expired", lease.delay_s)
            await asyncio.sleep(0)

    def _end_earlier(self, job: JobId) -> None:
        if (earlier := self._holder.pop(job, None)) and not earlier.outcome:
            earlier.outcome = "expired"
            if 0 < earlier.expires_s <= now_s():
                self._blame(earlier)

    def _begin(self, slice_: Slice, job: JobId, recipe: str, ask: Ask, worker: Standing | None) -> Lease | None:
        """None if the job belongs in the other queue, to which it then goes."""
        head = slice_.catalog.heads[job[1]]
        course = self.failures.course(job, worker) if worker else Course.AS_USUAL
        if ask.alone == (course is Course.AS_USUAL):
            self.queue.add(job, recipe if ask.alone else ALONE + recipe, hold=False)
            return None
        is_fair_trial = worker is not None and self.failures.is_fair_trial(job, worker)
        self._holder[job] = Lease(
            job,
            recipe,
            ask.holder,
            head.seqno,
            head.version,
            course,
            worker,
            is_fair_trial,
            self._setbacks.is_overdue(job),
        )
        self.queue.put_off(job, PREPARE_S)
        return self._holder[job]

    def _plan(self, slice_: Slice, lease: Lease) -> bool:
        """Notes what a build is made from. False if there is nothing to hand out now."""
        key, catalog = lease.job[1], slice_.catalog
        if self._is_moving(slice_, key):
            return False
        if catalog.heads[key].kind is Kind.RECORD:
            return True
        if lease.recipe != EMBED and slice_.is_renewing:  # a parent may lack its vector, and not be queued yet
            lease.delay_s = HIDING_S
            return False
        if lease.recipe != EMBED and self._awaits_artifacts(slice_, lease):
            lease.delay_s = PARENT_PENDING_S
            return False
        item = slice_.stored(key)
        lease.declared = _declared(item)
        if lease.recipe != EMBED and lease.course is not Course.PROBE:
            lease.draft = draft = draft_of(slice_.catalog, item, body_of(item))
            draft.artifacts = [(parent, catalog.heads[parent].version) for parent, _ in draft.artifacts]
            lease.inheritance = Inheritance(draft.artifacts)
            lease.left_out = {parent for parent, _ in draft.artifacts if _is_left_out(catalog, parent)}
            unembedded = catalog.waiting.among(draft.records)
            awaited = self._to_await(lease, unembedded, lambda key: catalog.heads[key].version, is_read=False)
            if awaited := awaited or self.blocked.out_of_reach(slice_.tenant, draft.records):
                lease.delay_s = self.blocked.until_ready(lease.job, awaited[-1])
                return False
        return True

    def _to_await(
        self, lease: Lease, unembedded: list[bytes], version_of: Callable[[bytes], int], is_read: bool
    ) -> list[bytes]:
        if not lease.is_overdue:
            if unembedded:
                self._setbacks.note(lease.job)
            return unembedded
        lease.is_hasty |= bool(unembedded)
        return self._setbacks.still_awaited(lease.job, ((key, version_of(key)) for key in unembedded), is_read)

    def _awaits_artifacts(self, slice_: Slice, lease: Lease) -> bool:
        """Of many busy parents, some are always being embedded. An overdue build goes on without those vectors."""
        has_busy_parent = False
        for parent in slice_.catalog.parents.get(lease.job[1], ()):
            if self._awaits(slice_, parent):
                if (slice_.tenant, parent) not in self._setbacks.follow_ups or not slice_.catalog.readable(parent):
                    return True
                has_busy_parent = True
            elif slice_.catalog.waiting.by_key.get(parent) == EMBED:
                lease.is_early = True
        if has_busy_parent and not lease.is_overdue:
            self._setbacks.note(lease.job)
            return True
        lease.is_hasty = lease.lacks_vector = has_busy_parent
        return False

    def _awaits(self, slice_: Slice, parent: bytes) -> bool:
        """A parent that has content holds its children up only while there is a worker to improve it.

        A vector that is outdated or taken back always does, as a record's does, since its new one queues no rebuild.
        """
        if (recipe := slice_.catalog.waiting.by_key.get(parent)) is None:
            return False
        if recipe != EMBED and (slice_.tenant, parent) in self._setbacks.follow_ups and slice_.catalog.readable(parent):
            return False
        if not slice_.catalog.readable(parent):
            return True
        if recipe != EMBED:
            return self.workers.is_served(slice_.tenant, recipe)
        return self.workers.will_embed(slice_.tenant) or states.is_embedded_again(slice_.stored(parent))

    def _is_moving(self, slice_: Slice, key: bytes) -> bool:
        """A record's job moves with it, and a result stored here meanwhile would be left behind."""
        is_record = key not in slice_.catalog.artifact_keys
        return is_record and self.primary.state.tenants[slice_.tenant].writer_of(key) != slice_.shard

    def _set_aside(self, slice_: Slice, lease: Lease, place: int) -> None:
        item, draft = slice_.stored(lease.job[1]), lease.draft
        if draft and slice_.catalog.is_dead(item.head):  # with an erased source left, the door would queue it again
            item = derive(self.primary, slice_, draft, lease.inheritance, lease.versions)
        lease.outcome = "expired"
        changes.store(self.primary, slice_, [states.set_aside(states.early(item) if lease.is_early else item, place)])

    def _ticket(self, lease: Lease, outputs: int) -> Ticket:
        self._count += 1
        primary = self.primary
        tenant, key = lease.job[0], b"" if lease.course is Course.PROBE else lease.job[1]
        shard, model_at = primary.replica.number, primary.state.tenants[tenant].model_at
        return Ticket(shard, primary.term, self._count, tenant, lease.recipe == EMBED, outputs, key, model_at)

    def _work(self, slice_: Slice, view: View, lease: Lease, inputs: Inputs) -> Work | None:
        if lease.course is Course.PROBE:
            self.failures.probed(lease.job)
            dim = 0 if lease.recipe == EMBED else self.primary.state.tenants[slice_.tenant].dim
            return Work(self._ticket(lease, 1), lease.recipe, [recipes.probe(dim)])
        return self._build(slice_, lease, lease.draft, inputs) if lease.draft else self._embedding(slice_, view, lease)

    def _embedding(self, slice_: Slice, view: View, lease: Lease) -> Work | None:
        key = lease.job[1]
        if self._is_moving(slice_, key) or not self._stands(slice_, lease) or not (item := view.get(key)):
            return None
        body, version, is_record = body_of(item), item.head.version, item.head.kind is Kind.RECORD
        lease.version, lease.places = version, states.places_to_embed(item)[: self.failures.width(lease.job)]
        lease.texts = [hash(body.chunks[at].text) for at in lease.places] if lease.is_overdue and is_record else []
        inputs = [
            Input(version, body.chunks[at].text, None, 0, body.id, body.label, at if is_record else None)
            for at in lease.places
        ]
        return Work(self._ticket(lease, len(inputs)), EMBED, inputs)

    def _build(self, slice_: Slice, lease: Lease, draft: ArtifactDraft, inputs: Inputs) -> Work | None:
        refusals = inputs.remote.refusals(slice_, draft.records)
        awaited = [record for record, refusal in refusals.items() if refusal == "unavailable"]
        if refusals:
            draft.records = [record for record in draft.records if record not in refusals]
        if inputs.unembedded and not awaited:
            unembedded = list(filter(inputs.unembedded.__contains__, draft.records))
            awaited = self._to_await(lease, unembedded, inputs.version_of, is_read=True)
            lease.lacks_vector |= any(one and not one.vector for one in map(inputs.found.get, unembedded))
        if awaited:
            lease.delay_s = self.blocked.until_ready(lease.job, awaited[-1])
            return None
        if not draft.records and not draft.artifacts and deleting.has_lost_its_parents(slice_, draft.key):
            deleting.delete(self.primary, slice_, draft.key)
            return None
        if _goes_for_good(slice_, draft, "erased" in refusals.values()):
            changes.store(self.primary, slice_, [artifact_stub(slice_, Item(slice_.stored(draft.key).head, None))])
            return None
        keys = [*draft.records, *(key for key, _ in draft.artifacts if key not in lease.left_out)]
        found: list[Input] = list(filter(None, map(inputs.found.get, keys)))
        lease.versions = [one.version for one in found[: len(draft.records)]]
        lease.numbers = slice_.catalog.living(draft.records)[1].tobytes()
        if len(found) < len(keys) or self._judge_parents(slice_, lease, inputs.remote) != "stored":
            return None
        if not found:  # its parents are set aside or gone, and only an erasure may take its content
            self._set_aside(slice_, lease, 0)
            return None
        if lease.is_overdue:
            lease.inherited = lease.inheritance.sources(slice_)
        if draft.order:
            by_key = dict(zip(keys, found, strict=True))
            found = [by_key[key] for key in draft.order if key in by_key]
        return Work(self._ticket(lease, 1), draft.recipe, found, inputs.truncated)

    # While it is held

    def _find(self, ticket: Ticket) -> Lease | None:
        return self._leases.get(ticket.lease) if ticket.term == self.primary.term else None

    def _outcome(self, ticket: Ticket) -> tuple[JobStatus, int]:
        return self._outcomes.get(ticket.lease) if ticket.term == self.primary.term else ("expired", 0)

    def extend(self, ticket: Ticket, lease_s: float | None) -> LeaseStatus:
        """With no time, the worker says that the job has failed."""
        if self.primary.state.tenants[ticket.tenant].gone:
            return "erased"
        lease = self._find(ticket)
        if lease is None or lease.outcome or now_s() > lease.expires_s:
            return "erased" if (lease.outcome if lease else self._outcome(ticket)[0]) == "erased" else "expired"
        slice_ = self.primary.replica.find(ticket.tenant)
        if slice_ and slice_.catalog.deleted_among(lease.draft.records if lease.draft else [lease.job[1]]):
            self._end(lease, "expired")
            return "expired"
        if lease_s is None:
            self._end(lease, "expired", min(self._blame(lease, is_said=True), lease.lease_s))
            self._finish(ticket.lease)
            return "released"
        self._prolong(lease, lease_s)
        self.workers.note_ask(ticket.tenant, [lease.recipe], self.primary.state.tenants[ticket.tenant].model)
        return "extended"

    # Results

    async def complete(self, ticket: Ticket, outputs: list[Chunk], just_leased: bool = False) -> JobStatus:
        """`stored` holds once the primary has committed. With `just_leased`, other shards are not asked again."""
        status = await self._complete(ticket, outputs, just_leased)
        if self._find(ticket):
            self._finish(ticket.lease)
        if self._parsing_us >= HEAVY_US:  # every member parses the results too, and others' commits wait behind them
            self._parsing_us = 0
            await self.primary.committed()
        return status

    async def _complete(self, ticket: Ticket, outputs: list[Chunk], just_leased: bool) -> JobStatus:
        primary, lease = self.primary, self._find(ticket)
        if primary.state.tenants[ticket.tenant].gone:
            return "erased"
        if ticket.key:
            self.failures.acquit((ticket.tenant, ticket.key))
        if lease is None:
            outcome, version = self._outcome(ticket)
            is_repeat = outcome == "stored" and ticket.key
            return _repeated(primary.slice(ticket.tenant), ticket.key, version) if is_repeat else outcome
        if lease.worker:
            lease.worker.succeeded(lease.course is Course.PROBE)
        if lease.course is Course.PROBE:
            self._end(lease, "stored")
            return lease.outcome or "stored"
        if not lease.outcome:
            await lease.inheritance.gather(primary.replica.find(ticket.tenant))
        remote = RemoteParents(primary, ticket.tenant)
        if lease.draft and not lease.outcome and not just_leased:
            await remote.describe(lease.draft.records)
        async with primary.slice(ticket.tenant).parsing([] if lease.draft or lease.outcome else [lease.job[1]]):
            return self._conclude(ticket, lease, remote, outputs)

    def _conclude(self, ticket: Ticket, lease: Lease, remote: RemoteParents, outputs: list[Chunk]) -> JobStatus:
        slice_ = self.primary.slice(ticket.tenant)
        if lease.outcome:
            return _repeated(slice_, ticket.key, lease.version) if lease.outcome == "stored" else lease.outcome
        if remote.unreachable:
            raise Unavailable("a shard that holds one of the job's inputs cannot be reached")
        outcome = self._judge(slice_, lease, remote)
        if outcome == "stored":
            self._store(slice_, lease, outputs)
        else:
            self._end(lease, outcome)
        return outcome

    def _store(self, slice_: Slice, lease: Lease, outputs: list[Chunk]) -> None:
        lease.outcome = "stored"
        try:
            items = self._results(slice_, lease, outputs)
            goes_on = lease.recipe == EMBED and lease.job in self._setbacks.follow_ups
            self._setbacks.stored(lease.job, is_behind=lease.is_hasty or goes_on)
            changes.store(self.primary, slice_, items)
        except Unavailable:
            lease.outcome = None
            self._end(lease, "expired")
            raise
        self._parsing_us += sum(map(parsing_us, items))
        lease.version, lease.draft, lease.versions, lease.places = items[-1].head.version, None, [], []
        lease.numbers = b""
        if (recipe := slice_.catalog.waiting.get(lease.job[1])) is None:
            self._remove(lease.job)
        elif recipe != lease.recipe:
            self.failures.forget(lease.job)

    def _judge(self, slice_: Slice, lease: Lease, remote: RemoteParents) -> JobStatus:
        if (status := self._judge_parents(slice_, lease, remote)) != "stored":
            return status
        stands = (
            now_s() <= lease.expires_s and not self._is_moving(slice_, lease.job[1]) and self._stands(slice_, lease)
        )
        return "stored" if stands else "expired"

    def _judge_parents(self, slice_: Slice, lease: Lease, remote: RemoteParents) -> JobStatus:
        if lease.draft is None:
            return "stored"
        catalog, records, artifacts = slice_.catalog, lease.draft.records, lease.draft.artifacts
        dead = [head for key, _ in artifacts if catalog.is_dead(head := catalog.heads[key])]
        refusals = remote.refusals(slice_, records)
        if "erased" in refusals.values() or not all(head.deleted for head in dead):
            return "erased"
        versions, numbers = catalog.living(records)
        if dead or refusals or numbers.tobytes() != lease.numbers:
            return "expired"
        for key, version in artifacts:
            is_as_read = _is_left_out(catalog, key) if key in lease.left_out else catalog.readable(key)
            if not is_as_read:
                return "expired"
            if catalog.heads[key].version != version:
                # The result gets the parents' sources as they are now, so it must have been made from just those.
                if lease.inherited is None or lease.inherited != lease.inheritance.sources(slice_):
                    self._setbacks.note(lease.job)
                    return "expired"
                lease.is_hasty = True
        if (current := versions.tolist()) != lease.versions:
            for key, now, read in zip(records, current, lease.versions, strict=True):
                if now < read:
                    return "expired"
                if now > read and not lease.is_hasty and rewritten_in(slice_.stored(key)) > read:
                    if not lease.is_overdue:
                        self._setbacks.note(lease.job)
                        return "expired"
                    lease.is_hasty = True
        return "stored"

    def _results(self, slice_: Slice, lease: Lease, outputs: list[Chunk]) -> list[Item]:
        """The item itself comes last: its children are then queued for a rebuild wherever it has been stored."""
        key, catalog = lease.job[1], slice_.catalog
        if lease.texts:
            item, by_text = slice_.stored(key), dict(zip(lease.texts, outputs, strict=True))
            due = _texts_to_embed(item).items()
            return [states.embedded(item, {at: by_text[text].vector for at, text in due if text in by_text})]
        if lease.draft is None:
            vectors = {at: output.vector for at, output in zip(lease.places, outputs, strict=True)}
            for child in catalog.children.get(key, ()):
                if (build := self._holder.get((slice_.tenant, child))) and build.is_early:
                    self._end(build, "expired")
            item = slice_.stored(key)
            return [*states.early_children(slice_, item), states.embedded(item, vectors)]
        head, content = (
            catalog.heads[key],
            replace(outputs[0], model=self.primary.state.tenants[slice_.tenant].model_at),
        )
        if catalog.is_dead(head) and head.version:
            self.primary.env.metrics["efface_summaries_rebuilt_total"] += 1
        built = derive(self.primary, slice_, replace(lease.draft, content=content), lease.inheritance, lease.versions)
        next_build = lease.recipe if lease.is_behind or lease.is_hasty else ""
        # The next build may be hasty too, and so on, so an embedding must come between.
        embeds_first = lease.is_hasty and self.workers.is_served(slice_.tenant, EMBED)
        children = states.children_to_refresh(slice_, key, is_posted=False, embeds_first=embeds_first)
        built = states.early(built) if lease.is_early else built
        return [*children, states.built(slice_.stored(key), built, next_build, embeds_first)]


def _goes_for_good(slice_: Slice, draft: ArtifactDraft, has_erased_parent: bool) -> bool:
    """As the purge would decide, which a build may come before."""
    head = slice_.catalog.heads[draft.key]
    is_erased = slice_.catalog.is_dead(head) or has_erased_parent
    if not draft.records and not draft.artifacts:
        return is_erased or not head.chunks
    return is_erased and slice_.holds_erased_address(draft.id)


def _declared(item: Item) -> int:
    body = body_of(item)
    return hash((body.label, body.detail, item.head.sources))


def _texts_to_embed(record: Item) -> dict[int, int]:
    """Their hashes, by their places."""
    chunks = body_of(record).chunks
    return {at: hash(chunks[at].text) for at in states.places_to_embed(record)}


def _is_left_out(catalog: Catalog, parent: bytes) -> bool:
    return parent in catalog.set_aside and not catalog.readable(parent)


def _repeated(slice_: Slice, key: bytes, version: int) -> JobStatus:
    """A result that is handed in again must not call stored what has gone since."""
    head = slice_.catalog.heads.get(key)
    if head and slice_.catalog.is_dead(head):
        return "expired" if head.deleted and head.kind is Kind.ARTIFACT else "erased"
    if head and head.kind is Kind.RECORD:
        return "stored" if rewritten_in(slice_.stored(key)) <= version else "expired"
    return "stored" if head and head.chunks and head.version == version else "expired"
