"""The jobs of a shard's primary, and the leases that hold them. leasing.py hands them out, and results.py ends them.

Every change of an item comes here in the step that makes it, so a lease is fenced as soon as it no longer stands.
"""

from collections.abc import Callable, Iterable, Mapping

from efface.api.schemas import JobStatus, LeaseStatus
from efface.base.items import EMBED, Item, Kind, record_detail
from efface.base.tasks import now_s, paced
from efface.cluster.control import commands as c
from efface.engine.slice import Slice
from efface.engine.waiting import Waiting
from efface.shard.jobs import states
from efface.shard.jobs.blocked import Blocked
from efface.shard.jobs.calls import Ticket
from efface.shard.jobs.failures import Course, Failures
from efface.shard.jobs.lease import (
    RETRY_S,
    Lease,
    hash_of_declared,
)
from efface.shard.jobs.outcomes import Outcomes
from efface.shard.jobs.queue import JobId, JobQueue
from efface.shard.jobs.setbacks import Setbacks
from efface.shard.jobs.workers import Workers
from efface.shard.replication.primary import Primary
from efface.shard.writes.updates import body_of, rewritten_in

RETRIES_KEPT = 4096  # for each tenant: records whose leases came to nothing, and that keep their places and strikes
JOBS_A_STEP = 256
_MODEL_CHANGES = c.ChangeModel, c.FinishNextModel


class Jobs:
    """Of the tenants' present models. next_model.py has those of their next ones, which differ in the first methods."""

    matches_by_text = False  # or only when it is overdue: a result counts for whichever chunks have its text

    def __init__(self, primary: Primary, purging: Callable[[], bool], silent: set[int]) -> None:
        self.primary, self.queue, self.failures = primary, JobQueue(purging), Failures()
        self.blocked = Blocked(primary, self.hasten, silent)
        self.setbacks = Setbacks()
        self._leases: dict[int, Lease] = {}
        self._outcomes, self.workers = Outcomes(), Workers(primary, self.model_of)
        self.holders: dict[JobId, Lease] = {}
        self._count = 0
        self.parsing_us = 0  # of the results since the last wait for a commit
        self.unawaited_results = 0  # of the built-in workers, since they last waited for a commit
        self._follow_items()
        for slice_ in self.slices():
            if (waiting := self.waiting(slice_)).records:
                self.queue.add_records(slice_.tenant, slice_.catalog, waiting=waiting)

    def _follow_items(self) -> None:
        self.primary.on_job, self.primary.end_builds = self._changed, self.start_over
        for slice_ in self.primary.replica.slices():
            slice_.on_job = self._changed

    def slices(self) -> list[Slice]:
        """Those that may have such jobs."""
        return self.primary.replica.slices()

    def model_of(self, tenant: bytes) -> str | None:
        """The name that a worker must give."""
        return self.primary.state.tenants[tenant].model

    def dim_of(self, tenant: bytes) -> int:
        return self.primary.state.tenants[tenant].dim

    def waiting(self, slice_: Slice) -> Waiting:
        return slice_.catalog.waiting

    def set_aside(self, slice_: Slice) -> Mapping[bytes, str]:
        return slice_.catalog.set_aside

    def places_to_embed(self, item: Item) -> list[int]:
        return states.places_to_embed(item)

    def places_aside(self, item: Item) -> tuple[int, ...]:
        return record_detail(body_of(item).detail).set_aside if item.head.kind is Kind.RECORD else (0,)

    def embedded(self, slice_: Slice, item: Item, vectors: Mapping[int, bytes | None]) -> Item:
        return states.embedded(item, vectors)

    def struck_out(self, slice_: Slice, item: Item, place: int) -> Item:
        return states.set_aside(item, place)

    def taken_back(self, item: Item, place: int | None = None) -> Item:
        return states.taken_back(item, place)

    def texts_to_embed(self, item: Item) -> dict[int, int]:
        """Their hashes, by their places."""
        chunks = body_of(item).chunks
        return {at: hash(chunks[at].text) for at in self.places_to_embed(item)}

    async def take_up_artifacts(self) -> None:
        """At the start of a term, in steps: writes do not wait for it."""
        waiting = ((one, key) for one in self.slices() for key in list(self.waiting(one).by_key))
        async for some in paced(waiting, JOBS_A_STEP):
            for slice_, key in some:
                if not slice_.closed and key in self.waiting(slice_) and (slice_.tenant, key) not in self.queue:
                    self._changed(slice_, key)

    def on_command(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            self.queue.holds.note_erasure(command.tenant)
            if self.primary.state.tenants[command.tenant].gone:
                self.queue.remove_tenant(command.tenant)
                self.failures.forget_tenant(command.tenant)
                self.setbacks.forget_tenant(command.tenant)
        elif isinstance(command, _MODEL_CHANGES) and self.primary.state.has_new_model(command.tenant):
            self.start_all_over(command.tenant)
        elif isinstance(command, c.RemoveToken):
            for lease in [lease for lease in self.holders.values() if self.is_revoked(lease)]:
                self.end(lease, "expired")

    def is_revoked(self, lease: Lease) -> bool:
        return lease.holder is not None and self.primary.state.is_removed(lease.holder)

    def _changed(self, slice_: Slice, key: bytes) -> None:
        """Follows an item that may have gained or lost a job. A lease that no longer stands is fenced."""
        if not self.primary.current:
            return
        catalog, job = slice_.catalog, (slice_.tenant, key)
        lease, hidden = self.holders.get(job), key in catalog.hidden
        if hidden and not lease and self.queue.is_held(job, catalog.waiting.by_key.get(key)):
            self.queue.holds.note_rebuild()  # in a burst, most of what an erasure reaches is away already
            return
        head = catalog.heads[key]
        if lease and not hidden and not lease.outcome and self.stands(slice_, lease):
            return
        if lease:
            lease.outcome = lease.outcome or ("erased" if hidden else "expired")
            del self.holders[job]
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
            self.remove(job)
        if not recipe or (key in catalog.children and catalog.readable(key)):
            for child in catalog.children.get(key, ()):
                self.hasten((slice_.tenant, child))

    def hasten(self, job: JobId) -> None:
        """What it waited for has come. One that is leased is put off for that, and stays so."""
        if job not in self.holders:
            self.queue.hasten(job)

    def start_over(self, tenant: bytes, keys: Iterable[bytes]) -> None:
        """The model or an input has changed, so neither a result under way nor a failure says anything any more."""
        for key in keys:
            if lease := self.holders.get((tenant, key)):
                self.end(lease, "expired")
            self.failures.forget((tenant, key))
            self.setbacks.forget((tenant, key))

    def start_all_over(self, tenant: bytes) -> None:
        self.start_over(tenant, [key for its, key in self.holders if its == tenant])
        self.failures.forget_tenant(tenant)
        self.setbacks.forget_tenant(tenant)

    def stands(self, slice_: Slice, lease: Lease) -> bool:
        """Whether the item still waits for this very work. A repeat, or a change of anything but text, leaves it so."""
        key = lease.job[1]
        if self.waiting(slice_).get(key) != lease.recipe:
            return False
        if (head := slice_.catalog.heads[key]).seqno != lease.seqno:
            item = slice_.stored(key)
            if lease.texts:
                if set(lease.texts).isdisjoint(self.texts_to_embed(item).values()):
                    return False
            elif self.matches_by_text:  # it has not read them yet
                pass
            elif head.kind is Kind.RECORD:
                is_due = not lease.places or not set(lease.places).isdisjoint(states.places_to_embed(item))
                if not is_due or rewritten_in(item) > lease.version:
                    self.setbacks.note(lease.job)
                    return False
            elif (head.version, hash_of_declared(item)) != (lease.version, lease.declared):
                return False
            elif lease.draft:
                lease.is_behind = slice_.catalog.living(lease.draft.records)[0].tolist() != lease.versions
            lease.seqno = head.seqno
        return True

    def remove(self, job: JobId) -> None:
        """With its lease, which would be taken to cover the item's next job."""
        if lease := self.holders.pop(job, None):
            lease.outcome = lease.outcome or "expired"
        self.queue.remove(job)
        self.failures.forget(job)
        self.setbacks.forget(job)

    def end(self, lease: Lease, outcome: JobStatus, delay_s: float = 0.0) -> None:
        """Without a result. The job is offered again."""
        lease.outcome = lease.outcome or outcome
        if self.holders.get(lease.job) is lease:
            del self.holders[lease.job]
            self.queue.put_off(lease.job, delay_s)

    def blame(self, lease: Lease, is_said: bool = False) -> float:
        """Returns how long the job should pause."""
        if lease.worker is None or lease.is_unconfirmed:
            return RETRY_S
        if lease.course is Course.PROBE:
            self.failures.failed_probe(lease.job, lease.worker)
            return RETRY_S
        if lease.lacks_vector:  # that may be why, so it waits for them again
            self.setbacks.forget(lease.job)
            return RETRY_S
        was_alone, counts = lease.course is Course.ALONE, lease.is_fair_trial
        if lease.beside and not (counts := is_said and lease.beside.outcome == "stored"):
            self.failures.keep_apart(lease.job)
        return self.failures.failed(
            lease.job, lease.worker, lease.attempt, was_alone=was_alone, counts=counts, is_said=is_said
        )

    async def forget_expired(self) -> None:
        now = now_s()
        for number in [number for number, lease in self._leases.items() if lease.expires_s < now]:
            if not (lease := self._leases[number]).outcome:
                self.blame(lease)
            self.release(number)
        self._outcomes.forget_expired()
        self.workers.forget_expired()
        async for some in paced(self.queue.ready_to_embed(RETRIES_KEPT), JOBS_A_STEP):
            for job in some:
                self._send_back(job)

    def _send_back(self, job: JobId) -> None:
        """A record becomes a bit again, or an outage of the model would bring the whole backlog into memory."""
        slice_ = self.primary.replica.find(job[0])
        if slice_ and job not in self.holders and job[1] not in self.waiting(slice_).by_key:
            self.remove(job)
            if job[1] in self.waiting(slice_):
                self._changed(slice_, job[1])

    def finish(self, number: int) -> None:
        """Its worker is done with it."""
        if (lease := self._leases.get(number)) and lease.outcome:
            if lease.holder:
                self._outcomes.note(number, lease.outcome, lease.version, lease.expires_s)
            self.release(number)

    def release(self, number: int) -> None:
        lease = self._leases.pop(number, None)
        if lease and self.holders.get(lease.job) is lease:
            del self.holders[lease.job]

    def hold(self, ticket: Ticket, lease: Lease, lease_s: float) -> None:
        """Its worker is about to get it."""
        self._leases[ticket.lease] = lease
        self._prolong(lease, lease_s)

    def _prolong(self, lease: Lease, lease_s: float) -> None:
        lease.lease_s, lease.expires_s = lease_s, now_s() + lease_s
        self.queue.put_off(lease.job, lease_s)

    def ticket(self, lease: Lease, outputs: int) -> Ticket:
        self._count += 1
        primary = self.primary
        tenant, key = lease.job[0], b"" if lease.course is Course.PROBE else lease.job[1]
        shard, model_at = primary.replica.number, primary.state.tenants[tenant].model_at
        return Ticket(shard, primary.term, self._count, tenant, lease.recipe == EMBED, outputs, key, model_at)

    def find(self, ticket: Ticket) -> Lease | None:
        return self._leases.get(ticket.lease) if ticket.term == self.primary.term else None

    def outcome(self, ticket: Ticket) -> tuple[JobStatus, int]:
        return self._outcomes.get(ticket.lease) if ticket.term == self.primary.term else ("expired", 0)

    def extend(self, ticket: Ticket, lease_s: float | None) -> LeaseStatus:
        """With no time, the worker says that the job has failed."""
        if self.primary.state.tenants[ticket.tenant].gone:
            return "erased"
        lease = self.find(ticket)
        if lease is None or lease.outcome or now_s() > lease.expires_s:
            return "erased" if (lease.outcome if lease else self.outcome(ticket)[0]) == "erased" else "expired"
        lease.is_unconfirmed, slice_ = False, self.primary.replica.find(ticket.tenant)
        if slice_ and slice_.catalog.deleted_among(lease.draft.records if lease.draft else [lease.job[1]]):
            self.end(lease, "expired")
            return "expired"
        if lease_s is None:
            self.end(lease, "expired", min(self.blame(lease, is_said=True), lease.lease_s))
            self.finish(ticket.lease)
            return "released"
        self._prolong(lease, lease_s)
        self.workers.note_ask(ticket.tenant, [lease.recipe], self.model_of(ticket.tenant))
        return "extended"
