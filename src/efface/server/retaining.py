"""A tenant's rules of retention, and a run or a dry run that a caller asks for."""

from functools import reduce

import msgspec
from msgspec import UNSET, Struct
from msgspec.structs import astuple

from efface.api import retention as r
from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.tasks import attempt_all_for_client, now_s
from efface.cluster.control import commands as c
from efface.cluster.control.after_losses import retention_waits
from efface.cluster.control.model import Tenant
from efface.cluster.control.retention import TenantRetention
from efface.erasure.cursors import bad_cursor
from efface.gate.clocks import agreed_time
from efface.proof.documents import rfc3339
from efface.server.front import Front, not_found
from efface.shard.retention.expiring import STRETCH_S, Expire, Progress
from efface.shard.retention.policy import Policy, StoredRule
from efface.shard.routing import ask_primary


class _Run(Struct, array_like=True):
    """Sealed, it is the cursor. A range may move to a shard that has passed it, so a move starts the pass again."""

    of: bytes  # the digest of its tenant and rules, and of whether it is dry
    now_ms: int
    flipped_at: int
    shards: dict[int, Progress] = {}

    def begin_again(self, flipped_at: int, is_dry: bool) -> None:
        gone = {shard: its.counts._replace(skipped=0, held=0) for shard, its in self.shards.items()}
        self.flipped_at, self.shards = flipped_at, {} if is_dry else {n: Progress(its) for n, its in gone.items()}

    def left(self, known: Tenant) -> list[int]:
        return [shard for shard in known.shards if not self.shards.setdefault(shard, Progress()).is_done]


class Retaining(Front):
    def get_retention(self, tenant: str) -> r.Retention:
        key, retention = self._retained(tenant)[0], self.state.retention
        own, last_run = retention.tenants.get(key, TenantRetention()), None
        if runs := own.runs.values():
            counts = reduce(c.Expired.plus, (counts for _, counts in runs))
            last_run = r.LastRun(*counts, rfc3339(min(at_ms for at_ms, _ in runs)))
        policy = Policy.open(self.sealer, own.sealed_policy)
        rules = list(map(_as_given, policy.rules))
        return r.Retention(rules, policy.artifacts_after_days, key in retention.paused, last_run)

    async def put_retention(self, grant: s.Grant, tenant: str, request: r.PutRetention) -> r.RetentionSet:
        key, known = self._retained(tenant)
        policy = Policy([self._stored(key, rule) for rule in request.rules or ()], request.artifacts_after_days)
        if request.dry_run:
            run = await self._run(key, known, policy, None, r.RunRetention(request.paged, request.cursor))
            return r.RetentionSet(*astuple(self.get_retention(tenant)), *astuple(run))
        if request.rules is UNSET and self.get_retention(tenant).rules:
            raise Refused(400, "invalid_request", r.NEEDS_RULES)
        sealed, follows = policy.seal(self.sealer), self.state.retention.changed_at(key)
        now_ms = (await agreed_time(self.env, self.state)).earliest_ms
        await self.decide(c.SetRetention(key, known.sealed_name, follows, sealed, now_ms, grant.id))
        shown = self.get_retention(tenant)
        if shown.paused or self.state.retention.tenants[key].sealed_policy != sealed:
            raise Refused(409, "retention_changed", "another call or a loss has changed the tenant's rules meanwhile")
        return r.RetentionSet(*astuple(shown))

    async def run_retention(self, tenant: str, request: r.RunRetention) -> r.RetentionRun:
        key, known = self._retained(tenant)
        if not self.state.retention.has_rules(key):
            raise Refused(409, "no_rules", "this tenant has no rules of retention; put some first")
        own = self.state.retention.tenants[key]
        return await self._run(key, known, Policy.open(self.sealer, own.sealed_policy), own.changed_at, request)

    def _retained(self, tenant: str) -> tuple[bytes, Tenant]:
        if (known := self.living(key := self.tenant_key(tenant))) is None:
            raise not_found("tenant")
        return key, known

    def _stored(self, key: bytes, rule: r.Rule) -> StoredRule:
        subject, meta = (rule.filter.subject, rule.filter.meta) if rule.filter else (UNSET, UNSET)
        self.names.check_asked(key, subject or None, "`filter.subject`")
        digest = self.names.digest(key, "subject", subject) if subject else b""
        return StoredRule(rule.field, rule.after_days, digest, msgspec.json.encode(meta) if meta else b"")

    async def _run(
        self, key: bytes, known: Tenant, policy: Policy, changed_at: int | None, request: r.RunRetention
    ) -> r.RetentionRun:
        """All shards work side by side. `changed_at` is None for a dry run."""
        is_dry, ends_s = changed_at is None, now_s() + STRETCH_S
        self._require_rules(key, changed_at)
        of = self.digests.of(key, "field", msgspec.msgpack.encode((policy, changed_at)).hex())
        if not (run := self._run_in(request.cursor)) or run.of != of:  # or the rules have changed since
            run = _Run(of, (await agreed_time(self.env, self.state)).earliest_ms, known.flipped_at)
        while left := run.left(known):
            fields = key, policy, changed_at, run.now_ms
            replies = await attempt_all_for_client(
                ask_primary(self.follower, shard, Expire, *fields, run.shards[shard]) for shard in left
            )
            run.shards |= {shard: reply[0] for shard, reply in zip(left, replies, strict=True) if reply}
            await self.follower.reach(max((reply[1] for reply in replies if reply), default=0))
            if known.gone:
                raise not_found("tenant")
            self._require_rules(key, changed_at)
            if not any(replies):
                reason = None if is_dry else retention_waits(self.state, left)
                raise Unavailable(f"{reason or f'shard {left[0]} cannot apply the rules now'}; ask again to go on")
            if not run.left(known) and known.flipped_at > run.flipped_at:
                run.begin_again(known.flipped_at, is_dry)
            if request.paged and now_s() > ends_s:
                break
        counts = reduce(c.Expired.plus, (its.counts for its in run.shards.values()))
        if run.left(known):
            return r.RetentionRun(*counts, self.sealer.seal("cursor", msgspec.msgpack.encode(run)).hex())
        if not is_dry:
            await self.decide(c.RetentionRan(run.now_ms, None, {key: counts}))
        return r.RetentionRun(*counts)

    def _require_rules(self, key: bytes, changed_at: int | None) -> None:
        if changed_at is not None and key in self.state.retention.paused:
            problem = "a restore or a give-up may have lost writes that would keep a record"
            raise Refused(409, "paused", f"{problem}; send those again, and then put the tenant's rules again")
        if changed_at not in (None, self.state.retention.changed_at(key)):
            raise Unavailable("the tenant's rules of retention have changed during this run; ask again")

    def _run_in(self, cursor: str | None) -> _Run | None:
        if cursor is None:
            return None
        try:
            return msgspec.msgpack.decode(self.sealer.open("cursor", bytes.fromhex(cursor)), type=_Run)
        except ValueError:
            raise bad_cursor() from None


def _as_given(rule: StoredRule) -> r.Rule:
    shown = r.Rule(rule.field, rule.after_days)
    if rule.subject or rule.conditions:
        meta = msgspec.json.decode(rule.conditions) if rule.conditions else UNSET
        shown.filter = s.Filter(r.SUBJECT_AS_DIGEST if rule.subject else UNSET, meta)
    return shown
