"""A shard's nightly runs of retention. shard/jobs/nightly.py says when, and for which tenants."""

from collections.abc import Iterable
from contextlib import suppress

from efface.base.errors import Refused, Unavailable
from efface.base.tasks import attempt_all, paced
from efface.cluster.control import commands as c
from efface.gate.clocks import agreed_time
from efface.shard.replication.primary import Primary
from efface.shard.retention.expiring import Progress, Stretch
from efface.shard.retention.policy import Policy

TENANTS_AT_ONCE = 8  # whose deletions share their syncs and their entries of the recovery log
TENANTS_A_COMMAND = 256


class NightlyRetention:
    def __init__(self, primary: Primary) -> None:
        self._primary, self._state = primary, primary.state
        self._owed: dict[bytes, tuple[int, Progress]] = {}  # each with the `changed_at` of the rules that it goes by

    @property
    def is_done(self) -> bool:
        return not self._owed

    def owe(self, tenants: Iterable[bytes]) -> None:
        self._owed |= dict.fromkeys(filter(self._state.retention.is_running, tenants), (0, Progress()))

    async def note_upgrade(self) -> None:
        """Artifacts from before it have no time of their own."""
        if self._state.retention.has_undated_artifacts and not self._state.retention.first_ms:
            await self.note_time()

    async def note_time(self) -> None:
        """Each night, rules or not, since no post is dated before the last such time."""
        if (primary := self._primary).replica.number == 0:
            now = await agreed_time(primary.env, self._state)
            await primary.propose(c.RetentionRan(now.latest_ms, None, {}))

    async def run(self) -> None:
        """A tenant that fails stays owed, and the next call goes on where it has stopped."""
        primary = self._primary
        with suppress(Unavailable):
            now_ms = (await agreed_time(primary.env, self._state)).earliest_ms if self._owed else 0
            async for tenants in paced(list(self._owed), TENANTS_A_COMMAND):
                async for some in paced(tenants, TENANTS_AT_ONCE):
                    await attempt_all(primary.env.pace.run(self._expire(tenant, now_ms)) for tenant in some)
                done = {key: own[1].counts for key in tenants if (own := self._owed.get(key)) and own[1].is_done}
                if done:
                    await primary.propose(c.RetentionRan(now_ms, primary.replica.number, done))
                for tenant in done:
                    del self._owed[tenant]

    async def _expire(self, tenant: bytes, now_ms: int) -> None:
        retention = self._state.retention
        while retention.is_running(tenant):
            own, (changed_at, progress) = retention.tenants[tenant], self._owed[tenant]
            if progress.is_done:
                return
            if changed_at != own.changed_at:
                changed_at, progress = own.changed_at, Progress(progress.counts._replace(skipped=0, held=0))
            policy = Policy.open(self._primary.env.sealer, own.sealed_policy)
            stretch = Stretch(self._primary, tenant, policy, changed_at, now_ms, progress)
            try:
                await stretch.run()
            except Refused as refusal:  # as from a full disk
                raise Unavailable(refusal.message) from None
            finally:
                self._owed[tenant] = changed_at, stretch.progress
        del self._owed[tenant]
