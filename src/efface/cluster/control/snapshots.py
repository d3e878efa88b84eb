"""What the cluster state knows of snapshots: which exist, whether their archive is a custodian, rebuilds, moves."""

from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec import Struct, field

from efface.base.config.settings import PLACE_KEYS
from efface.cluster.control import commands as c

CUSTODIAN = "snapshots"
REBUILDS_KEPT = 100
MOVES_KEPT = 10
LOSSES_KEPT = 100  # of each snapshot
OUTDATED = "head"  # the name of the loss that an old or lost head is
_OUTDATED_REASON = "the bundle was lost, or went back to an old copy"


class Snapshot(Struct):
    number: int  # rises; the archive knows a snapshot by it
    at_ms: int
    scheduled: bool
    state: Literal["running", "ready", "failed"] = "running"
    detail: str = ""
    ranges: dict[bytes, tuple[tuple[int, ...], tuple[int, ...]]] = {}  # starts and owners of tenants moved since
    damage: dict[str, c.Loss] = {}  # by object. The rest of the snapshot is kept, and can be restored
    rolled_back: tuple[int, ...] = ()  # as in `Snapshots`, when it was taken
    is_interim: bool = False  # as in `TakeSnapshot`

    @property
    def is_whole(self) -> bool:
        return self.state == "ready" and not self.damage

    def has_room_for(self, loss: c.Loss) -> bool:
        known = self.damage.get(loss.name)
        return known.items < loss.items if known else len(self.damage) < LOSSES_KEPT


class Rebuild(Struct):
    snapshot: str
    state: Literal["running", "done", "failed"] = "running"
    detail: str = ""
    shards_done: list[int] = []


class ArchiveMove(Struct):
    """From `frozen` to its end two places may hold keys, so the archive then signs for no erasure."""

    source: dict[str, str]  # the places that change, by the setting's name
    target: dict[str, str]
    abandon: bool
    at_ms: int
    stage: c.MoveStage = "copying"
    failure: str = ""
    is_sequel: bool = False  # its call abandoned what an earlier move had yet to clear, and it abandons nothing more
    is_spared: bool = False  # its call was to abandon places that turned out to hold sound snapshots
    salvages: bool = False  # it copies the snapshots from the places that it abandons

    @property
    def was_to_abandon(self) -> bool:
        return self.abandon or self.is_sequel or self.is_spared

    @property
    def has_switched(self) -> bool:
        return self.stage in ("clearing", "ended") and not self.failure

    @property
    def left(self) -> dict[str, str]:
        """The places that are to be cleared."""
        return self.target if self.failure else self.source


class Reload(Struct):
    """A shard that has been given up, until it is loaded again."""

    position: int
    snapshot: str  # empty if there was none
    unemptied: tuple[str, ...]  # its new members that may still hold an earlier, partial copy
    is_loaded: bool = False  # and lacks only the records that have moved to it since the snapshot


class GivingUp(Struct):
    """What a repeat of the operator's call is told, also once the reload has ended."""

    request: str
    snapshot: str
    has_write_backups: bool = field(name="has_carbons", default=False)  # of every write that the snapshot lacks


class Snapshots(Struct):
    by_id: dict[str, Snapshot] = {}  # oldest first
    taken: int = 0
    last_scheduled_ms: int = 0
    marker: str = ""  # set while the archive is a custodian; an object of this name shows that a node sees it
    trouble: str = ""
    rebuilds: dict[str, Rebuild] = {}
    restored_at: int = 0  # the position of the latest restore
    rolled_back: tuple[int, ...] = ()  # the numbers of those with writes that the restore of an older one has undone
    is_drill: bool = False  # it was restored beside a living cluster, and is an export of that one's data
    inherits_plain: bool = False  # it was restored from a cluster that did not encrypt, or is not known to have
    restoring: str = ""  # the snapshot that a restored cluster is loading
    archive: str = ""  # the folder of its content
    version: tuple[int, int] = (0, 0)  # that the bundle's head is known to have reached
    outdated_through: int = 0  # the snapshots up to this number may hold erased items again
    relapses: int = 0  # how often the head was lost or went back
    unpurged: tuple[int, ...] = ()  # the shards that have not been purged again and verified since
    abandoned: dict[str, int] = {}  # when each archive was given up uninspected, by its marker
    abandoned_in: dict[str, dict[str, str]] = {}  # by the same: those of its places that the cluster has left since
    inherited: tuple[str, ...] | None = None  # the markers that were abandoned as of the latest restore
    moves: dict[str, ArchiveMove] = {}  # oldest first
    reloads: dict[int, Reload] = field(name="refills", default_factory=dict)  # by shard
    given_up: dict[int, GivingUp] = {}  # the latest of each shard since the last restore
    rekeyed_at: int = 0  # a position
    salvaged_turn: int = 0  # leaders up to this turn have before them the archive that a move has copied and abandoned
    is_word_void: bool = False  # such a leader sent the last `ArchiveCommitted`, and so the command that follows it
    # The latest, by the name of its secret.
    write_backup_keys: dict[str, bytes] = field(name="carbon_keys", default_factory=dict)
    built_on: int = 0  # the write backups and a snapshot with a lower number may both lack a write
    # The same by shard, as of when its write backups began. Only of those that have any.
    write_backup_bases: dict[int, int] = field(name="carbon_bases", default_factory=dict)
    # Earlier markers of this archive, whose write backups still count.
    write_backup_markers: tuple[str, ...] = field(name="carbon_markers", default=())
    # However few the nodes are, write backups are made until a snapshot from this number on is whole.
    write_backups_until: int = field(name="carbons_until", default=0)

    def __post_init__(self) -> None:
        """Works out what a checkpoint of an earlier release lacks."""
        if self.restored_at and self.inherited is None:
            self.inherited = tuple(self.abandoned)
        for move in () if self.abandoned_in else self.moves.values():
            if move.has_switched:
                self._leave(move.source, [marker for marker, at_ms in self.abandoned.items() if at_ms <= move.at_ms])

    @property
    def secret(self) -> str:
        """The name under which the archive's key is dealt."""
        return f"archive/{max(self.restored_at, self.rekeyed_at)}"

    @property
    def write_backup_key(self) -> bytes | None:
        """As in `WriteBackupKey`. None until one is logged."""
        return self.write_backup_keys.get(self.secret)

    @property
    def own_markers(self) -> list[str]:
        """A claim of one of these has replaced this cluster. A claim of an inherited one may be what founded it."""
        return [self.marker, *(marker for marker in self.abandoned if marker not in (self.inherited or ()))]

    @property
    def bundle_abandonments(self) -> dict[str, ArchiveMove]:
        return {
            name: move
            for name, move in self.moves.items()
            if move.abandon and move.has_switched and "bundle_path" in move.source
        }

    @property
    def kept(self) -> list[int]:
        """The snapshots that may have bytes in the archive."""
        return [snapshot.number for snapshot in self.by_id.values() if snapshot.state != "failed"]

    @property
    def taking(self) -> str | None:
        return next((name for name, snapshot in self.by_id.items() if snapshot.state == "running"), None)

    @property
    def rebuilding(self) -> str | None:
        return next((name for name, rebuild in self.rebuilds.items() if rebuild.state == "running"), None)

    @property
    def moving(self) -> str | None:
        return next((name for name, move in self.moves.items() if move.stage != "ended"), None)

    @property
    def is_switching(self) -> bool:
        return any(move.stage == "switching" for move in self.moves.values())

    @property
    def is_frozen(self) -> bool:
        return any(move.stage not in ("copying", "ended") for move in self.moves.values())

    @property
    def newest_whole(self) -> int:
        return max((snapshot.number for snapshot in self.by_id.values() if snapshot.is_whole), default=0)

    @property
    def newest_current(self) -> int:
        """The newest whole one that no restore has rolled back."""
        return max(self._current(), default=0)

    def _current(self) -> list[int]:
        return [one.number for one in self.by_id.values() if one.is_whole and one.number not in self.rolled_back]

    @property
    def least_base(self) -> int:
        """The lowest number of a snapshot that the write backups of every shard bring up to date."""
        return max([self.built_on, *self.write_backup_bases.values()])

    @property
    def has_outdated(self) -> bool:
        return any(number <= self.outdated_through for number in self.kept)

    def last_abandoned_for(self, places: Mapping[str, str]) -> str | None:
        """The latest move that has put all of these in force, if its call was to abandon the old ones."""
        for name, move in reversed(self.moves.items()):
            if move.has_switched and not move.target.keys().isdisjoint(places):
                return name if move.was_to_abandon and places.items() <= move.target.items() else None
        return None

    def next_interim(self, now_ms: int) -> c.TakeSnapshot:
        return c.TakeSnapshot(f"auto-{self.taken + 1}", now_ms, None, is_interim=True)

    def is_ready(self, snapshot: str) -> bool:
        return snapshot in self.by_id and self.by_id[snapshot].state == "ready"

    def in_use(self, snapshot: str) -> bool:
        operation, loaded = self.rebuilding, [self.restoring, *(reload.snapshot for reload in self.reloads.values())]
        return snapshot in loaded or (operation is not None and self.rebuilds[operation].snapshot == snapshot)

    def is_last_base(self, snapshot: str) -> bool:
        """Whether the write backups and the other snapshots lack some of its writes.

        The very last one may go if the archive is in trouble, since that can be the only way out.
        """
        if self.write_backup_bases:
            least, one = min(self.least_base, self.newest_current), self.by_id.get(snapshot)
            is_last = one is not None and [number for number in self._current() if number >= least > 0] == [one.number]
            return is_last and (len(self.kept) > 1 or not self.trouble)
        # The primaries of release 0.3.0 logged only `built_on`.
        bases = [name for name, each in self.by_id.items() if each.is_whole and each.number >= self.built_on > 0]
        return bases == [snapshot] and len(self.kept) > 1

    def is_made_whole(self, snapshot: str, shard: int) -> bool:
        """Whether the shard's write backups have every write that this snapshot lacks. "" stands for none."""
        one = self.by_id.get(snapshot)
        number = one.number if one and one.is_whole and one.number not in self.rolled_back else 0
        return shard in self.write_backup_bases and number >= max(self.write_backup_bases[shard], self.built_on)

    @property
    def write_backup_names(self) -> tuple[str, str]:
        """Those under which write backups are sealed to the present key (write_backups.py)."""
        return self.marker, self.secret

    def counts_write_backups_of(self, marker: str) -> bool:
        return bool(marker) and marker in (*self.write_backup_names, *self.write_backup_markers)

    def _carry_write_backups(self) -> None:
        """Before the archive gets a new marker."""
        self.write_backup_markers = (*self.write_backup_markers, *self.write_backup_names)[-2 * MOVES_KEPT :]

    def end_write_backups(self) -> None:
        self.write_backup_bases, self.write_backup_markers, self.built_on = {}, (), 0

    def is_loading(self, shard: int) -> bool:
        """Whether the shard's replicas are being filled from a snapshot, and so take no role."""
        return bool(self.restoring) or (shard in self.reloads and not self.reloads[shard].is_loaded)

    def apply(self, command: c.SnapshotCommand) -> None:
        if isinstance(command, c.ArchiveCommitted):
            self.is_word_void = 0 < command.version[0] <= self.salvaged_turn
        if self.is_word_void and isinstance(command, c.ArchiveCommitted | c.ArchivePurgedAgain):
            return
        match command:
            case c.TakeSnapshot() if command.id not in self.by_id:
                self.taken += 1
                self.by_id[command.id] = Snapshot(
                    self.taken,
                    command.at_ms,
                    command.by is None,
                    rolled_back=self.rolled_back,
                    is_interim=command.is_interim,
                )
                if command.by is None and not command.is_interim:
                    self.last_scheduled_ms = command.at_ms
            case c.EndSnapshot() if command.id == self.taking and (command.failure or not self.is_word_void):
                snapshot = self.by_id[command.id]
                snapshot.state, snapshot.detail = "failed" if command.failure else "ready", command.failure
                if snapshot.is_whole:
                    self._fail_through(self.outdated_through, _OUTDATED_REASON)
                    self.write_backups_until = (
                        self.write_backups_until if snapshot.number < self.write_backups_until else 0
                    )
            case c.SnapshotsDamaged():
                self._mark(command.losses)
            case c.ArchiveOutdated():
                self.outdated_through = max(self.outdated_through, command.through)
                self._mark([c.Loss(OUTDATED, b"", 0, 0, command.through)])
                if command.shards:
                    self.relapses, self.unpurged = self.relapses + 1, tuple(range(command.shards))
            case c.ArchivePurgedAgain() if command.relapses == self.relapses:
                self.unpurged = tuple(shard for shard in self.unpurged if shard != command.shard)
            # Not during a move, whose copy of the head is as good as any later one in the place that it leaves.
            case c.ArchiveCommitted() if self.marker and command.version > self.version and not self.is_frozen:
                self.archive, self.version = command.archive, command.version
            case c.DeleteSnapshot() if not (self.in_use(command.id) or self.is_last_base(command.id)):
                self.by_id.pop(command.id, None)
            case c.WriteBackupsBegun() if command.marker == (self.marker or self.secret):
                self.write_backup_bases[command.shard] = command.builds_on
            case c.WriteBackupsBuildOn() if command.number <= self.newest_whole:
                self.built_on = max(self.built_on, command.number)
            case c.WriteBackupKey() if command.secret == self.secret and not self.write_backup_key:
                self.write_backup_keys = {command.secret: command.public}
            case c.OpenArchive() if not self.marker and command.secret in ("", self.secret):
                self.marker, self.version, self.unpurged = command.marker, (0, 0), ()
                self.salvaged_turn = 0
                self.abandoned = {old: at_ms for old, at_ms in self.abandoned.items() if old not in command.found}
            case c.AbandonArchive() if (command.marker, command.taken) == (self.marker, self.taken) and not self.kept:
                self._abandon(command.at_ms)
                if self.write_backup_bases:
                    self.end_write_backups()
            case c.CloseArchive() if command.taken == self.taken and not self.kept and not self.write_backup_bases:
                self.marker, self.unpurged = "", ()
            case c.ArchiveTrouble():
                self.trouble = command.reason
            case c.StartRebuild() if self.is_ready(command.snapshot) and not self.rebuilding and not self.restoring:
                self.rebuilds.setdefault(command.id, Rebuild(command.snapshot))
                if len(self.rebuilds) > REBUILDS_KEPT:
                    del self.rebuilds[next(iter(self.rebuilds))]
            case c.RebuiltShard() if command.id == self.rebuilding:
                rebuild = self.rebuilds[command.id]
                rebuild.shards_done = sorted({*rebuild.shards_done, command.shard})
            case c.EndRebuild() if command.id == self.rebuilding:
                rebuild = self.rebuilds[command.id]
                rebuild.state, rebuild.detail = "failed" if command.failure else "done", command.failure
        if not (self.marker or self.taking or self.moving):  # nobody leads then, so nobody would take a report back
            self.trouble = ""

    def steer_move(
        self, command: c.MoveArchive | c.AdvanceArchiveMove, settings: Mapping[str, object]
    ) -> dict[str, str] | None:
        """Returns the new places, if this command puts them in force."""
        move = self.moves[name] if (name := self.moving) else None
        if isinstance(command, c.AdvanceArchiveMove):
            if move and (name, move.stage) == (command.id, command.stage) and self._advance(move, command):
                self._leave(move.source, self.abandoned)
                return move.target
            return None
        if command.id in self.moves or self.restoring or (move and self._repeats(command, move)):
            return None
        source = _places_in(settings, command.places)
        if name and move and command.abandon and move.stage in ("switching", "clearing"):
            self.abandoned[name], was_clearing, move.stage = command.at_ms, move.stage == "clearing", "ended"
            if was_clearing and command.goes_on and source != command.places:
                self.moves[command.id] = ArchiveMove(source, command.places, False, command.at_ms, is_sequel=True)
                self.trouble = ""
            elif was_clearing:  # the archive is whole in the places that are in force
                self.moves[command.id] = ArchiveMove({}, {}, True, command.at_ms, "ended")
            else:
                move.failure, move = "it was abandoned", None
        if not move:
            self.moves[command.id] = ArchiveMove(source, command.places, command.abandon, command.at_ms)
        kept = {*list(self.moves)[-MOVES_KEPT:], *list(self.bundle_abandonments)[-MOVES_KEPT:]}
        kept.update(filter(None, (self.last_abandoned_for(_places_in(settings, [key])) for key in PLACE_KEYS)))
        self.moves = {name: move for name, move in self.moves.items() if name in kept}
        return None

    def _repeats(self, command: c.MoveArchive, move: ArchiveMove) -> bool:
        """A clearing that is stuck can be abandoned in its turn. For a salvage, the places are then judged anew."""
        is_stuck = (move.stage == "clearing" or move.salvages) and bool(self.trouble)
        return move.target == command.places and move.was_to_abandon and not is_stuck

    def _leave(self, places: dict[str, str], markers: Iterable[str]) -> None:
        for marker in markers:
            self.abandoned_in[marker] = places | self.abandoned_in.get(marker, {})

    def _advance(self, move: ArchiveMove, command: c.AdvanceArchiveMove) -> bool:
        """Returns whether the move switches to its places."""
        failure = command.failure
        if command.is_needless:
            move.stage, move.source = "ended", {}
        elif command.spares:
            move.abandon, move.is_spared = False, True
        elif move.is_spared and command.switches:  # from a former leader, which has copied nothing
            pass
        elif move.stage == "clearing" or (failure and move.stage == "copying"):
            move.stage, move.failure, self.trouble = "ended", move.failure or failure, ""
        elif move.abandon and command.switches and move.stage == "copying":
            move.stage, move.salvages = "switching", command.salvages
            if move.salvages:
                self.salvaged_turn, self.trouble = self.version[0], ""
        elif move.abandon:
            if not command.marker:
                self._fail_through(self.taken, "its place was abandoned")
                if self.marker and self.write_backup_bases:
                    self.end_write_backups()
            elif self.write_backup_bases:
                self._carry_write_backups()
            if command.leaves_versions:
                self.abandoned[command.id] = move.at_ms
            self._abandon(move.at_ms)
            move.stage, self.marker = "ended", command.marker
            return True
        elif move.stage == "copying":
            move.stage = "frozen"
        elif move.stage == "frozen":
            move.stage, move.failure = "clearing" if failure else "switching", failure
        elif not failure:
            move.stage = "clearing"
            return True
        return False

    def _abandon(self, at_ms: int) -> None:
        if self.marker:
            self.abandoned[self.marker], self.marker, self.trouble = at_ms, "", ""

    def is_news(self, loss: c.Loss) -> bool:
        return bool(self._struck_by(loss))

    def _mark(self, losses: list[c.Loss]) -> None:
        for loss in losses:
            for snapshot in self._struck_by(loss):
                snapshot.damage[loss.name] = loss

    def _struck_by(self, loss: c.Loss) -> list[Snapshot]:
        return [
            snapshot
            for snapshot in self.by_id.values()
            if snapshot.state != "failed" and loss.first <= snapshot.number <= loss.last and snapshot.has_room_for(loss)
        ]

    def _fail_through(self, number: int, reason: str) -> None:
        for name, snapshot in self.by_id.items():
            if snapshot.number <= number and snapshot.state != "failed":
                snapshot.state, snapshot.detail, snapshot.damage = "failed", reason, {}
                if (operation := self.rebuilding) and self.in_use(name):
                    self.apply(c.EndRebuild(operation, reason))

    def restore(self, command: c.Restored, position: int, settings: Mapping[str, object]) -> None:
        self.by_id = {name: snapshot for name, snapshot in self.by_id.items() if name in command.whole}
        for snapshot in self.by_id.values():
            snapshot.state = "ready"
        if restored := self.by_id.get(command.snapshot):
            numbers = (snapshot.number for snapshot in self.by_id.values())
            self.rolled_back = tuple(n for n in numbers if n > restored.number or n in restored.rolled_back)
        if operation := self.rebuilding:
            self.apply(c.EndRebuild(operation, "the cluster was lost"))
        if (name := self.moving) and (move := self.moves[name]):
            if self.is_frozen:
                self.abandoned[name] = move.at_ms
            move.stage, move.failure = "ended", "the cluster was lost"
        if command.keeps_write_backups:
            self._carry_write_backups()
        else:
            self.end_write_backups()
        self.write_backups_until = self.taken + 1 if command.keeps_write_backups else 0
        if command.abandons_ms:
            self._abandon(command.abandons_ms)
        self.inherited = tuple(self.abandoned)
        self._leave(_places_in(settings, PLACE_KEYS), self.abandoned)  # the restore may have been given copies
        self.marker, self.trouble, self.is_drill = command.marker, "", self.is_drill or command.drill
        self.salvaged_turn, self.is_word_void = 0, False
        self.restored_at, self.restoring, self.reloads, self.given_up = position, command.snapshot, {}, {}


def _places_in(settings: Mapping[str, object], names: Iterable[str]) -> dict[str, str]:
    return {name: str(settings.get(name, "")) for name in names}


def describe_loss(loss: c.Loss, tenant: str) -> str:
    if loss.name == OUTDATED:
        return _OUTDATED_REASON
    items = f"{loss.items:,} item{'s' * (loss.items != 1)} of {tenant}" if loss.tenant else "one shard's items"
    return f"{items}, in {loss.name}"
