"""Logs erasures, and defers those that a legal hold stands in the way of (journal/holds.md).

Whoever proposes sorts the targets by its own copy of the log. If a guard has come since, the proposal is refused, and
they are sorted again. A deferral then owes three things, which any node may see to: a verdict on its guards
(backing.py), the removal of the subject's artifacts and of her records that no hold keeps, and its own erasure once no
hold guards it.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

from efface.api import limits
from efface.base.digests import unpack
from efface.base.errors import Refused, Unavailable
from efface.base.parts import encoded_size, in_parts
from efface.base.tasks import now_s, paced
from efface.cluster.control import commands as c
from efface.cluster.control.guards import DOUBTS_SINCE, GUARDED, LATEST, Deferral
from efface.gate.gate import carried
from efface.server.backing import judge_guards
from efface.server.previewing import TARGETS_A_STEP, Previewing
from efface.shard.guarding import ListUnheld
from efface.shard.jobs.deferred_artifacts import DeleteArtifactsOf
from efface.shard.routing import ask_primary
from efface.shard.writes.backing import Guard

T = TypeVar("T")

SORTING_S = 10.0
VERDICTS = 3  # in one call. A write that renews a guard voids one
DEFERRALS_A_STEP = 1024
PART_BYTES = 256 << 10
_RECORD, _EVERYTHING = c.TARGET_KINDS.index("record"), c.TARGET_KINDS.index("everything")


class Asked(NamedTuple):
    erase: c.Erase
    names: list[str]  # of its targets. One is empty if a loss has taken it
    may_defer: bool = True  # if not, a guard fails the whole proposal


class Deferring(Previewing):
    async def log_erasures(self, asked: Sequence[Asked], *first: c.Command) -> tuple[int, list[c.Defer]]:
        """As `decide`, in one proposal."""

        async def log() -> tuple[int, list[c.Defer]]:
            commands = list(first)
            async for some in paced(asked, TARGETS_A_STEP // 8):
                for each in some:
                    commands += await self._sorted(*each)
            return await self.decide(*commands), [each for each in commands if type(each) is c.Defer]

        return await self._until_unopposed(log)

    async def _until_unopposed(self, step: Callable[[], Awaitable[T]]) -> T:
        deadline_s = now_s() + SORTING_S
        while now_s() < deadline_s:
            try:
                return await step()
            except Refused as refusal:
                if refusal.code != GUARDED:
                    raise
            await self.follower.propose()
        raise Unavailable("legal holds keep coming to guard more of the targets")

    async def _sorted(self, erase: c.Erase, names: list[str], may_defer: bool) -> list[c.Command]:
        key, digests, lowered = erase.tenant, list(unpack(erase.digests)), await self._lowered(erase, names)
        if not (held := await self.held_by(key, digests)):
            return [erase, *_lowering(set(lowered.values()).difference(digests))]
        sought, kinds = erase.sought or {}, erase.kinds
        targets = [
            c.DeferredTarget(each, kinds[n], sought.get(n), lowered.get(n, b"")) for n, each in enumerate(digests)
        ]
        if not may_defer:
            raise Unavailable("a legal hold has come to guard one of the targets")
        if _EVERYTHING in kinds:
            raise Refused(409, "held", "this tenant has a legal hold, so nothing was erased; release it first")
        free, deferred = [t for t in targets if t.digest not in held], [t for t in targets if t.digest in held]
        guards = self.tombstones.guards
        repeated = guards.pending_among(key, list(held), erase.reference, LATEST)
        if len(repeated) < len(held) and guards.count_pending(key) + len(held) - len(repeated) > limits.DEFERRALS:
            problem = f"legal holds would defer over {limits.DEFERRALS:,} targets in this tenant, so nothing was logged"
            raise Refused(413, "too_many_deferrals", problem)
        defer = c.Defer(key, erase.sealed_name, deferred, erase.reference, erase.by)
        return [*self._erasing(key, free, erase.reference, erase.by), defer]

    async def _lowered(self, erase: c.Erase, names: list[str]) -> dict[int, bytes]:
        """By the place of the target. A purger can guess only the ids that are all in one case."""
        found: dict[int, bytes] = {}
        if self.state.outside.covers(erase.tenant):
            async for some in paced(enumerate(names), TARGETS_A_STEP):
                for at, name in ((at, name) for at, name in some if name not in (name.lower(), name.upper())):
                    found[at] = self.digests.of(erase.tenant, c.TARGET_KINDS[erase.kinds[at]], name.lower())
        return found

    def _erasing(self, key: bytes, targets: list[c.DeferredTarget], reference: str | None, by: str) -> list[c.Command]:
        known, digests = self.state.tenants[key], [target.digest for target in targets]
        sought = {at: target.sought for at, target in enumerate(targets) if target.sought is not None}
        fields = key, known.sealed_name, b"".join(digests), bytes(target.kind for target in targets), reference, by
        lowered = {target.lowered for target in targets}.difference(digests, [b""])
        return [c.Erase(*fields, known.subject_match, sought), *_lowering(lowered)] if targets else []

    async def settle_deferrals(self, key: bytes, digests: list[bytes], reference: str | None) -> dict[bytes, list[str]]:
        """Returns the holds of those that are still deferred, once all that they owe is blocked."""
        guards = self.tombstones.guards
        await self._judge(key, lambda: guards.in_doubt(digests, renewed_too=True))
        while True:
            pending = guards.pending_among(key, digests, reference, self.state.position)
            held = await self.held_by(key, [each.target.digest for each in pending])
            if all(each.target.digest in held and not each.is_owed for each in pending):
                await self.acknowledge_deferrals()
                return held
            await self._settle(key, pending)

    async def settle_tenant(self, key: bytes) -> None:
        await self._judge(key, lambda: self.tombstones.guards.all_in_doubt(key))
        await self._settle(key, await self._pending(key))

    async def end_needless_guards(self, key: bytes, digests: list[bytes]) -> None:
        """Of targets that are not to be deferred."""
        if self.state.version >= DOUBTS_SINCE and key in self.state.holds.active:
            await self._judge(key, lambda: self.tombstones.guards.of_records(digests))

    async def _judge(self, key: bytes, guards: Callable[[], list[Guard]]) -> None:
        """What stays in doubt, as while a shard is silent, is left to the voters."""
        for _ in range(VERDICTS):
            if not await judge_guards(self.follower, key, guards()):
                return

    async def acknowledge_deferrals(self) -> None:
        """Another node may have logged what a reply is about to show."""
        await self._announcer.announce(position := self.state.position)
        await self.follower.bundled(position)

    async def _pending(self, key: bytes) -> list[Deferral]:
        found, after = list[Deferral](), (b"", "")
        while page := self.tombstones.guards.pending(key, after, DEFERRALS_A_STEP):
            found += page
            after = page[-1].target.digest, page[-1].reference or ""
            await asyncio.sleep(0)
        return found

    async def _settle(self, key: bytes, pending: list[Deferral]) -> None:
        held = await self.held_by(key, [each.target.digest for each in pending])
        for part in self._in_parts(key, (each for each in pending if each.target.digest not in held)):
            await self._until_unopposed(partial(self._end, key, part))
        owed = _by_asker(each for each in pending if each.is_owed and each.target.digest in held)
        for (reference, by), targets in owed.items():
            async for some in paced(targets, DEFERRALS_A_STEP):
                subjects = b"".join(target.digest for target in some)
                await self._until_unopposed(partial(self._erase_unheld, key, subjects, reference, by))

    def _in_parts(self, key: bytes, deferrals: Iterable[Deferral]) -> Iterable[list[Deferral]]:
        """Each may need a command of its own."""
        command_bytes = len(self.state.tenants[key].sealed_name) + 64
        return in_parts(deferrals, PART_BYTES, lambda each: command_bytes + encoded_size(each))

    async def _end(self, key: bytes, deferrals: list[Deferral], release: c.ReleaseHold | None = None) -> None:
        """Erases those that no hold guards, or only the one that is released in the same entry."""
        held = await self.held_by(key, [each.target.digest for each in deferrals], but=release.hold if release else b"")
        commands: list[c.Command] = [release] if release else []
        for (reference, by), targets in _by_asker(each for each in deferrals if each.target.digest not in held).items():
            commands += self._erasing(key, targets, reference, by)
        if commands:
            await self.decide(*commands, c.EndDeferrals(key))

    async def log_release(self, release: c.ReleaseHold) -> None:
        """Its entry has as many of the erasures as fit."""
        pending = await self._pending(key := release.tenant)
        held = await self.held_by(key, [each.target.digest for each in pending], but=release.hold)
        first = next(iter(self._in_parts(key, (each for each in pending if each.target.digest not in held))), [])
        await self._until_unopposed(partial(self._end, key, first, release))

    async def _erase_unheld(self, key: bytes, subjects: bytes, reference: str | None, by: str) -> None:
        seen, is_whole = self.state.position, False
        while not is_whole and (known := self.living(key)):
            most = max(1, limits.TARGETS // len(known.shards))
            listed = await self._ask_all(carried(self.state.position), known, ListUnheld, key, subjects, most)
            if records := [record for some in listed for record in some]:
                await self._erase_records(key, records, reference, by)
            is_whole = all(len(some) < most for some in listed)
        if self.state.version >= DeleteArtifactsOf.since and (known := self.living(key)):
            await ask_primary(self.follower, known.shards[0], DeleteArtifactsOf, key, subjects)
        await self.follower.propose(c.UnheldErased(key, subjects, seen))

    async def _erase_records(self, key: bytes, records: list[bytes], reference: str | None, by: str) -> None:
        """One that a write has guarded, and not yet changed, is deferred itself until that guard is judged."""
        held = await self.held_by(key, records) if self.state.version >= DOUBTS_SINCE else {}
        targets = [c.DeferredTarget(record, _RECORD, None, b"") for record in records]
        commands = self._erasing(key, [each for each in targets if each.digest not in held], reference, by)
        if guarded := [each for each in targets if each.digest in held]:
            commands.append(c.Defer(key, self.state.tenants[key].sealed_name, guarded, reference, by))
        await self.decide(*commands)
        if guarded:
            await self.settle_deferrals(key, list(held), reference)


def _lowering(digests: set[bytes]) -> list[c.Command]:
    return [c.LogLowered(b"".join(sorted(digests)))] if digests else []


def _by_asker(deferrals: Iterable[Deferral]) -> dict[tuple[str | None, str], list[c.DeferredTarget]]:
    found: dict[tuple[str | None, str], list[c.DeferredTarget]] = {}
    for each in deferrals:
        found.setdefault((each.reference, each.by), []).append(each.target)
    return found
