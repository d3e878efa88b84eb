"""Takes workers' results at a shard's primary.

A result is stored only if the text of its inputs still stands, or its job is overdue. It then passes the door like any
other write. The results of one step are stored together, so they share a sync and a call to each replica.
"""

import asyncio

from msgspec.structs import replace

from efface.api.schemas import JobStatus
from efface.base.items import EMBED, Chunk, Item, Kind
from efface.base.parts import in_parts
from efface.base.tasks import attempt, now_s
from efface.engine.catalog import Catalog
from efface.engine.cost import HEAVY_US, STEP_US, parsing_us, words_us
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice
from efface.shard.jobs import changes, kept_meta, states
from efface.shard.jobs.calls import Ticket
from efface.shard.jobs.failures import Course
from efface.shard.jobs.lease import (
    Lease,
    is_moving,
    judge_parents,
)
from efface.shard.jobs.leases import Jobs
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.artifacts import CITATION_US, derive
from efface.shard.writes.parents import with_awaited
from efface.shard.writes.updates import rewritten_in

BUILD_US, PARENT_US = 800, 2  # to judge and store one, and for each of its parents

Result = tuple[Ticket, list[Chunk]]


class Results:
    """Those of one call, which are all of one tenant. With `just_leased`, other shards are not asked again."""

    def __init__(self, jobs: Jobs, tenant: bytes, just_leased: bool = False) -> None:
        self._jobs, self._primary, self._tenant, self._just_leased = jobs, jobs.primary, tenant, just_leased
        self._unstored: list[tuple[Lease, list[Item]]] = []  # within a step
        self._unstored_keys: set[bytes] = set()
        self._kept: dict[bytes, kept_meta.Values | None] = {}  # by artifact; None if a parent's shard is away

    async def complete(self, results: list[Result]) -> list[JobStatus]:
        """`stored` holds once the primary has committed."""
        jobs, statuses = self._jobs, list[JobStatus]()
        for some in in_parts(results, STEP_US, self._cost_us):
            statuses += await attempt(self._complete(some)) or ["unavailable"] * len(some)
            for ticket, _ in some:
                if jobs.find(ticket):
                    jobs.finish(ticket.lease)
            if jobs.parsing_us >= HEAVY_US:  # every member parses the results too, and others' commits wait behind them
                jobs.parsing_us = 0
                await self._primary.committed()
            await asyncio.sleep(0)
        return statuses

    def _cost_us(self, result: Result) -> int:
        lease, outputs = self._jobs.find(result[0]), result[1]
        slice_, size = self._primary.replica.find(self._tenant), sum(len(one.vector or b"") for one in outputs)
        if lease and lease.draft:
            text = outputs[0].text if outputs else ""
            effort = (
                BUILD_US
                + PARENT_US * len(lease.draft.records)
                + CITATION_US * len(lease.draft.artifacts)
                + words_us(text)
            )
            return effort + (size + len(text)) * STEP_US // STEP_BYTES
        if lease and slice_ and self._primary.current and not slice_.closed and slice_.catalog.readable(lease.job[1]):
            size += 4 * slice_.stored_bytes(lease.job[1])  # its text is parsed again, and may be slow to parse
        return max(STEP_US // STEP_ITEMS, size * STEP_US // STEP_BYTES)

    async def _complete(self, results: list[Result]) -> list[JobStatus]:
        primary = self._primary
        if primary.state.tenants[self._tenant].gone:
            return ["erased"] * len(results)
        leases = [self._note_success(ticket) for ticket, _ in results]
        held = [lease for lease in leases if lease and not lease.outcome]
        remote = RemoteParents(primary, self._tenant)
        if not self._just_leased:
            await remote.describe(key for lease in held if lease.draft for key in lease.draft.records)
        keeping = [draft for lease in held if (draft := lease.to_read()) and draft.kept_keys]
        self._kept = {each.key: await attempt(kept_meta.from_parents(primary, self._tenant, each)) for each in keeping}
        async with primary.slice(self._tenant).parsing([lease.job[1] for lease in held if lease.recipe == EMBED]):
            slice_ = primary.slice(self._tenant)
            try:
                pairs = zip(results, leases, strict=True)
                statuses = [self._conclude(slice_, *result, lease, remote) for result, lease in pairs]
                self._store(slice_)
            finally:
                for lease, _ in self._unstored:
                    lease.outcome = None
                    self._jobs.end(lease, "expired")
                self._unstored, self._unstored_keys = [], set()
        return statuses

    def _note_success(self, ticket: Ticket) -> Lease | None:
        """A result shows that its worker and its inputs are sound, whether or not it is stored."""
        if ticket.key:
            self._jobs.failures.acquit((ticket.tenant, ticket.key))
        if (lease := self._jobs.find(ticket)) and lease.worker:
            lease.worker.succeeded(lease.course is Course.PROBE)
        if lease and lease.course is Course.PROBE:
            self._jobs.end(lease, "stored")
        return lease

    def _conclude(
        self, slice_: Slice, ticket: Ticket, outputs: list[Chunk], lease: Lease | None, remote: RemoteParents
    ) -> JobStatus:
        if self._follows_unstored(slice_.catalog, ticket):
            self._store(slice_)
        if lease is None or lease.outcome:
            outcome, version = (lease.outcome or "expired", lease.version) if lease else self._jobs.outcome(ticket)
            return _repeated(slice_, ticket.key, version) if outcome == "stored" and ticket.key else outcome
        if remote.unreachable and lease.draft and "unavailable" in map(remote.absent.get, lease.draft.records):
            return "unavailable"
        if self._kept.get(lease.job[1], {}) is None:
            return "unavailable"
        if (outcome := self._judge(slice_, lease, remote)) != "stored":
            self._jobs.end(lease, outcome)
            return outcome
        self._unstored.append((lease, items := self._results(slice_, lease, outputs)))
        self._unstored_keys.update(item.head.key for item in items)
        return "stored"

    def _follows_unstored(self, catalog: Catalog, ticket: Ticket) -> bool:
        """Whether an earlier result of this step may bear on this one."""
        if not self._unstored:
            return False
        kin = ticket.key, *catalog.parents.get(ticket.key, ()), *catalog.children.get(ticket.key, ())
        return ticket.embeds != (self._unstored[-1][0].recipe == EMBED) or not self._unstored_keys.isdisjoint(kin)

    def _store(self, slice_: Slice) -> None:
        jobs = self._jobs
        for lease, _ in self._unstored:
            lease.outcome = "stored"
            goes_on = lease.recipe == EMBED and lease.job in jobs.setbacks.follow_ups
            jobs.setbacks.stored(lease.job, is_behind=lease.is_hasty or goes_on)
        if self._unstored:
            changes.store(self._primary, slice_, [item for _, items in self._unstored for item in items])
        stored, self._unstored, self._unstored_keys = self._unstored, [], set()
        for lease, items in stored:
            jobs.parsing_us += sum(map(parsing_us, items))
            lease.version, lease.draft, lease.places = items[-1].head.version, None, []
            if (recipe := jobs.waiting(slice_).get(lease.job[1])) is None:
                jobs.remove(lease.job)
            elif recipe != lease.recipe:
                jobs.failures.forget(lease.job)

    def _judge(self, slice_: Slice, lease: Lease, remote: RemoteParents) -> JobStatus:
        if (status := judge_parents(slice_, lease, remote, self._jobs.setbacks)) != "stored":
            return status
        stands = now_s() <= lease.expires_s and not is_moving(slice_, lease.job[1]) and self._jobs.stands(slice_, lease)
        return "stored" if stands else "expired"

    def _results(self, slice_: Slice, lease: Lease, outputs: list[Chunk]) -> list[Item]:
        """The item itself comes last: its children are then queued for a rebuild wherever it has been stored."""
        key, catalog = lease.job[1], slice_.catalog
        if lease.texts:
            item, by_text = slice_.stored(key), dict(zip(lease.texts, outputs, strict=True))
            due = {at: by_text[text].vector for at, text in self._jobs.texts_to_embed(item).items() if text in by_text}
            return [self._jobs.embedded(slice_, item, due)]
        if lease.draft is None:
            vectors = {at: output.vector for at, output in zip(lease.places, outputs, strict=True)}
            for child in catalog.children.get(key, ()):
                if (build := self._jobs.holders.get((slice_.tenant, child))) and build.is_early:
                    self._jobs.end(build, "expired")
            item = slice_.stored(key)
            return [*states.early_children(slice_, item), states.embedded(item, vectors)]
        head, content = (
            catalog.heads[key],
            replace(outputs[0], model=self._primary.state.tenants[slice_.tenant].model_at),
        )
        if catalog.is_dead(head) and head.version:
            self._primary.env.metrics["efface_summaries_rebuilt_total"] += 1
        old, draft = slice_.stored(key), replace(lease.draft, content=content)
        built = derive(self._primary, slice_, draft, (lease.versions, lease.numbers), old)
        built = with_awaited(built, old, lease.awaited)
        if values := self._kept.get(key):
            built = kept_meta.with_values(slice_, built, values)
        # The next build may be hasty too, and so on, so an embedding must come between.
        embeds_first = lease.is_hasty and self._jobs.workers.is_served(slice_.tenant, EMBED)
        children = states.children_to_refresh(slice_, key, is_posted=False, embeds_first=embeds_first)
        return [*children, states.built(old, built, lease.is_behind or lease.is_hasty, embeds_first, lease.is_early)]


def _repeated(slice_: Slice, key: bytes, version: int) -> JobStatus:
    """A result that is handed in again must not call stored what has gone since."""
    head = slice_.catalog.heads.get(key)
    if head and slice_.catalog.is_dead(head):
        return "expired" if head.deleted and head.kind is Kind.ARTIFACT else "erased"
    if head and head.kind is Kind.RECORD:
        return "stored" if rewritten_in(slice_.stored(key)) <= version else "expired"
    return "stored" if head and head.chunks and head.version == version else "expired"
