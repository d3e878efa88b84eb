"""What the control log says of the time since the last restore, which is when all of a restore's inputs were made."""

from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from efface.base.digests import PREFIX_BYTES, unpack
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog, Tombstones
from efface.cluster.control.model import Tenant
from efface.cluster.control.state import ClusterState


class Ending(NamedTuple):
    """A deletion that the log has. It ends the versions up to this one, unless they were stored in a later term."""

    version: int
    term: int


class Past:
    def __init__(self, log: LocalLog, logged: Tombstones) -> None:
        self.state = state = ClusterState()
        self.ranges = defaultdict[bytes, dict[int, Tenant]](dict)  # each tenant as it was, by its `flipped_at`
        self.pieced: set[int] = set()  # the shards that went on from parts of copies, and so may lack any record
        self._logged, self._reloads = logged, list[c.GiveUp]()
        self._forgotten_at = defaultdict[bytes, dict[int, int]](dict)  # by tenant and position: the last term then
        for entry in log.entries(0):
            state.position = entry.position
            for command in entry.commands:
                state.apply(command)
                self._note(command)

    def _note(self, command: c.Command) -> None:
        state = self.state
        match command:
            case c.Restored():
                for earlier in self.ranges, self.pieced, self._reloads, self._forgotten_at:
                    earlier.clear()
                for key in state.tenants:
                    self._note_ranges(key)
            case c.PutTenant() | c.FlipMove():
                self._note_ranges(command.tenant)
            case c.LogForgotten():
                self._forgotten_at[command.tenant][state.position] = state.last_term
            case c.Salvage() if command.shard not in state.losses.reloading:
                self.pieced.add(command.shard)
            case c.GiveUp():
                self._reloads.append(command)
                self._note_partial_reloads()
            case c.SnapshotsDamaged():  # a load that meets damage may end before the log says so
                self._note_partial_reloads()

    def _note_ranges(self, key: bytes) -> None:
        if (tenant := self.state.tenants.get(key)) and tenant.shards:
            self.ranges[key].setdefault(tenant.flipped_at, replace(tenant))

    def _note_partial_reloads(self) -> None:
        damaged = {name for name, snapshot in self.state.snapshots.by_id.items() if snapshot.damage}
        self.pieced.update(each.shard for each in self._reloads if each.copies or each.snapshot in damaged)

    def is_redacted_key(self, tenant: bytes, key: bytes) -> bool:
        """Whether a redaction has given it to its record, or is staged, and so has linked it to the record's id."""
        link = links.pending.get(key) if (links := self.state.links.get(tenant)) else None
        is_staged = link and any(each.startswith(key[:PREFIX_BYTES]) for each in unpack(link.subjects))
        return bool(is_staged or self._logged.redactions.named([key], self.state.position))

    def endings(self, tenant: bytes) -> tuple[dict[bytes, Ending], dict[bytes, Ending]]:
        """The last of each key: for its record, and for its remote record."""
        records, remote_records = dict[bytes, Ending](), dict[bytes, Ending]()
        for position, term in self._forgotten_at[tenant].items():
            for command in self._logged.entry(position).commands:
                if isinstance(command, c.LogForgotten) and command.tenant == tenant:
                    remote_records |= (ended := {key: Ending(each, term) for key, each in command.versions.items()})
                    records |= {} if command.only_remote else ended
        return records, remote_records
