"""The custodians of stores outside the cluster: who they are, what they owe, and their receipts."""

import hashlib
import secrets
from itertools import islice

import msgspec

from efface.api import limits
from efface.api import outside as o
from efface.api import schemas as s
from efface.base.digests import unpack
from efface.base.errors import Refused, Unavailable
from efface.base.row_keys import key_text, packed_birth
from efface.base.tasks import paced, paced_by
from efface.cluster.control import commands as c
from efface.cluster.control.outside import ALL_TENANTS, OutsideCustodian
from efface.cluster.control.snapshots import CUSTODIAN
from efface.erasure.outside import EVERYTHING, Task
from efface.erasure.outside_queries import CountOwed, GetWork
from efface.server.front import Front, not_found

TOKENS_A_STEP = 128
STUCK_NAMED = 100


class _Token(msgspec.Struct, array_like=True):
    custodian: str
    lost_at: int
    task: int  # or the position since which a sweep is owed
    link: bytes | None  # None for a sweep
    tenant: bytes = b""


class Custodians(Front):
    def covers(self, custodian: str, tenant: str) -> bool:
        known = self.state.outside.custodians.get(custodian)
        return known is not None and known.covers(self.tenant_key(tenant))

    def _custodian(self, name: str) -> OutsideCustodian:
        if name not in self.state.outside.custodians:
            raise not_found("custodian")
        return self.state.outside.custodians[name]

    async def put_custodian(self, grant: s.Grant, name: str, request: o.Coverage) -> o.IssuedCustodian:
        custodians = self.state.outside.custodians
        if not o.NAME.fullmatch(name):
            raise Refused(400, "invalid_request", o.NAME_RULE)
        if name not in custodians and name in (CUSTODIAN, *self.state.nodes):
            raise Refused(409, "name_taken", "certificates already list a node, or the snapshots, under this name")
        if name not in custodians and len(custodians) >= limits.CUSTODIANS:
            raise Refused(409, "too_many_custodians", f"there are {limits.CUSTODIANS} custodians; retire one first")
        tenants = {} if request.tenants else {ALL_TENANTS: b""}
        async for some in paced(request.tenants or (), TOKENS_A_STEP):
            tenants |= {self.tenant_key(tenant): self.sealer.seal_name(tenant) for tenant in some}
        token = f"efface-{secrets.token_urlsafe(32)}"
        token_id, token_hash = f"tok-{secrets.token_hex(6)}", hashlib.sha256(token.encode()).digest()
        issued = c.AddToken(token_id, token_hash, "custodian", None, grant.id, name, expires_ms=grant.expires_ms)
        await self._set(grant, name, tenants, request, issued)
        return o.IssuedCustodian(name, token)

    async def retire_custodian(self, grant: s.Grant, name: str, request: o.Abandon) -> s.Empty:
        """The reply, a repeat's too, says that no restore can bring the custodian back."""
        if name in self.state.outside.changes and name not in self.state.outside.custodians:
            await self.follower.bundled(self.state.position)
        self._custodian(name)
        await self._set(grant, name, {}, o.Coverage(None, request.abandon))
        return s.Empty()

    async def _set(
        self, grant: s.Grant, name: str, tenants: dict[bytes, bytes], request: o.Coverage, *more: c.Command
    ) -> None:
        """An erasure that comes between the look at what is owed and the change counts as after the change."""
        await self.follower.bundled(self.state.position)  # or each try while it is away would leave a token to nobody
        outside = self.state.outside
        follows, dropped = outside.changes.get(name, b""), outside.dropped_by(name, tenants)
        if request.if_version not in (None, follows.hex() if name in outside.custodians else ""):
            raise Refused(
                409, "custodian_changed", "another call has changed this custodian; look at it, and try again"
            )
        if dropped.tenants and not request.abandon:
            owed = await self.ask_coordinator(CountOwed(self.state.position, name))
            if self._custodian(name).sweep_at or any(map(dropped.covers, owed)):
                problem = "the custodian still owes a sweep or erasures of a tenant that it would give up"
                raise Refused(409, "owes_work", f"{problem}; run its purger, or abandon its store")
        change = c.SetCustodian(
            name,
            secrets.token_bytes(8),
            follows,
            tenants,
            request.abandon * self.env.wall_ms(),
            grant.id,
            request.store,
        )
        await self.decide(change, *more)
        if outside.changes[name] != change.id:
            raise Unavailable("another call has changed this custodian meanwhile")

    async def get_custodian(self, name: str) -> o.Custodian:
        custodian, version = self._custodian(name), self.state.outside.changes[name].hex()
        owed = await self.ask_coordinator(CountOwed(self.state.position, name))
        names = list[str]()
        async for some in paced(filter(None, custodian.tenants.values()), TOKENS_A_STEP):
            names += map(self.sealer.open_name, some)
        tasks, erasures = (sum(counts[at] for counts in owed.values()) for at in (0, 1))
        troubled = (tenant for tenant, (_, _, rows) in owed.items() if rows and tenant in self.state.tenants)
        stuck = {self._name_of(tenant): owed[tenant][2] for tenant in islice(troubled, STUCK_NAMED)}
        return o.Custodian(
            name, sorted(names) or None, bool(custodian.sweep_at), tasks, erasures, custodian.store, stuck, version
        )

    def _name_of(self, tenant: bytes) -> str:
        return self.sealer.open_name(self.state.tenants[tenant].sealed_name)

    async def list_custodians(self) -> o.Custodians:
        custodians = self.state.outside.custodians
        return o.Custodians([await self.get_custodian(name) for name in sorted(custodians) if name in custodians])

    async def custodian_work(self, name: str, request: o.AskForWork) -> o.Work:
        self._custodian(name)
        if (skip := request.skip) is None:  # a purger of 0.2.0 asks for work before each sweep, so it stops here
            problem = "with no `skip` this may be a purger of 0.2.0, which would make deleted records' rows visible"
            raise Refused(400, "invalid_request", f"{problem}; upgrade the purger, or give `skip` in your own")
        owed = await self.ask_coordinator(GetWork(self.state.position, name, request.max, skip, request.done))
        await self.follower.reach(owed.position)
        tasks = list[o.Task]()
        async for some in paced_by(owed.tasks, 32 << 10, lambda task: 256 + len(task.keys)):
            tasks += [
                self._task(task, self._seal(_Token(name, owed.lost_at, task.id, task.link, task.tenant)))
                for task in some
            ]
        sweep = self._seal(_Token(name, owed.lost_at, owed.sweep_at, None)) if owed.sweep_at else None
        custodian = self._custodian(name)
        unknown = (other for other in self.state.outside.custodians.values() if not other.store)
        has_unknown_peers = any(other.tenants.keys() != custodian.tenants.keys() for other in unknown)
        may_wait = bool(sweep) and not custodian.sweep_at
        return o.Work(tasks, sweep, owed.more, custodian.store, custodian.serial, has_unknown_peers, may_wait)

    def _task(self, task: Task, token: str) -> o.Task:
        outside, tenant = self.state.outside, self._name_of(task.tenant)
        births = [packed_birth(at, life) for at in outside.births(task.tenant) for life in outside.lives(task.tenant)]
        if task.keys == EVERYTHING:
            return o.Task(token, tenant, [], everything=True)
        return o.Task(token, tenant, [key_text(key, birth) for key in unpack(task.keys) for birth in births])

    async def custodian_receipts(self, name: str, request: o.Receipts) -> o.ReceiptOutcomes:
        """The reply says that the log has the receipts. One that a restore takes back is asked for again."""
        custodian, statuses = self._custodian(name), list[o.ReceiptStatus]()
        outside = self.state.outside
        if not request.store and outside.needs_fingerprint(custodian):
            problem = "this custodian's receipts need the `store` and `serial` that a purger of 0.2.0 does not give"
            raise Refused(400, "invalid_request", f"{problem}; upgrade the purger")
        attested = c.Attested(name, self.state.losses.latest_at, [], store=request.store, serial=request.serial)
        attested.copies = sorted({copy.label for copy in request.copies})
        sweep_at, is_accepted = custodian.sweep_at, outside.accepts(custodian, attested)
        async for some in paced(request.results, TOKENS_A_STEP):
            for receipt in some:
                token = self._open(name, receipt.token)
                is_outdated = token.lost_at != attested.lost_at or (
                    token.link is None and sweep_at not in (0, token.task)
                )
                if is_outdated or not is_accepted:
                    statuses.append("void")
                    continue
                statuses.append("remaining" if receipt.remaining else "confirmed")
                if token.link is not None and receipt.remaining:
                    attested.stuck[token.tenant] = receipt.remaining
                elif token.link is not None:
                    attested.tasks.append((token.task, token.link, receipt.level))
                elif sweep_at and not receipt.remaining and not attested.sweep_at:
                    attested.sweep_at, attested.sweep_level = sweep_at, receipt.level
                    attested.unswept = list(map(self.tenant_key, receipt.unswept))
                elif (read := outside.reads.get(name)) and read.begun_for == token.task and not sweep_at:
                    unread = list(map(self.tenant_key, receipt.unswept))
                    if not receipt.remaining and (read.after < read.last or read.left_out.keys() != set(unread)):
                        attested.read_for, attested.unread = token.task, unread
        if attested.tasks or attested.sweep_at or attested.stuck or attested.read_for:
            await self._announcer.announce(await self.follower.propose(attested))
        return o.ReceiptOutcomes(list(map(o.ReceiptOutcome, statuses)))

    def _seal(self, token: _Token) -> str:
        return self.sealer.seal("task", msgspec.msgpack.encode(token)).hex()

    def _open(self, name: str, text: str) -> _Token:
        try:
            token = msgspec.msgpack.decode(self.sealer.open("task", bytes.fromhex(text)), type=_Token)
        except ValueError:
            token = None
        if token is None or token.custodian != name:
            raise Refused(400, "bad_token", "a `token` is not that of a task or a sweep of this custodian")
        return token
