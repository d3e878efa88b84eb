"""Finds the subjects whom a privacy request names, in all of a shard's tenants at once (journal/requests.md)."""

from collections.abc import Awaitable, Callable, Hashable
from functools import partial
from itertools import islice
from typing import ClassVar

import numpy as np
from msgspec import Struct

from efface.api.limits import REQUEST_MATCHES
from efface.base import aliases
from efface.base.errors import Unavailable
from efface.base.near import forms_of, sought_forms
from efface.base.spellings import fold, may_be_capitals_of, parts_between_capital_is
from efface.base.tasks import paced
from efface.engine.heads import DELETED, Keys, Rows, among, distinct
from efface.engine.table_rows import NOT_ALIVE, RECORD
from efface.engine.traces import near_tag
from efface.engine.view import View
from efface.gate.gate import carried
from efface.shard import calls, lines
from efface.shard.near import alias_owners, near_aliases, near_ids
from efface.shard.replica import Replica
from efface.shard.routing import owners_of

LOOKS_A_STEP = 64  # each for one id in one tenant, and together under 2 ms
TENANTS_A_STEP = 4096  # of which most lie on other shards

GetView = Callable[[int, bytes, int], Awaitable[View | None]]  # by shard, tenant and position


class Found(Struct, array_like=True):
    """In one slice."""

    subjects: dict[bytes, str] = {}  # their ids by their digests. An id is empty if a loss has taken it
    owners: dict[int, list[bytes]] = {}  # by the place of a requested id, those of them whose alias it is
    near: list[bytes] = []
    dotless: dict[int, list[bytes]] = {}  # by the place of a requested id, the subjects whose capitals it may be


class Matched(Struct, array_like=True):
    position: int
    found: dict[bytes, Found] = {}  # by tenant. It stops once it has more subjects than a request may match
    moved: list[bytes] = []  # the tenants that it cannot answer for, since a range has changed its owner
    erased: dict[bytes, tuple[bytes, str]] = {}  # the tenant and id of each that is erased already, by her digest


class MatchSubjects(calls.ToShard[Matched]):
    since: ClassVar[int] = 7
    limit_of_line = lines.MATCHES
    ranges_at: int  # the position of the ranges by which all shards answer
    subjects: list[str]
    tenants: list[bytes] | None  # None for all

    def place_in_line(self) -> tuple[Hashable, int]:
        return only_tenant(self.tenants), 1


def only_tenant(tenants: list[bytes] | None) -> bytes | None:
    """The requests of one tenant take turns with those of the others, and with all wider ones together."""
    return tenants[0] if tenants and len(tenants) == 1 else None


class CountRecordsOf(calls.ToShard[int]):
    """How many living records name these subjects, who are by tenant. A move meanwhile may cause a miscount."""

    since: ClassVar[int] = 7
    limit_of_line = lines.LOOK_UPS
    subjects: dict[bytes, bytes]


class _Sought:
    """The spellings of a requested id, which are the same for all tenants."""

    def __init__(self, name: str) -> None:
        self.by_match = {"exact": name, "email": fold(name)}
        self.has_capital_i = bool(parts_between_capital_is(name))
        self.aliases, self.forms = aliases.spellings(name), sorted(sought_forms(name))
        whole, shorter, _ = forms_of(name)
        self.untagged = sorted({*whole, *shorter})  # a near id has a tag unless it is one of these


async def match_subjects(replica: Replica, view_when_ready: GetView, call: MatchSubjects) -> Matched:
    await replica.follower.reach(call.position)
    state, at, sought = replica.state, carried(call.position), list(map(_Sought, call.subjects))
    answer, count, own = Matched(0), 0, list[bytes]()
    near_tags = [near_tag(form) for one in sought for form in one.forms]
    async for keys in paced(list(state.tenants) if call.tenants is None else call.tenants, TENANTS_A_STEP):
        own += (key for key in keys if call.shard in state.tenants[key].shards)
    async for keys in paced(own, max(1, LOOKS_A_STEP // len(sought))):
        unmatched: dict[bytes, tuple[bytes, str]] = {}
        for key in (key for key in keys if not state.tenants[key].gone and count <= REQUEST_MATCHES):
            try:
                view = replica.view(key, at)
            except Unavailable:  # it may only be hiding for a large erasure
                view = await view_when_ready(call.shard, key, call.position)
            if view:
                look = partial(_look, view, sought, near_tags, unmatched)
                found = await (view.lasting(look) if _may_be_changing_aliases(view) else look())
                if found.subjects or found.near or found.dotless:
                    answer.found[key], count = found, count + len(found.subjects)
            if state.tenants[key].flipped_at > call.ranges_at:
                answer.moved.append(key)
        answer.erased |= {digest: unmatched[digest] for digest in replica.context.door.erased_people(list(unmatched))}
    answer.position = state.position
    return answer


def _may_be_changing_aliases(view: View) -> bool:
    """A change that is not committed may never be, so it must not decide who is erased."""
    return bool(
        view.changing and view.catalog.alias_owners and any(map(view.catalog.markers.__contains__, view.changing))
    )


async def _look(
    view: View, sought: list[_Sought], near_tags: list[bytes], unmatched: dict[bytes, tuple[bytes, str]]
) -> Found:
    """It adds to `unmatched` the ids that may have a tombstone."""
    found, heads, digest_of = Found(), view.catalog.heads, view.context.env.digests.of
    state, has_near = view.context.state, view.has_any_near(near_tags)
    match, had_loss = state.tenants[view.tenant].subject_match, state.losses.latest_at
    for place, one in enumerate(sought):
        digest = digest_of(view.tenant, "subject", name := one.by_match[match])
        is_named = (heads.knows(digest) and len(living_rows(view, digest))) or _is_namesake(view, digest)
        if is_named or (had_loss and view.lost_versions(digest)):
            found.subjects[digest] = name
        elif state.tenants[view.tenant].erased_at:
            unmatched[digest] = view.tenant, name
        if view.catalog.alias_owners:
            _look_at_aliases(view, one, place, found)
        others = one.untagged if one.untagged != [name] else ()
        if has_near or (others and any(heads.knows(digest_of(view.tenant, "subject", form)) for form in others)):
            near = await near_ids(view, calls.Question(digest, one.forms), {})
            found.near += (digest_of(view.tenant, "subject", each) for each in near)
            for each in near if one.has_capital_i and match != "exact" else ():
                if may_be_capitals_of(one.by_match["exact"], each):
                    found.dotless.setdefault(place, []).append(digest_of(view.tenant, "subject", each))
    return found


def _look_at_aliases(view: View, one: _Sought, place: int, found: Found) -> None:
    def owners(stored: list[bytes]) -> dict[bytes, str]:
        return dict(pair for alias in stored for pair in islice(alias_owners(view, alias), REQUEST_MATCHES + 1))

    digests = view.context.env.digests
    if named := owners([digests.of(view.tenant, "alias", spelling) for spelling in one.aliases]):
        found.owners[place], found.subjects = list(named), named | found.subjects
    found.near += owners(near_aliases(view, one.forms))
    if one.has_capital_i and (dotless := owners([aliases.dotted_digest(digests, view.tenant, one.aliases[0])])):
        found.dotless[place] = list(dotless)


def _is_namesake(view: View, subject: bytes) -> bool:
    """Her erasure takes an artifact that has her in its id, even if it was rebuilt from others' records alone."""
    named = view.named_after(subject)
    return bool(named) and any(map(view.catalog.has_future, named)) and not view.context.door.erased_people([subject])


def living_rows(view: View, subjects: bytes) -> Rows:
    """Markers and remote records too."""
    heads = view.catalog.heads
    rows = heads.covering(subjects)[1]
    return rows.compress(heads.column("flags", rows) & NOT_ALIVE == 0)


def own_records(view: View, subjects: bytes) -> Keys:
    """The keys of their living records that this shard answers for, in no order."""
    heads, rows = view.catalog.heads, distinct(living_rows(view, subjects))
    rows = rows[(heads.column("kind", rows) == RECORD) & (heads.column("flags", rows) & DELETED == 0)]
    keys = np.ascontiguousarray(heads.column("key", rows))
    if view.catalog.staged:
        keys = keys[~among(keys.tolist(), view.catalog.staged.keys())]
    tenant = view.context.state.tenants[view.tenant]
    return keys[owners_of(tenant, keys.tobytes()) == view.shard] if len(tenant.shards) > 1 else keys


async def count_records_of(view_when_ready: GetView, call: CountRecordsOf) -> int:
    count = 0
    async for [(tenant, subjects)] in paced(call.subjects.items(), 1):
        if view := await view_when_ready(call.shard, tenant, call.position):
            count += len(own_records(view, subjects))
    return count
