"""What every part of the service shares."""

import asyncio
from functools import lru_cache
from typing import Any, TypeVar

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.parts import encoded_size
from efface.base.spellings import SubjectMatch
from efface.cluster.control import commands as c
from efface.cluster.control import local_log
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Tenant
from efface.cluster.control.proposals import PROPOSAL_BYTES
from efface.erasure.cursors import bad_cursor
from efface.gate.witness import Announcer
from efface.server.naming import DEFAULT_MATCH, Names
from efface.server.new_tenants import NewTenants
from efface.shard.routing import Readers

T = TypeVar("T")

COORDINATOR_S = 10.0

_KEPT_BY_A_RESTORE = c.Irrevocable | c.AddToken | c.ChangeSettings | c.Entrust | c.ChangeModel | c.ChangeLanguage
_KEPT_BY_A_RESTORE |= c.SetRetention | c.HoldInForce | c.NextModelChange


class Front:
    def __init__(self, follower: StateFollower) -> None:
        self.follower, self.env, self.state = follower, follower.env, follower.state
        self.digests, self.sealer = self.env.digests, self.env.sealer
        self.names = Names(self.state, self.digests)
        self.readers = Readers(follower)
        self.tombstones = local_log.Tombstones.of(self.env)
        self.tenant_key = lru_cache(65536)(self.digests.tenant)
        self._announcer = Announcer(self.env, self.state)
        self.new_tenants = NewTenants(follower, self._announcer)

    def filter_subject(self, key: bytes, narrowing: s.Filter) -> bytes:
        """Its digest, or nothing."""
        self.names.check_asked(key, narrowing.subject or None, "`filter.subject`")
        return self.names.digest(key, "subject", narrowing.subject) if narrowing.subject else b""

    def living(self, key: bytes) -> Tenant | None:
        """The tenant, if it may have anything to read."""
        tenant = self.state.tenants.get(key)
        return tenant if tenant and tenant.shards and not tenant.gone else None

    async def refuse_if_erased(self, grant: s.Grant) -> None:
        """An erased tenant's tokens can still fetch its certificate, but add nothing that is kept for ever."""
        if grant.tenant and (tenant := self.state.tenants.get(self.tenant_key(grant.tenant))) and tenant.gone:
            await self.follower.bundled(tenant.erased_at)
            raise Refused(403, "tenant_erased", "this token's tenant has been erased")

    async def decide(self, *commands: c.Command) -> int:
        """Appends the commands, and returns once every later request to any node will see them.

        They are in force by then. The call also waits until the recovery bundle has them, and fails for want of that
        if a restore must keep them. The others are for running the cluster, which must go on while the bundle is away.
        """
        if (size := encoded_size(commands)) > PROPOSAL_BYTES:
            problem = f"this change takes {size:,} bytes in the control log, where the limit is {PROPOSAL_BYTES:,}"
            raise Refused(413, "too_large", f"{problem}; give fewer or shorter names")
        position = await self.follower.propose(*commands)
        bundling = asyncio.ensure_future(self.follower.bundled(position))
        bundling.add_done_callback(lambda done: done.cancelled() or done.exception())  # if nobody awaits it
        await self._announcer.announce(position)
        try:
            await bundling
        except Unavailable as failure:
            if any(isinstance(command, _KEPT_BY_A_RESTORE) for command in commands):
                raise Unavailable(
                    f"this is in force, but a restore could undo it, so send it again: {failure}"
                ) from None
            if self.state.outnumbers_voters:  # or `cluster recover` could undo it
                await self.follower.published(position)
        return position

    async def ensure_tenant(
        self,
        key: bytes,
        sealed_name: bytes,
        dim: int,
        shards: int = 1,
        match: SubjectMatch | None = None,
        language: str = "",
        expected_chunks: int = 0,
    ) -> Tenant:
        """Creates the tenant and fixes its `dim` if need be. Refuses another `dim` than the one that it has."""
        tenant = self.state.tenants.get(key)
        if tenant is None or (not tenant.gone and (not tenant.shards or (dim and not tenant.dim))):
            if not self.state.bundle.shared:  # a cluster that could acknowledge no erasure takes no data
                await self.follower.bundled(self.state.position)
            shape = shards, dim, match or DEFAULT_MATCH, language
            command = c.PutTenant(key, sealed_name, *shape, by_cell=True, expected_chunks=expected_chunks)
            await self.new_tenants.propose(command)
            tenant = self.state.tenants[key]
        await self.new_tenants.published(tenant.shaped_at)  # or a rebuilt control store might not know its shards
        if dim and tenant.dim not in (0, dim):
            raise Refused(400, "bad_vector", f"a vector has {dim} dimensions where {tenant.dim} are expected")
        return tenant

    async def ask_coordinator(self, call: Call[T]) -> T:
        return await self.env.net.call(Address(self.env.node, "coordinator"), call, COORDINATOR_S)


def number_in(cursor: str | None) -> int:
    if cursor is None:
        return 0
    if not (cursor.isascii() and cursor.isdigit() and len(cursor) < 19):
        raise bad_cursor()
    return int(cursor)


def not_found(what: str) -> Refused:
    return Refused(404, f"unknown_{what}", f"there is no such {what}")


def group(keys: list[Any]) -> dict[Any, list[int]]:
    """The places at which each key stands."""
    places: dict[Any, list[int]] = {}
    for at, key in enumerate(keys):
        places.setdefault(key, []).append(at)
    return places
