"""Aliases, and privacy requests that name a person across tenants (journal/requests.md)."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import chain
from typing import TypeVar, get_args

import msgspec

from efface.api import limits
from efface.api import requests as r
from efface.api import schemas as s
from efface.base.admission import Admission, Limit
from efface.base.aliases import AliasDigests, contact_in
from efface.base.digests import unpack
from efface.base.errors import Internal, Overloaded, Refused, Unavailable
from efface.base.hidden_records import hidden_key
from efface.base.near import sought_forms
from efface.base.net.rpc import Call
from efface.base.read_index import ReadIndex
from efface.base.references import ReferenceText
from efface.base.spellings import names_several
from efface.base.tasks import attempt, attempt_all_for_client, now_s, paced, results_of
from efface.cluster.control import commands as c
from efface.cluster.control.requests import TAKEN, Logged
from efface.erasure.calls import FindUnfinished, GetStates
from efface.proof.documents import rfc3339
from efface.server.deferring import Asked
from efface.server.front import not_found
from efface.server.holds import Holds
from efface.server.naming import several_people
from efface.server.noting import WRITE_WAIT_S
from efface.server.previewing import TARGETS_A_STEP
from efface.server.unread_rows import UnreadRows
from efface.shard.calls import ListNear, Question
from efface.shard.matching import CountRecordsOf, Found, MatchSubjects, only_tenant
from efface.shard.routing import MOVED_S, ask_primary
from efface.shard.writes.aliases import SetAliases

T = TypeVar("T")

ANSWER_S = 5.0  # besides the time for its looks
TENANT_S, LOOK_S = 30e-6, 10e-6  # for each tenant, and for each id in it. A busy core takes half of that
NAMES_A_STEP = 32
# They leave half of the urgent allowance (server/http/capacity.py) to plain erasures.
UNDER_WAY = Limit("privacy requests", places=256, patience_s=0.0)
# A match needs every shard's answer, so it waits here, where a refusal wastes none. A place is a millisecond of looks.
MATCHING = Limit("matches", places=1000, patience_s=5.0)
LEAST_MATCH_MS = 60
TENANTS_AT_ONCE = 16


@dataclass
class _Matched:
    subjects: dict[bytes, dict[bytes, str]] = field(default_factory=dict)  # by tenant, as in `matching.Found`
    owners: dict[tuple[bytes, int], set[bytes]] = field(default_factory=dict)  # by tenant and requested id
    near: set[bytes] = field(default_factory=set)
    erased: dict[bytes, tuple[bytes, str]] = field(default_factory=dict)  # as in `matching.Matched`
    dotless: dict[bytes, int] = field(default_factory=dict)  # by subject, the requested id that may be her capitals
    aliases: dict[bytes, AliasDigests] = field(default_factory=dict)  # by subject

    def add(self, tenant: bytes, found: Found) -> None:
        for digest, name in found.subjects.items():
            its = self.subjects.setdefault(tenant, {})
            its[digest] = its.get(digest) or name
        for place, owners in found.owners.items():
            self.owners.setdefault((tenant, place), set()).update(owners)
        self.near.update(found.near)
        self.dotless |= {digest: place for place, its in found.dotless.items() for digest in its}

    def check_capitals(self) -> None:
        """`I` is folded to `i`, but is the capital of the dotless i too. So it could take the wrong person."""
        if unnamed := set(self.dotless).difference(*self.subjects.values()):
            problem = f"`subjects[{min(map(self.dotless.__getitem__, unnamed))}]` may be the capitals of an address"
            raise Refused(400, "bad_address", f"{problem} that is stored with a dotless i; give it in lower case")

    @property
    def is_ambiguous(self) -> bool:
        return any(len(owners) > 1 for owners in self.owners.values())

    @property
    def count(self) -> int:
        return sum(map(len, self.subjects.values()))


class Requests(UnreadRows, Holds):
    async def put_aliases(self, grant: s.Grant, tenant: str, request: r.Aliases) -> r.AliasesResult:
        _check_single(["`subject`"], [request.subject])
        _check_single((f"`aliases[{at}]`" for at in range(len(request.aliases))), request.aliases)
        self.names.spelling(key := self.tenant_key(tenant), request.subject)  # it may refuse
        known = await self.ensure_tenant(key, self.sealer.seal_name(tenant), 0)
        subject, name = self.names.digest(key, "subject", request.subject), self.names.spelling(key, request.subject)
        digests = AliasDigests.of(self.digests, key, self.names.match(key), request.aliases)
        aliases = digests.encode()
        if aliases and not known.gone:
            if key not in self.state.aliased_at:
                await self.follower.propose(c.UsesAliases(key))
            await self.follower.bundled(self.state.aliased_at[key])
        deadline_s = now_s() + MOVED_S
        while not known.gone:
            if (shard := known.writer_of(hidden_key(subject))) is not None:
                fields = key, subject, name, aliases, request.revision
                status = await ask_primary(self.follower, shard, SetAliases, *fields)
                if status == "erased":
                    break
                if status == "held":
                    await self.guard_with_aliases(key, subject, digests.as_subjects)
                    status = "stored"
                if status == "stored":
                    await self._log_if_deferred(key, subject, digests)
                if status != "moving":
                    return r.AliasesResult(status)
            if now_s() > deadline_s:
                raise Unavailable("the tenant's records are being moved between its shards")
            self.follower.chase(self.state.position + 1)
            await self.follower.changed.wait(0.1)
        await self.follower.bundled(known.erased_at)
        if note := self.note_call(grant, "put_aliases", tenant, 1):  # it tells who is erased
            await attempt(self.until_noted(note, WRITE_WAIT_S))
        return r.AliasesResult("erased")

    async def _log_if_deferred(self, key: bytes, subject: bytes, aliases: AliasDigests) -> None:
        """Her deferral has logged only the aliases that she had then."""
        if self.state.version >= 8 and key in self.state.holds.deferred_at:
            is_deferred = self.tombstones.guards.deferred(key, [subject], self.state.position)
            if is_deferred and (commands := await self.aliases_to_log({subject: aliases})):
                await self.decide(*commands)

    @cached_property
    def _request_lines(self) -> dict[Limit, Admission]:
        return {limit: Admission(limit) for limit in (UNDER_WAY, MATCHING)}

    async def create_request(self, grant: s.Grant, request: r.NewRequest, at: ReadIndex) -> r.RequestStatus | r.Matches:
        async with self._request_lines[UNDER_WAY].place(grant.tenant):
            return await self._answer_request(grant, request, at)

    async def _answer_request(
        self, grant: s.Grant, request: r.NewRequest, at: ReadIndex
    ) -> r.RequestStatus | r.Matches:
        listed = [grant.tenant] if grant.tenant else None if request.tenants == "*" else sorted(set(request.tenants))
        _check_subjects(request.subjects, is_one_tenant=len(listed or ()) == 1)
        _check_id(request.id, request.subjects)
        if request.dry_run or not (request.id and request.type):
            keys, unknown = await self._keys_of(listed)
            matched = await self._match(at, keys, request.subjects)
            return r.Matches(self._shown(matched), matched.is_ambiguous, len(matched.near), unknown)
        owner = self.sealer.seal_name(grant.tenant) if grant.tenant else None
        body = msgspec.json.encode([request.id, request.type, sorted(set(request.subjects)), listed]).decode()
        opening = partial(
            c.OpenRequest, request.id, owner, request.type, self.digests.of(b"", "request", body), grant.id
        )
        find = partial(self.tombstones.requests.find, request.id, owner)
        if not find(self.state.position):
            await self.refuse_if_erased(grant)
            try:
                await self._log_request(at, opening, request, listed)
            except Refused as refusal:
                if refusal.code != TAKEN:
                    raise
                await self.follower.propose()
        if (logged := find(self.state.position)) is None:
            raise Unavailable("the control log has changed meanwhile")
        if logged.request.fingerprint != self.digests.of(b"", "request", body):
            raise Refused(409, "request_differs", "a request with this `id` has another type, subjects or tenants")
        return await self._status(logged)

    async def _log_request(
        self, at: ReadIndex, opening: Callable[..., c.OpenRequest], request: r.NewRequest, listed: list[str] | None
    ) -> None:
        keys, unknown = await self._keys_of(listed)
        matched = await self._match(at, keys, request.subjects)
        if matched.is_ambiguous:
            problem = "several subjects of one tenant have this alias; name the right one, with her tenant"
            raise r.Ambiguous(problem, self._shown(matched))
        if request.type == "erasure" and matched.subjects and matched.erased:
            await self._add_unfinished_erasures(matched)
        async for names in paced({name for its in matched.subjects.values() for name in its.values()}, NAMES_A_STEP):
            _check_id(request.id, filter(None, names))
        matches = {key: b"".join(sorted(its)) for key, its in sorted(matched.subjects.items())}
        counts = await self._count_records(at, matches), len(matched.near), unknown
        opened = opening(matches, *counts, self._may_have_missed(keys))
        if opened.kind == "erasure" and matches:
            opened.awaits = self._awaited_tenants(keys)
            opened.unread = self.unread_for(request.subjects, await self._all_keys_of(listed))
        erasures = await self._erasures(opened, matched, request.subjects) if opened.kind == "erasure" else []
        aliases = await self._all_aliases(matched, request.subjects) if erasures and self.state.version >= 8 else {}
        await self.log_erasures(erasures, opened, *await self.aliases_to_log(aliases))

    async def _all_aliases(self, matched: _Matched, asked: list[str]) -> dict[bytes, AliasDigests]:
        """With the ids that she was matched by, whose digests as subjects release 0.4.0 did not store."""
        found = dict(matched.aliases)
        async for some in paced(matched.owners.items(), NAMES_A_STEP):
            for (key, place), owners in some:
                given = AliasDigests.of(self.digests, key, self.names.match(key), [asked[place]])
                found |= {owner: given.union(found.get(owner, AliasDigests())) for owner in owners}
        return found

    async def _add_unfinished_erasures(self, matched: _Matched) -> None:
        """A request is not complete before those are. Alone they are no match, since it would block nobody."""
        states = await self.ask_coordinator(GetStates(self.state.position, None, list(matched.erased)))
        for (digest, (key, name)), (state, _) in zip(matched.erased.items(), states, strict=True):
            if state != "complete" and self.living(key):
                matched.subjects.setdefault(key, {})[digest] = name
        if matched.count > limits.REQUEST_MATCHES:
            raise _too_many()

    def _awaited_tenants(self, keys: list[bytes] | None) -> tuple[bytes, ...] | None:
        """Those whose earlier erasures must complete first, or None for all.

        A subject's aliases go when she is blocked, so nobody can tell whether a requested id was among them.
        """
        if keys is None:
            return None if self.state.aliased_at else ()
        awaited = sorted(filter(self.state.aliased_at.__contains__, keys))
        return tuple(awaited) if len(awaited) <= limits.REQUEST_MATCHES else None

    async def _awaits_erasures(self, logged: Logged) -> bool:
        if (awaited := logged.request.awaits) == ():
            return False
        return bool(await self.ask_coordinator(FindUnfinished(self.state.position, None, logged.position, awaited)))

    async def _keys_of(self, listed: list[str] | None) -> tuple[list[bytes] | None, int]:
        """Of the listed tenants that have held data, and how many have not."""
        keys = list[bytes]()
        async for names in paced(listed or (), TARGETS_A_STEP):
            keys += (key for key in map(self.tenant_key, names) if (its := self.state.tenants.get(key)) and its.shards)
        return (None, 0) if listed is None else (keys, len(listed) - len(keys))

    async def _all_keys_of(self, listed: list[str] | None) -> list[bytes] | None:
        """An outside store may have rows of a tenant that the cluster has never heard of."""
        if listed is None or not self.state.outside.custodians:
            return None
        return [self.tenant_key(name) async for names in paced(listed, TARGETS_A_STEP) for name in names]

    def _may_have_missed(self, keys: list[bytes] | None) -> bool:
        outside = self.state.outside
        is_covered = bool(outside.custodians) if keys is None else any(map(outside.covers, keys))
        return is_covered or bool(self.state.losses.latest_at)

    async def _match(self, at: ReadIndex, keys: list[bytes] | None, subjects: list[str]) -> _Matched:
        """One call to each shard. Only the tenants of which a range has moved meanwhile are asked for again."""
        matched, deadline_s = _Matched(), now_s() + MOVED_S
        while keys is None or keys:
            work_s = len(self.state.tenants if keys is None else keys) * (TENANT_S + LOOK_S * len(subjects))
            async with self._request_lines[MATCHING].place(
                only_tenant(keys), max(round(1000 * work_s), LEAST_MATCH_MS)
            ):
                ranges_at = self.state.position
                asked = dict.fromkeys(range(len(self.state.shards))) if keys is None else self._by_shard(keys)
                fields = {shard: (ranges_at, subjects, its) for shard, its in asked.items()}
                answers = await self._ask_about_people(at, MatchSubjects, fields, work_s)
            moved = {key for answer in answers for key in answer.moved}
            await self.follower.reach(max(answer.position for answer in answers))
            for answer in answers:
                matched.erased |= answer.erased
                async for some in paced(answer.found.items(), TARGETS_A_STEP):
                    for key, found in some:
                        if key not in moved and self.living(key):
                            matched.add(key, found)
            if any(sum(len(each.subjects) for each in one.found.values()) > limits.REQUEST_MATCHES for one in answers):
                raise _too_many()  # that shard has stopped looking
            if moved and now_s() > deadline_s:
                raise Unavailable("a tenant's records are being moved between its shards")
            keys = sorted(moved)
        if matched.count > limits.REQUEST_MATCHES:
            raise _too_many()
        matched.check_capitals()
        async for aliased in paced(filter(self.state.aliased_at.__contains__, matched.subjects), TENANTS_AT_ONCE):
            if None in await attempt_all_for_client(self._look_around(at, key, matched) for key in aliased):
                raise Unavailable("a shard cannot say now who else may be the same person, so nothing was logged")
        matched.near.difference_update(*matched.subjects.values())
        return matched

    async def _look_around(self, at: ReadIndex, key: bytes, matched: _Matched) -> _Matched:
        """Adds as near whoever is spelled almost like a match, is filed under one of her aliases, or shares one.

        Sharing does not count for a match by id, since that is how an officer rules out an alias' other owners.
        """
        owners = set[bytes]().union(*(matched.owners.get((key, place), ()) for place in range(limits.REQUEST_SUBJECTS)))
        matched.aliases |= await self.aliases_of(at, key, list(matched.subjects[key]))
        questions = list[Question]()
        async for some in paced(matched.subjects[key].items(), NAMES_A_STEP):
            for digest, name in some:
                hers, forms = matched.aliases.get(digest, AliasDigests()), sorted(sought_forms(name)) if name else []
                shared = hers.exact if digest in owners else b""
                questions.append(Question(digest, forms, alias=shared, as_subjects=hers.as_subjects))
        known = self.living(key)
        for answer in await self._ask_all(at, known, ListNear, key, questions) if known else ():
            async for names in paced(chain.from_iterable(answer), TARGETS_A_STEP):
                matched.near.update(self.digests.of(key, "subject", name) for name in names)
        return matched

    def _by_shard(self, keys: Iterable[bytes]) -> dict[int, list[bytes]]:
        found: dict[int, list[bytes]] = {}
        for key in keys:
            for shard in self.state.tenants[key].shards:
                found.setdefault(shard, []).append(key)
        return found

    async def _ask_about_people(
        self, at: ReadIndex, kind: Callable[..., Call[T]], fields: Mapping[int, tuple[object, ...]], work_s: float = 0.0
    ) -> list[T]:
        async def ask(shard: int) -> T:
            try:
                return await self.readers.read(at, shard, kind, *fields[shard], timeout_s=ANSWER_S + 2 * work_s)
            except (Overloaded, Internal):
                raise
            except Unavailable:
                problem = f"shard {shard} cannot say now whether it has a match"
                raise Unavailable(f"{problem}, so nothing was logged") from None

        return await results_of(map(ask, fields))

    async def _count_records(self, at: ReadIndex, matches: dict[bytes, bytes]) -> int:
        """Only now is it known whose alias an id is, and her records may lie on other shards than that alias."""
        asked = {shard: ({key: matches[key] for key in keys},) for shard, keys in self._by_shard(matches).items()}
        return sum(await self._ask_about_people(at, CountRecordsOf, asked))

    def _shown(self, matched: _Matched) -> list[s.Match]:
        pairs = [
            (self.sealer.open_name(self.state.tenants[key].sealed_name), name)
            for key, its in matched.subjects.items()
            for name in its.values()
        ]
        return [s.Match(tenant, name or None) for tenant, name in sorted(pairs)]

    async def _erasures(self, request: c.OpenRequest, matched: _Matched, asked: list[str]) -> list[Asked]:
        """What is left of a subject with no address of her own is sought by the one that she was matched by."""
        commands = list[Asked]()
        async for some in paced(request.matches.items(), NAMES_A_STEP):
            for key, packed in some:
                known, digests, sought = self.state.tenants[key], list(unpack(packed)), dict[int, bytes]()
                names = [matched.subjects[key][digest] for digest in digests]
                for place, (digest, name) in enumerate(zip(digests, names, strict=True)):
                    aliases = (each for n, each in enumerate(asked) if digest in matched.owners.get((key, n), ()))
                    if address := next(filter(None, map(partial(self.sought, key), [name, *aliases])), None):
                        sought[place] = b"" if address == digest else address
                fields = key, known.sealed_name, packed, bytes([c.TARGET_KINDS.index("subject")]) * len(digests)
                commands.append(Asked(c.Erase(*fields, request.id, request.by, known.subject_match, sought), names))
        return commands

    async def get_request(self, request_id: str, owner: r.Owner) -> r.RequestStatus:
        return await self._status(self.logged_request(request_id, owner))

    def logged_request(self, request_id: str, owner: r.Owner) -> Logged:
        sealed = self.sealer.seal_name(owner.tenant) if owner.tenant else None
        if (logged := self.tombstones.requests.find(request_id.strip(), sealed, self.state.position)) is None:
            raise not_found("request")
        return logged

    async def _status(self, logged: Logged) -> r.RequestStatus:
        """It acknowledges the request, whose first sender may have had no reply."""
        unread = await self.unread_stores(logged)  # before any pause, since a late match precedes its store's receipt
        request, position = logged.request, logged.position
        await self._announcer.announce(position)
        await self.follower.bundled(position)
        erasures = list(unpack(b"".join(request.matches.values()))) if request.kind == "erasure" else []
        state: r.RequestState = "complete" if request.matches else "unmatched"
        held = set[bytes]()
        for key in filter(self.state.holds.deferred_at.__contains__, request.matches if erasures else ()):
            held.update(await self.settle_deferrals(key, list(unpack(request.matches[key])), request.id))
            position = self.state.position
        erasures = [digest for digest in erasures if digest not in held]
        if held:
            await self._outlast_predecessor(position)
        if erasures:
            if len(self.tombstones.among(erasures, self.state.position)) < len(erasures):
                raise Unavailable("the request's erasures are being taken over from a fork of the control log")
            await self._outlast_predecessor(position)
            states = await self.ask_coordinator(GetStates(self.state.position, None, erasures))
            first, by_erasure = set(unpack(b"".join(logged.first.matches.values()))), zip(erasures, states, strict=True)
            shown = (each if one in first or each == "complete" else "verifying" for one, (each, _) in by_erasure)
            state = min(shown, key=get_args(s.State).index)  # which a later match must not set back
            if state == "complete" and (unread or await self._awaits_erasures(logged)):
                state = "verifying"
        return r.RequestStatus(
            id=request.id,
            type=request.kind,
            state="held" if held else state,
            found=True if request.matches else None if request.may_have_missed else False,
            records=request.records,
            erasures=[digest.hex() for digest in erasures],
            held=len(held),
            near=request.near,
            tenants=len(request.matches),
            unknown_tenants=request.unknown_tenants,
            requested_at=rfc3339(logged.at_ms),
            unread_stores=unread,
        )


def _check_single(places: Iterable[str], names: Iterable[str]) -> None:
    for place, name in zip(places, names, strict=True):
        if names_several(name):
            raise several_people(place)


def _check_subjects(subjects: list[str], is_one_tenant: bool) -> None:
    _check_single((f"`subjects[{at}]`" for at in range(len(subjects))), subjects)
    for at, subject in enumerate(subjects):
        if not (is_one_tenant or contact_in(subject)):
            problem = f"`subjects[{at}]` is no e-mail address or international phone number"
            raise Refused(400, "invalid_request", f"{problem}, so it may be another person in each tenant; list one")


def _check_id(request_id: str | None, names: Iterable[str]) -> None:
    if request_id and any(map(ReferenceText(request_id).holds, names)):
        problem = "`id` holds the id of a subject, and is kept for ever"
        raise Refused(400, "bad_reference", f"{problem}; give a case number that does not")


def _too_many() -> Refused:
    problem = f"over {limits.REQUEST_MATCHES:,} subjects match, so nothing was logged"
    return Refused(413, "too_many_matches", f"{problem}; list the tenants, in several requests")
