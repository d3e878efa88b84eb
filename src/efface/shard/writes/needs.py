"""What must be in the control log, and then in the recovery bundle, before a write's reply. It follows the commit.

The order is fixed: the log may get only subjects that are committed (subjects.py), and the bundle copies the log.
"""

from collections.abc import Container, Iterable, Mapping

from efface.base.errors import Unavailable
from efface.base.items import Head
from efface.base.parts import in_parts
from efface.base.row_keys import highest_life
from efface.cluster.control import commands as c
from efface.cluster.control.proposals import ENTRY_BYTES
from efface.engine.coverage import covers
from efface.shard.replication.primary import Primary
from efface.shard.writes.plan import Plan
from efface.shard.writes.subjects import log_subjects


class Needs:
    """Of one call. Most have none, and then neither step waits."""

    def __init__(self, primary: Primary, tenant: bytes) -> None:
        self._primary, self._tenant = primary, tenant
        self._relisted: dict[bytes, Head] = {}  # their subjects are to be logged
        self._positions: dict[bytes, int] = {}  # by record, how much of the log the bundle must hold at least
        self._unmet: set[bytes] = set()
        self._rows = _OutsideRows(primary, tenant) if primary.state.outside.covers(tenant) else None

    @property
    def row_keys(self) -> list[str]:
        """For each outcome, in a tenant that has a custodian."""
        return self._rows.keys if self._rows else []

    def note_rows(self, plan: Plan) -> None:
        """In the step that stores the plan."""
        if self._rows:
            self._rows.keys += plan.row_keys()

    def note(self, plan: Plan) -> None:
        """Once the plan is stored. A shared record's subjects may be in the log, and not yet in the bundle."""
        self._relisted |= {head.key: head for head in plan.relisted}
        self._positions = dict.fromkeys([*self._relisted, *plan.shared], 0) | self._positions
        for key, last in plan.redacted.items():
            self.require(key, last.position)
        for key in plan.guarded:
            self.require(key, self._primary.state.holds.guarded_at[self._tenant])
        if self._rows:
            self._rows.unregistered += plan.unregistered

    def require(self, record: bytes, position: int) -> None:
        self._positions[record] = max(position, self._positions.get(record, 0))

    async def logged(self, but: Container[bytes]) -> None:
        relisted = {key: head for key, head in self._relisted.items() if key not in but}
        if relisted and not self._primary.state.tenants[self._tenant].gone:
            try:
                await self._log_subjects(relisted)
            except Unavailable:
                self._unmet.update(relisted)
        if self._rows and self._rows.keys:
            await self._rows.logged()

    async def _log_subjects(self, records: Mapping[bytes, Head]) -> None:
        """A subject who was erased before she was logged binds nothing, so the record itself is logged as reached."""
        primary = self._primary
        late = await log_subjects(primary, self._tenant, {key: head.subjects for key, head in records.items()})
        erased = primary.replica.context.door.tombstones(self._tenant, [records[key] for key in late])
        if reached := [key for key in late if covers(erased, records[key])]:
            position = await primary.propose(c.LogReached(self._tenant, b"".join(reached)))
            for key in reached:
                self.require(key, position)

    async def bundled(self, records: Iterable[bytes], but: Container[bytes]) -> set[bytes]:
        """Returns those of the call's records for which either step has failed."""
        if self._positions and not self._primary.state.tenants[self._tenant].gone:
            await self._bundle_subjects(but)
        if self._rows and self._rows.keys and not await self._rows.bundled():
            self._unmet.update(records)
        return self._unmet

    async def _bundle_subjects(self, but: Container[bytes]) -> None:
        primary = self._primary
        logged = primary.replica.context.door.logged.last_logged(list(self._positions), primary.state.position)
        positions = {key: max(at, logged.get(key, 0)) for key, at in self._positions.items() if key not in but}
        for position in sorted(set(positions.values()) - {0}):
            try:
                await primary.control.bundled(position)
            except Unavailable:
                self._unmet.update(key for key, at in positions.items() if at >= position)
                return


class _OutsideRows:
    """The keys that a reply gives to rows in the user's own stores."""

    def __init__(self, primary: Primary, tenant: bytes) -> None:
        self._primary, self._tenant = primary, tenant
        self.keys: list[str] = []
        self.unregistered: list[Head] = []
        self._are_listed = True

    async def logged(self) -> None:
        try:
            await self._list_lives()
        except Unavailable:
            self._are_listed = False
        await self._report_unregistered()

    async def bundled(self) -> bool:
        """A restored log that lacked the custodian or the last loss could give the same keys to other records."""
        try:
            if self._are_listed:
                await self._primary.control.bundled(self._primary.state.outside.keys_since(self._tenant))
        except Unavailable:
            return False
        return self._are_listed

    async def _list_lives(self) -> None:
        """No row may get a key that its purger would not find."""
        if not (outside := self._primary.state.outside).goes_by_stems(self._tenant):
            highest = highest_life(self.keys)
            if highest not in outside.lives(self._tenant):
                await self._primary.propose(c.ListLives(self._tenant, highest))

    async def _report_unregistered(self) -> None:
        """Before a purger deletes such rows, so that their erasures do not say that they found nothing."""
        primary, shard = self._primary, self._primary.replica.number
        if self.unregistered:
            erasures = sorted(primary.replica.context.door.tombstones(self._tenant, self.unregistered))
            for some in map(tuple, in_parts(erasures, ENTRY_BYTES)):
                await primary.propose(c.Counted(primary.env.node, shard, {}, undercounted=some))
