"""One shard's pass over a tenant's items, at its primary. It goes in stretches, so any primary can go on.

Records come in the order of their numbers, which is about that of the files. Each that is due is deleted as a client
would: with `if_version`, `cascade` and no revision. Then come the artifacts, by buckets of their keys.
"""

import asyncio
from collections.abc import AsyncIterator
from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from efface.base.errors import Internal, Unavailable
from efface.base.items import Body, Head, Item, Kind, RecordDetail, artifact_detail, encode_detail
from efface.base.tasks import now_s, paced_by
from efface.cluster.control import commands as c
from efface.cluster.control.after_losses import may_lack_writes
from efface.engine.catalog import BUCKETS, bucket_of
from efface.engine.slice import STEP_BYTES, STEP_ITEMS
from efface.gate.clocks import agreed_time
from efface.shard import calls
from efface.shard.holding import Holding
from efface.shard.jobs import changes, deleting
from efface.shard.replication.primary import Primary
from efface.shard.retention.policy import DAY_MS, Judge, Policy, Verdict
from efface.shard.routing import by_shard
from efface.shard.writes.records import write_records
from efface.shard.writes.updates import body_of, with_detail

STRETCH_S = 2.0
READS_A_STEP = 128
CHUNKS_A_STEP = 4096
DELETIONS_A_WRITE = 512
ARTIFACTS_A_COMMIT = 256
KEYS_A_LISTING = 4096
_NO_DETAIL = encode_detail(RecordDetail([], [], b"{}"))


class Progress(Struct, array_like=True, frozen=True):
    counts: c.Expired = c.Expired()
    number: int | None = 0  # the last record that has been judged, or None after all
    artifact: bytes | None = bytes(1)  # the same, as its `_place`

    @property
    def is_done(self) -> bool:
        return self.number is None and self.artifact is None


class Expire(calls.ToPrimary[tuple[Progress, int]]):
    """The reply also has the tenant's `flipped_at`."""

    since: ClassVar[int] = 7
    policy: Policy
    changed_at: int | None  # it deletes only while the tenant's rules are those of this position. None for a dry run
    now_ms: int
    progress: Progress


async def expire(primary: Primary, call: Expire) -> tuple[Progress, int]:
    stretch = Stretch(primary, call.tenant, call.policy, call.changed_at, call.now_ms, call.progress)
    try:
        await primary.env.pace.run(stretch.run())
    except Unavailable as failure:
        if isinstance(failure, Internal) or stretch.progress.counts == call.progress.counts:
            raise
    return stretch.progress, primary.state.tenants[call.tenant].flipped_at


class Stretch:
    """After a failure, its `progress` has all that it is known to have deleted."""

    def __init__(
        self, primary: Primary, tenant: bytes, policy: Policy, changed_at: int | None, now_ms: int, progress: Progress
    ) -> None:
        self._primary, self._state, self._tenant = primary, primary.state, tenant
        self._policy, self._changed_at, self._now_ms = policy, changed_at, now_ms
        self.progress, self._ends_s = progress, 0.0

    async def run(self) -> None:
        await self._primary.writable()
        if not self._primary.replica.find(self._tenant) or self._state.tenants[self._tenant].gone:
            self.progress = Progress(self.progress.counts, None, None)
            return
        self._ends_s = now_s() + STRETCH_S
        if not self._policy.rules:
            self.progress = replace(self.progress, number=None)
        if self.progress.number is not None:
            await self._expire_records(self.progress.number)
        if not (days := self._policy.artifacts_after_days):
            self.progress = replace(self.progress, artifact=None)
        while days and self.progress.number is None and self.progress.artifact is not None:
            await self._expire_artifacts(self.progress.artifact, self._now_ms - days * DAY_MS)
            if now_s() > self._ends_s:
                return

    def _require_may_delete(self) -> None:
        if self._changed_at != self._state.retention.changed_at(self._tenant):
            raise Unavailable("the tenant's rules of retention have changed during this run")
        shard, unmerged = self._primary.replica.number, self._primary.members.unmerged()
        if any(may_lack_writes(self._state, shard, node) for node in unmerged):
            raise Unavailable("a node that is away may have writes which take some items out of the rules' reach")

    def _count(self, **counts: int) -> None:
        self.progress = replace(self.progress, counts=self.progress.counts.plus(c.Expired(**counts)))

    async def _expire_records(self, after: int) -> None:
        judge, catalog = Judge(self._policy.rules, self._now_ms), self._primary.slice(self._tenant).catalog
        due, skipped = dict[str, int](), 0

        async def settle(number: int | None) -> None:
            nonlocal due, skipped
            await self._delete(due)
            self._count(skipped=skipped)
            self.progress, due, skipped = replace(self.progress, number=number), {}, 0

        for numbers in catalog.numbers_after(after, READS_A_STEP, summarised_too=True):
            async for version, body, subjects in self._read(catalog.keys_of(numbers), judge.needs_subjects):
                verdict = judge.decide(body, subjects)
                skipped += verdict is Verdict.SKIPPED
                if verdict is Verdict.DUE:
                    due[body.id] = version
            if now_s() > self._ends_s:
                await settle(numbers[-1])
                return
            if len(due) >= DELETIONS_A_WRITE:
                await settle(numbers[-1])
        await settle(None)

    async def _read(self, keys: list[bytes], with_subjects: bool) -> AsyncIterator[tuple[int, Body, bytes]]:
        """The version, body and subjects of those that are living records of this shard."""
        known = self._state.tenants[self._tenant]
        await asyncio.sleep(0)
        while keys:
            view = self._primary.view(self._tenant)
            keys = [key for key in by_shard(known, keys).get(view.shard, ()) if key not in view.catalog.staged]
            versions, bodies = view.get_bodies(keys, STEP_BYTES, CHUNKS_A_STEP) if keys else ([], [])
            for key, version, body in zip(keys, versions, bodies, strict=False):
                if body and body.label:  # a remote record has none
                    yield version, body, view.catalog.heads[key].subjects if with_subjects else b""
            if keys := keys[len(bodies) :]:
                await asyncio.sleep(0)

    async def _delete(self, versions: dict[str, int]) -> None:
        """By id. One that has changed since it was read waits for the next run."""
        primary, tenant, left = self._primary, self._tenant, list(versions)
        if self._changed_at is None:
            self._count(deleted=len(versions) - (held := self._count_held(left)), held=held)
            return
        while left:
            await primary.propose()  # this process may have missed a change of the rules
            self._require_may_delete()
            heads = (Head(primary.env.digests.of(tenant, "record", name), Kind.RECORD, deleted=True) for name in left)
            drafts = [Item(head, Body(name, "chunk", [], _NO_DETAIL)) for head, name in zip(heads, left, strict=True)]
            terms = [calls.Terms(versions[name], False, cascade=True, rules_at=self._changed_at) for name in left]
            to = primary.replica.number, self._state.position, primary.term, tenant
            seen = primary.last_seqno(primary.slice(tenant))
            call = calls.WriteRecords(*to, seen, calls.Earlier(), drafts, terms, [None] * len(left))
            statuses = [outcome and outcome[0] for outcome in (await write_records(primary, call)).outcomes]
            self._count(deleted=statuses.count("stored"), held=statuses.count("held"))
            if None in statuses or "unavailable" in statuses:
                raise Unavailable("some of the tenant's expired records cannot be deleted now")
            fenced = [name for name, status in zip(left, statuses, strict=False) if status == "fenced"]
            left = fenced + left[len(statuses) :]

    def _count_held(self, names: list[str]) -> int:
        if self._tenant not in self._state.holds.active:
            return 0
        slice_, digest_of = self._primary.slice(self._tenant), self._primary.env.digests.of
        keys = slice_.context.door.current_keys(self._tenant, [digest_of(self._tenant, "record", n) for n in names])
        return len(Holding(slice_.context, self._tenant).kept(filter(None, map(slice_.catalog.readable, keys))))

    async def _expire_artifacts(self, after: bytes, posted_by_ms: int) -> None:
        primary, tenant = self._primary, self._tenant
        slice_ = primary.slice(tenant)
        catalog, deleted, bereft, count = slice_.catalog, list[bytes](), dict[bytes, None](), 0
        undated_ms = self._state.retention.first_ms or self._now_ms

        def is_posted(key: bytes) -> bool:
            return key not in catalog.recipes and key not in catalog.placeholders and bool(catalog.alive(key))

        def posted_ms(key: bytes) -> int:
            return 1000 * artifact_detail(body_of(slice_.stored(key)).detail).posted_s or undated_ms

        def weight_of(key: bytes) -> int:
            return max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key) if is_posted(key) else 0)

        end = after[0] + max(1, BUCKETS * KEYS_A_LISTING // (len(catalog.heads) + 1)) if catalog.artifacts else BUCKETS
        listed = catalog.states(range(after[0], min(end, BUCKETS))) if catalog.artifacts else {}
        due = sorted((key for key in listed if key in catalog.artifact_keys and _place(key) > after), key=_place)
        last = bytes([end]) if end < BUCKETS else None
        is_dry, knows_rules = self._changed_at is None, False
        ahead_ms, latest_ms = self._now_ms + DAY_MS, 0  # the voters are asked only if some post seems to be ahead
        async for keys in paced_by(due, STEP_BYTES, weight_of):
            if not (is_dry or knows_rules) and any(posted_ms(key) <= posted_by_ms for key in filter(is_posted, keys)):
                await primary.propose()  # as for records
                knows_rules = True
            if not (is_dry or latest_ms) and any(posted_ms(key) > ahead_ms for key in filter(is_posted, keys)):
                latest_ms = (await agreed_time(primary.env, self._state)).latest_ms
            await primary.writable()
            for key in filter(is_posted, keys):
                if (at_ms := posted_ms(key)) > latest_ms + DAY_MS and latest_ms:  # by a clock that was ahead
                    redated = with_detail(slice_.stored(key), posted_s=latest_ms // 1000)
                    changes.store(primary, primary.slice(tenant), [redated])
                count += at_ms <= posted_by_ms
                if at_ms <= posted_by_ms and not is_dry:
                    self._require_may_delete()
                    bereft |= catalog.descendants(key)
                    deleted.append(deleting.delete(primary, primary.slice(tenant), key).head.key)
            if now_s() > self._ends_s or len(deleted) >= ARTIFACTS_A_COMMIT:
                last = _place(keys[-1])
                break
        if deleted:
            await deleting.delete_parentless(primary, tenant, bereft)
            await primary.durable(tenant, [*deleted, *bereft])
        self._count(artifacts=count)
        self.progress = replace(self.progress, artifact=last)
        await asyncio.sleep(0)


def _place(artifact: bytes) -> bytes:
    return bytes([bucket_of(artifact)]) + artifact
