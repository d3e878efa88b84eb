"""Placing, listing and releasing legal holds (journal/holds.md)."""

from collections.abc import Awaitable, Callable
from functools import cached_property, partial
from typing import NoReturn

from msgspec.structs import asdict

from efface.api import holds as h
from efface.api import limits
from efface.api import schemas as s
from efface.api.requests import checked_id
from efface.base.digests import united, unpack
from efface.base.errors import Refused, Unavailable
from efface.base.read_index import ReadIndex
from efface.base.references import ReferenceText
from efface.base.tasks import attempt, attempt_all_for_client, every, paced
from efface.cluster.control import commands as c
from efface.cluster.control.holds import Hold
from efface.erasure.cursors import bad_cursor
from efface.proof.documents import rfc3339
from efface.server.front import not_found
from efface.server.held_aliases import HeldAliases, Links, leading_to
from efface.server.hold_order import HoldOrder, page_of, places_of
from efface.server.naming import DEFAULT_MATCH
from efface.server.previewing import TARGETS_A_STEP
from efface.shard.guarding import Found, GuardRecords
from efface.shard.routing import across_moves, ask_primary

LOOK_S = 10.0
TENANTS_A_STEP = 1024


class Holds(HeldAliases):
    async def put_hold(
        self, grant: s.Grant, tenant: str, hold_id: str, request: h.NewHold, at: ReadIndex
    ) -> h.PlacedHold:
        key, hold_id, asked = self.tenant_key(tenant), _checked(hold_id), s.Erase(request.targets)
        asked.reference, hold = hold_id, self.digests.of(key, "hold", hold_id)
        await self._check_targets(key, asked)
        await self._check_reference(asked, "the hold's id")
        await self._check_capitals(key, asked)
        await self._digests_of(key, asked)  # it may refuse
        if key not in self.state.tenants:  # as for an erasure
            await self.follower.propose(c.PutTenant(key, self.sealer.seal_name(tenant), 0, 0, DEFAULT_MATCH))
        digests = await self._digests_of(key, asked)
        fingerprint = self.digests.of(key, "hold", b"".join(sorted(set(digests))).hex())
        as_aliases = await self.as_aliases(key, request.targets, digests)
        if not (self.state.holds.get(key, hold) or hold in self.state.holds.released):
            await self.refuse_if_erased(grant)
            if len(self.state.holds.active.get(key, ())) >= limits.HOLDS:
                raise Refused(413, "too_many_holds", f"this tenant has {limits.HOLDS:,} holds; release some first")
            owners = await self._owners(key, ReferenceText(hold_id, len(digests)), as_aliases)
            targets = b"".join(sorted({*digests} - self._erased_among(key, digests)))
            targets += b"".join(as_aliases.values()) if self.state.version >= 8 else b""
            named = key, self.state.tenants[key].sealed_name, hold, hold_id, fingerprint
            whole = self.names.digest(key, "everything")
            last = self.names.match(key), self.state.tenants[key].erased_at
            await self.decide(c.PlaceHold(*named, targets, owners, whole, self.env.wall_ms(), grant.id, *last))
        if (await self._unreleased(key, hold)).fingerprint != fingerprint:
            raise Refused(409, "hold_differs", "a hold with this id has other targets; place another for more")
        await self.follower.propose_each(self.more_targets(key, hold, as_aliases.values()))  # of version 7's holds
        found, links = await self._bring_into_force(key, hold)
        shown = self._described(key, hold, await self._unreleased(key, hold), self.tombstones.guards.breached())
        owners_of = self.tombstones.guards.placed(hold).owners
        matched = leading_to({digest for each in found for digest in each.matched}, owners_of, as_aliases, links)
        if is_known := bool(self.state.tenants[key].shards):
            matched.add(self.names.digest(key, "everything"))
        erased = (
            self._erased_among(key, digests)
            .union(*(each.erased for each in found))
            .difference(owners_of, leading_to(set(links), as_aliases))
        )
        return h.PlacedHold(
            **asdict(shown),
            already_erased=[n for n, digest in enumerate(digests) if digest in erased],
            unmatched=[n for n, digest in enumerate(digests) if digest not in matched and digest not in erased],
            unknown_tenant=not is_known,
        )

    def _erased_among(self, key: bytes, digests: list[bytes]) -> set[bytes]:
        return set(digests) if self.state.tenants[key].gone else self.tombstones.among(digests, self.state.position)

    async def _owners(self, key: bytes, hold_id: ReferenceText, as_aliases: Links) -> Links:
        owners = await self.owners_of(key, sorted(set(unpack(b"".join(as_aliases.values())))))
        await _check_owners(hold_id, {name for its in owners.values() for name in its.values()})
        found = Links()
        async for some in paced(as_aliases.items() if owners else (), TARGETS_A_STEP):
            for target, aliases in some:
                if its := {owner for alias in unpack(aliases) for owner in owners.get(alias, ())}:
                    found[target] = b"".join(sorted(its))
        return found

    async def _unreleased(self, key: bytes, hold: bytes) -> Hold:
        if known := self.state.holds.get(key, hold):
            return known
        await self.follower.bundled(self.state.position)
        raise Refused(409, "hold_released", "the hold with this id has been released; give another id")

    async def _bring_into_force(self, key: bytes, hold: bytes) -> tuple[list[Found], Links]:
        while True:
            found, links = await self._guard(key, hold), await self.links_of(key, hold)
            if not (more := self.more_targets(key, hold, links.values())):
                await self.decide(c.HoldInForce(key, hold))
                return found, links
            await self.follower.propose_each(more)

    async def guard_with_aliases(self, key: bytes, subject: bytes, as_subjects: bytes) -> None:
        """Once her aliases have made her a target, or have become targets themselves."""
        await self.follower.propose()
        holds = self.tombstones.guards.of([subject], self.state.position, only_targets=True).get(subject, [])
        for hold in (hold for hold in holds if self.state.holds.get(key, hold)):
            await self._guard(key, hold, united(subject, as_subjects))
        await self.acknowledge_deferrals()

    async def _guard(self, key: bytes, hold: bytes, only: bytes = b"") -> list[Found]:
        known = self.state.tenants[key]

        async def ask() -> list[Found]:
            shards = () if known.gone else known.shards
            answers = await attempt_all_for_client(
                ask_primary(self.follower, n, GuardRecords, key, hold, only) for n in shards
            )
            if silent := [str(shard) for shard, answer in zip(shards, answers, strict=True) if answer is None]:
                problem = f"shard {', '.join(silent)} has yet to guard its records"
                its = map(self.state.shards.__getitem__, shards)
                if awaited := {node for shard in its for node in shard.unmerged if node in shard.holders}:
                    problem += f" ({', '.join(sorted(awaited))} may have earlier writes, and must return or be revoked)"
                raise Unavailable(f"{problem}, so the hold is not yet in force; send it again")
            found = [answer for answer in answers if answer is not None]
            await self.follower.reach(max((each.position for each in found), default=0))
            return found

        return await across_moves(self.follower, known, ask)

    def _described(self, key: bytes, hold: bytes, known: Hold, breached: set[bytes]) -> h.Hold:
        deferred = self.tombstones.guards.count_deferred(key, hold, known.has_everything)
        tenant = self.sealer.open_name(self.state.tenants[key].sealed_name)
        is_breached = known.is_breached or hold in breached
        return h.Hold(known.id, tenant, rfc3339(known.placed_ms), deferred, known.is_in_force, is_breached)

    @cached_property
    def _hold_order(self) -> HoldOrder:
        return HoldOrder(self.follower)

    async def list_holds(self, request: h.HoldsQuery) -> h.Holds:
        tenant = request.tenant and self.tenant_key(request.tenant)
        places = places_of(self.state.holds, [tenant]) if tenant else self._hold_order.places
        page = page_of(places, _place_in(request.cursor), request.limit + 1)
        shown, breached = list[h.Hold](), self.tombstones.guards.breached()
        async for [(_, hold, key)] in paced(page[: request.limit], 1):
            if known := self.state.holds.get(key, hold):
                shown.append(self._described(key, hold, known, breached))
        if shown:
            await self.follower.bundled(self.state.position)
        last = page[request.limit - 1] if len(page) > request.limit else None
        return h.Holds(shown, f"{last[0]}-{last[1].hex()}" if last else None)

    async def release_hold(self, grant: s.Grant, tenant: str, hold_id: str) -> h.Released:
        hold = self.digests.of(key := self.tenant_key(tenant), "hold", hold_id.strip())
        if known := self.state.holds.get(key, hold):
            await self.log_release(c.ReleaseHold(key, self.state.tenants[key].sealed_name, hold, known.id, grant.id))
        elif hold not in self.state.holds.released:
            raise not_found("hold")
        await self.settle_tenant(key)
        await self.follower.propose()  # another node may have erased some of them
        erasures = self.tombstones.guards.freed_by(hold, position := self.state.position)
        await self.acknowledge_deferrals()
        if erasures:
            await self._outlast_predecessor(position)
        return h.Released([digest.hex() for digest in erasures])

    async def keep_finishing(self) -> NoReturn:
        """What a call has left undone for two looks, as when its node died. Each voter does so: repeats do no harm."""
        holds, settled, noticed = self.state.holds, dict[bytes, int](), set[bytes]()

        async def settle(key: bytes, position: int) -> None:
            await self.settle_tenant(key)
            settled[key] = position

        async def look() -> None:
            nonlocal noticed
            if self.env.me.slot or self.env.node not in self.state.control or not self.follower.booted:
                return
            doubted = self.tombstones.guards.doubted_tenants() if holds.active else set()
            unsettled = doubted.union(key for key, at in holds.deferred_at.items() if settled.get(key) != at)
            due: dict[bytes, Callable[[], Awaitable[object]]] = {
                key: partial(settle, key, holds.deferred_at.get(key, 0)) for key in sorted(unsettled)
            }
            async for keys in paced(list(holds.active), TENANTS_A_STEP):
                waiting = (
                    (key, hold)
                    for key in keys
                    for hold, its in holds.active.get(key, {}).items()
                    if not its.is_in_force
                )
                due |= {hold: partial(self._bring_into_force, key, hold) for key, hold in waiting}
            earlier, noticed = noticed, set(due)
            async for [each] in paced(filter(earlier.__contains__, due), 1):
                await attempt(due[each]())

        await every(LOOK_S, look)


async def _check_owners(hold_id: ReferenceText, names: set[str]) -> None:
    async for some in paced(filter(None, names), TARGETS_A_STEP):
        if any(map(hold_id.holds, some)):
            problem = "the hold's id holds the id of a subject whose alias is a target, and is kept for ever"
            raise Refused(400, "bad_reference", f"{problem}; give a case number that does not")


def _checked(hold_id: str) -> str:
    try:
        return checked_id(hold_id)
    except ValueError as error:
        raise Refused(400, "invalid_request", str(error)) from None


def _place_in(cursor: str | None) -> tuple[int, bytes]:
    if cursor is None:
        return -1, b""
    try:
        placed_ms, hold = cursor.split("-")
        return int(placed_ms), bytes.fromhex(hold)
    except ValueError:
        raise bad_cursor() from None
