"""In the cluster state: which holds each tenant has. Their targets, guards and deferrals are in guards.py."""

from msgspec import Struct

from efface.base.digests import unpack
from efface.cluster.control import commands as c


class Hold(Struct, array_like=True):
    id: str
    fingerprint: bytes
    placed_ms: int
    position: int
    has_everything: bool = False
    is_in_force: bool = False
    is_breached: bool = False  # only of one on everything that a fork had lost, since that has no guards to compare


class Holds(Struct):
    active: dict[bytes, dict[bytes, Hold]] = {}  # by tenant and the digest of the id. A tenant with none is absent
    released: dict[bytes, int] = {}  # the position of each release, by that digest
    guarded_at: dict[bytes, int] = {}  # by tenant: the position of its last guard
    deferred_at: dict[bytes, int] = {}  # by tenant: that of its last deferral, or of a release or a guard's end since

    def get(self, tenant: bytes, hold: bytes) -> Hold | None:
        return self.active.get(tenant, {}).get(hold)

    def apply(self, command: c.HoldCommand, position: int, erased_at: int) -> None:
        tenant = command.tenant
        match command:
            case c.PlaceHold() if command.hold not in self.released:
                new = Hold(command.id, command.fingerprint, command.at_ms, position)
                hold = self.active.setdefault(tenant, {}).setdefault(command.hold, new)
                if hold is new or command.is_rescued:
                    if command.whole in unpack(command.targets) and not hold.has_everything:
                        hold.has_everything = True
                        hold.is_breached = command.is_rescued and erased_at > command.erased_at
                    hold.is_in_force, self.guarded_at[tenant] = False, position
            case c.Guard():
                self.guarded_at[tenant] = position
            case c.HoldInForce() if known := self.get(tenant, command.hold):
                known.is_in_force = True
            case c.ReleaseHold() if self.get(tenant, command.hold):
                self.released[command.hold] = position
                del self.active[tenant][command.hold]
                if not self.active[tenant]:
                    del self.active[tenant]
                if tenant in self.deferred_at:
                    self.deferred_at[tenant] = position
            case c.JudgeGuards() if command.unbacked and tenant in self.deferred_at:
                self.deferred_at[tenant] = position
            case c.Defer():
                self.deferred_at[tenant] = position
