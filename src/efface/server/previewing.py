"""What an erasure would reach, and what it would leave."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from msgspec import UNSET

from efface.api import limits
from efface.api import schemas as s
from efface.api.limits import LEFT_LISTED
from efface.base.aliases import AliasDigests, alias_digest
from efface.base.digests import DIGEST_BYTES, Named
from efface.base.errors import Internal, Overloaded, Refused, Unavailable
from efface.base.hidden_records import hidden_key
from efface.base.near import sought_forms, sought_in_text
from efface.base.net.rpc import Address, Call
from efface.base.read_index import ReadIndex
from efface.base.tasks import attempt, paced, results_of
from efface.cluster.control.guards import DOUBTS_SINCE, LATEST
from efface.cluster.control.model import Tenant
from efface.erasure.calls import MayHaveLost, TookRecords
from efface.erasure.cursors import bad_cursor, foreign_cursor
from efface.server.backing import GUARDS_A_STEP, ask_primaries
from efface.server.front import Front
from efface.server.other_subjects import count_other_subjects
from efface.shard import calls
from efface.shard.listed import ListedSize
from efface.shard.near import ReadAliases
from efface.shard.routing import across_moves

T = TypeVar("T")

PREVIEW_S = 30.0
MATCHED_S = 3.0
DOUBTED_S = 0.5  # an acknowledgement waits for it
TARGETS_A_STEP = 256
_CURSOR_CHECK_BYTES = 4  # of the target's digest, which differs between clusters


class Previewing(Front):
    async def preview(self, grant: s.Grant, tenant: str, request: s.Preview, at: ReadIndex) -> s.Reaches:
        key = self.tenant_key(tenant)
        questions: list[calls.Question] = []
        async for targets in paced(request.targets, TARGETS_A_STEP):
            for target in targets:
                self.names.check_asked(key, target.subject, f"`targets[{len(questions)}].subject`")
                questions.append(self._question(key, target))
        await self._add_aliases(at, key, questions)
        reaches = await self.survey(at, key, questions, lists=grant.has_any(("erase",)))
        held = await self.would_defer(key, [question.target for question in questions])
        for question, reach in zip(questions, reaches.results, strict=True) if held else ():
            reach.held_by = held.get(question.target, [])
        if erased := [place for place, reach in enumerate(reaches.results) if reach.erased]:
            asked, digests = [request.targets[place] for place in erased], [questions[place].target for place in erased]
            found = await self.doubted(key, asked, digests, await self.matched(key, digests))
            for place, matched in zip(erased, found, strict=True):
                reaches.results[place].found = matched
            shown = [self.names.digest(key, "everything"), *digests]
            await self.follower.bundled(position := self.tombstones.newest(shown))
            await self.follower.unrivalled(position)
        return reaches

    async def held_by(self, key: bytes, digests: list[bytes], but: bytes = b"") -> dict[bytes, list[str]]:
        """The ids of the holds of each target whose erasure must be deferred, or of its share of `HOLDS_LISTED`."""
        found, active = dict[bytes, list[str]](), self.state.holds.active
        if key in active and digests:
            most = max(1, limits.HOLDS_LISTED // len(digests))
            async for some in paced(digests, 4 * TARGETS_A_STEP):
                held = self.tombstones.guards.held_by(self.state, key, some, LATEST, but)
                for digest, holds in held.items():
                    found[digest] = sorted(active[key][hold].id for hold in holds[:most])
        return found

    async def would_defer(self, key: bytes, digests: list[bytes]) -> dict[bytes, list[str]]:
        """As `held_by`, without the guards that a deferral would find unbacked and end."""
        held = await self.held_by(key, digests)
        asked = sorted(held.keys() - {self.names.digest(key, "everything")}) if held else []
        with suppress(TimeoutError):
            async with asyncio.timeout(MATCHED_S):
                async for some in paced(asked if self.state.version >= DOUBTS_SINCE else (), GUARDS_A_STEP):
                    guards = self.tombstones.guards.of_records(some)
                    for digest, hold in (await ask_primaries(self.follower, key, guards))[1] if guards else ():
                        known = self.state.holds.get(key, hold)
                        held[digest] = [each for each in held[digest] if known and each != known.id]
        return {digest: holds for digest, holds in held.items() if holds}

    def _question(self, tenant: bytes, target: s.Target) -> calls.Question:
        question = self._near_question(tenant, target)
        if target.subject:
            question.address = self.sought(tenant, target.subject)
            question.sought = self.names.spelling(tenant, sought) if (sought := sought_in_text(target.subject)) else ""
        return question

    def _near_question(self, tenant: bytes, target: s.Target) -> calls.Question:
        question = calls.Question(self.names.digest(tenant, target.kind, target.name))
        if target.subject:
            question.forms = sorted(sought_forms(target.subject))
            question.alias = alias_digest(self.digests, tenant, target.subject)
        return question

    async def _add_aliases(self, at: ReadIndex, key: bytes, questions: list[calls.Question]) -> None:
        aliases = await self.aliases_of(at, key, [question.target for question in questions])
        for question in questions if aliases else ():
            question.as_subjects = aliases.get(question.target, AliasDigests()).as_subjects

    async def aliases_of(self, at: ReadIndex, key: bytes, subjects: list[bytes]) -> dict[bytes, AliasDigests]:
        """Of those who have any. Only the shards that own their hidden records are asked."""
        if not (subjects and key in self.state.aliased_at and self.state.version >= 8 and (known := self.living(key))):
            return {}

        def ask() -> Awaitable[list[dict[bytes, bytes]]]:
            shards = sorted({known.shard_of(hidden_key(subject)) for subject in subjects})
            return self._ask_each(at, shards, ReadAliases, key, b"".join(subjects))

        found = dict[bytes, AliasDigests]()
        for answer in await across_moves(self.follower, known, ask):
            async for some in paced(answer.items(), TARGETS_A_STEP):
                found |= {subject: AliasDigests.decode(stored) for subject, stored in some}
        return found

    def sought(self, tenant: bytes, subject: str) -> bytes:
        """The digest by which mentions of a subject are found. It is empty unless that is an address or a number."""
        return self.names.digest(tenant, "subject", sought) if (sought := sought_in_text(subject)) else b""

    async def near(self, tenant: str, request: s.Preview, at: ReadIndex) -> s.NearIds:
        key, questions = self.tenant_key(tenant), list[calls.Question]()
        async for targets in paced(request.targets, TARGETS_A_STEP):
            questions += (self._near_question(key, target) for target in targets)
        await self._add_aliases(at, key, questions)
        known, found = self.living(key), list[list[str]]()
        by_shard = await self._ask_all(at, known, calls.ListNear, key, questions) if known else []
        async for places in paced(range(len(questions)), TARGETS_A_STEP):
            found += [sorted({name for near in by_shard for name in near[place]})[:LEFT_LISTED] for place in places]
        return s.NearIds(found)

    async def survey(self, at: ReadIndex, key: bytes, questions: list[calls.Question], lists: bool) -> s.Reaches:
        def ask(homes: list[calls.Previewed]) -> Callable[..., Call[calls.Previewed]]:
            counted = b"".join(home.summaries for home in homes)
            return partial(calls.Preview, tenant=key, questions=questions, listed=LEFT_LISTED * lists, counted=counted)

        known, tenant = self.living(key), self.state.tenants.get(key)
        by_shard = await self._ask_homes_first(at, known, ask) if known else []
        targets = [question.target for question in questions]
        erased = set(targets) if tenant and tenant.gone else self.tombstones.among(targets, self.state.position)
        results, (*others, all_others) = [], await count_other_subjects(by_shard, len(targets))
        size = ListedSize()
        async for some in paced(list(enumerate(targets)), max(1, TARGETS_A_STEP // max(1, len(by_shard)))):
            for n, target in some:
                results.append(reach := _sum([part.each[n] for part in by_shard], others[n], target in erased, lists))
                size.add_ids([*(reach.near or ()), *(reach.mentions or ()), *(reach.named_artifacts or ())])
        whole = _sum([part.together for part in by_shard], all_others, False, False)
        taken = whole.records, whole.chunks, whole.artifacts, whole.other_subjects
        losses = whole.shared_records, whole.lost_artifacts, whole.lost_shared_artifacts
        left = whole.mentions_count, whole.named_artifacts_count
        total = s.ReachTotals(len(set(targets)), *taken, *left, *losses, whole.deleted_records)
        return s.Reaches(
            results,
            total,
            unknown_tenant=not (tenant and tenant.shards),
            shared_records=listed_ids((name for part in by_shard for name in part.shared), lists),
            lost_artifacts=listed_ids((name for part in by_shard for name in part.lost), lists),
            lost_shared_artifacts=listed_ids((name for part in by_shard for name in part.lost_shared), lists),
            unread_stores=sorted(self.state.outside.of(key)),  # even a running purger reads new rows only daily
        )

    async def matched(self, key: bytes, targets: list[bytes]) -> list[bool | None]:
        """Whether each target has or had records, which its tombstone does not change. None if a shard cannot say.

        One replica of each shard is asked, once: an erasure asks this, and must cost a busy store no second try.
        """
        tenant, before = self.state.tenants.get(key), self.state.position
        if tenant is None or not tenant.shards:
            return [False] * len(targets)

        async def ask(shard: int) -> Sequence[bool | None]:
            call = calls.Matched(shard, self.state.position, key, targets)
            for node in self.readers.candidates(shard)[:1]:
                try:
                    return await self.env.net.call(self.env.store_of(node, shard), call, MATCHED_S)
                except Refused:
                    pass
                except Unavailable:
                    self.readers.shun(node)  # so that the next call asks another
            return [None] * len(targets)

        by_shard = await asyncio.gather(*map(ask, tenant.shards))
        whole = self.names.digest(key, "everything")
        found = [
            True if target == whole or True in answers else None if tenant.gone or None in answers else False
            for target, *answers in zip(targets, *by_shard, strict=True)
        ]
        # Stubs forget a person once her erasure is complete, and the ledger then knows what it took.
        unmatched = [target for target, each in zip(targets, found, strict=True) if not each]
        if erased := self.tombstones.among(unmatched, before):
            took = await attempt(self.ask_coordinator(TookRecords(self.state.position, None, sorted(erased))))
            known = {target: None if took is None else took[target] for target in erased}
            return [
                each if known.get(target, False) is False else known[target]
                for target, each in zip(targets, found, strict=True)
            ]
        return found

    async def doubted(
        self, key: bytes, targets: list[s.Target], digests: list[bytes], found: Sequence[bool | None]
    ) -> Sequence[bool | None]:
        """What erased targets have `matched`, with None where the ledger cannot rule out that they had records."""
        if self.state.outside.covers(key):  # a purger may yet find rows that have no keys
            return [each or None for each in found]
        if False not in found or not (self.state.tenants[key].shards or self.state.losses.latest_at):
            return found
        call = MayHaveLost(self.state.position, key)
        answer = await attempt(self.env.net.call(Address(self.env.node, "coordinator"), call, DOUBTED_S))
        is_bereft, after = answer or (True, None)
        if is_bereft:
            return [each or None for each in found]
        if self.state.tenants[key].redacted_at:
            dropped = self.tombstones.redactions.dropped(digests, self.state.position)
            found = [(each or None) if digest in dropped else each for digest, each in zip(digests, found, strict=True)]
        if after is None:
            return found
        earlier = self.tombstones.among(digests, min(after, self.state.position))
        return [
            (each or None) if target.subject and digest not in earlier else each
            for target, digest, each in zip(targets, digests, found, strict=True)
        ]

    async def lineage(self, tenant: str, request: s.LineageQuery, at: ReadIndex) -> s.Lineage:
        key = self.tenant_key(tenant)
        self.names.check_asked(key, request.subject, "`subject`")
        kind: Named = "subject" if request.subject else "record" if request.record else "artifact"
        target = self.names.digest(key, kind, request.subject or request.record or request.artifact or "")
        after = _key_in(request.cursor, target)
        if (known := self.living(key)) is None:
            return s.Lineage([], [], 0, s.LineageTotals(0, 0, 0, 0), None)
        await self._add_aliases(at, key, questions := [calls.Question(target)])
        page = partial(calls.ListReached, tenant=key, target=target, after=after, limit=request.limit + 1)
        ask = partial(page, as_subjects=questions[0].as_subjects)
        surveyed, pages = await asyncio.gather(
            self.survey(at, key, questions, lists=False),
            self._ask_homes_first(at, known, lambda _: ask),
        )
        [reach], rows = surveyed.results, sorted({row.key: row for page in pages for row in page}.values())
        shown = rows[: request.limit]
        records, artifacts = [row for row in shown if not row.is_artifact], [row for row in shown if row.is_artifact]
        held = {} if request.artifact else await self.would_defer(key, [target])
        replicas = max(len(self.state.shards[shard].holders) for shard in known.shards)
        return s.Lineage(
            records=[row.id for row in records],
            artifacts=[row.id for row in artifacts],
            other_subjects=reach.other_subjects,
            totals=s.LineageTotals(
                *(reach.records, reach.chunks, reach.artifacts, replicas * (reach.records + reach.artifacts)),
                *(reach.shared_records, reach.lost_artifacts, reach.lost_shared_artifacts),
            ),
            next=(target[:_CURSOR_CHECK_BYTES] + shown[-1].key).hex() if len(rows) > len(shown) else None,
            shared_records=[row.id for row in records if row.is_shared],
            lost_artifacts=[row.id for row in artifacts if row.is_lost],
            lost_shared_artifacts=[row.id for row in artifacts if row.is_shared],
            held_by=held.get(target, UNSET),
        )

    async def _ask_all(self, at: ReadIndex, tenant: Tenant, kind: Callable[..., Call[T]], *fields: Any) -> list[T]:
        return await across_moves(self.follower, tenant, lambda: self._ask_each(at, tenant.shards, kind, *fields))

    async def _ask_homes_first(
        self, at: ReadIndex, tenant: Tenant, kind_after: Callable[[list[T]], Callable[..., Call[T]]]
    ) -> list[T]:
        """In this order no summary is missed (shard/spread/handover.py). A call may depend on the answers so far."""

        async def ask() -> list[T]:
            homes = await self._ask_each(at, tenant.shards[1:], kind_after([]))
            return await self._ask_each(at, tenant.shards[:1], kind_after(homes)) + homes

        return await across_moves(self.follower, tenant, ask)

    async def _ask_each(
        self, at: ReadIndex, shards: Sequence[int], kind: Callable[..., Call[T]], *fields: Any
    ) -> list[T]:
        try:
            return await results_of(
                self.readers.read(at, shard, kind, *fields, timeout_s=PREVIEW_S) for shard in shards
            )
        except (Overloaded, Internal):
            raise
        except Unavailable:
            raise Unavailable("a shard of this tenant cannot answer now, and a preview is never partial") from None


def listed_ids(ids: Iterable[str], lists: bool) -> list[str] | None:
    return sorted(ids)[:LEFT_LISTED] if lists else None


def _sum(parts: Sequence[calls.Reached], other_subjects: int, erased: bool, lists: bool) -> s.Reach:
    near = {name for part in parts for name in part.near}
    return s.Reach(
        records=sum(part.records for part in parts),
        deleted_records=sum(part.deleted for part in parts),
        chunks=sum(part.chunks for part in parts),
        artifacts=sum(part.artifacts for part in parts),
        other_subjects=other_subjects,
        shared_records=sum(part.shared for part in parts),
        lost_artifacts=sum(part.lost for part in parts),
        lost_shared_artifacts=sum(part.lost_shared for part in parts),
        erased=erased,
        near=listed_ids(near, lists),
        near_count=len(near),
        mentions=listed_ids((name for part in parts for name in part.mentions), lists),
        mentions_count=sum(part.mentions_count for part in parts),
        named_artifacts=listed_ids((name for part in parts for name in part.named), lists),
        named_artifacts_count=sum(part.named_count for part in parts),
    )


def _key_in(cursor: str | None, target: bytes) -> bytes:
    if cursor is None:
        return b""
    try:
        packed = bytes.fromhex(cursor)
    except ValueError:
        raise bad_cursor() from None
    if len(packed) != _CURSOR_CHECK_BYTES + DIGEST_BYTES:
        raise bad_cursor()
    if packed[:_CURSOR_CHECK_BYTES] != target[:_CURSOR_CHECK_BYTES]:
        raise foreign_cursor()
    return packed[_CURSOR_CHECK_BYTES:]
