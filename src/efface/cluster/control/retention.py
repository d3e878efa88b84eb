"""In the cluster state: each tenant's rules, whether a loss has paused them, and their last run."""

from collections.abc import Mapping

from msgspec import Struct

from efface.cluster.control import commands as c
from efface.cluster.control.model import Tenant

ALL_SHARDS = -1


class TenantRetention(Struct, array_like=True):
    sealed_policy: bytes = b""  # empty once its rules are removed
    changed_at: int = 0  # a position
    runs: dict[int, tuple[int, c.Expired]] = {}  # by shard, or ALL_SHARDS: the time and the counts of the last


class Retention(Struct):
    tenants: dict[bytes, TenantRetention] = {}
    paused: dict[bytes, None] = {}
    has_undated_artifacts: bool = False  # the cluster had tenants before artifacts bore the time of their post
    first_ms: int = 0  # of the times on which the voters have agreed. Undated artifacts count from it
    last_ms: int = 0

    def changed_at(self, tenant: bytes) -> int:
        return self.tenants[tenant].changed_at if tenant in self.tenants else 0

    def has_rules(self, tenant: bytes) -> bool:
        return tenant in self.tenants and bool(self.tenants[tenant].sealed_policy)

    def is_running(self, tenant: bytes) -> bool:
        return self.has_rules(tenant) and tenant not in self.paused

    def apply(self, command: c.RetentionCommand, tenants: Mapping[bytes, Tenant], position: int) -> None:
        self.first_ms, self.last_ms = self.first_ms or command.at_ms, command.at_ms
        if isinstance(command, c.RetentionRan):
            for tenant in filter(self.tenants.__contains__, command.counts):
                own, run = self.tenants[tenant], (command.at_ms, command.counts[tenant])
                if command.shard is None or ALL_SHARDS in own.runs:
                    own.runs = {}
                own.runs[ALL_SHARDS if command.shard is None else command.shard] = run
        elif not tenants[command.tenant].gone and command.follows == self.changed_at(command.tenant):
            own = self.tenants.setdefault(command.tenant, TenantRetention())
            own.sealed_policy, own.changed_at = command.sealed_policy, position
            self.paused.pop(command.tenant, None)

    def pause(self, tenants: Mapping[bytes, Tenant], shard: int | None, position: int) -> None:
        """That shard, or any, may have lost a write which took a record out of a rule's reach."""
        for tenant, own in self.tenants.items():
            if own.sealed_policy and (shard is None or shard in tenants[tenant].shards):
                self.paused[tenant], own.changed_at = None, position

    def forget(self, tenant: bytes) -> None:
        self.tenants.pop(tenant, None)
        self.paused.pop(tenant, None)

    def warnings(self, nightly_at: str) -> list[str]:
        found = []
        if count := len(self.paused):
            found.append(
                f"retention is paused for {count:,} tenant{'s' * (count > 1)}, since a restore or a give-up may have"
                " lost writes: send those again, and then run `efface retention resume`"
            )
        if not nightly_at and any(map(self.has_rules, self.tenants)):
            found.append("no rule of retention runs by itself, since `nightly_at` is empty")
        return found
