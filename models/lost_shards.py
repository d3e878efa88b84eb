"""A lost shard is given up with no operator, and serves again only if nothing was lost.

The proof is the load itself. Until it has ended the old replicas keep their keys, and one that returns ends it. Those
may only be cut off: they then go on acknowledging writes through the recovery log, until the new primary fences that.

Write 0 names Ada. Write 1 is any other change: a record, an artifact, a vector, a range that moves in from another
shard, or the new version of her record in a redaction. A copy or a snapshot that is damaged shows that when it is read.

Left out: how entries and the recovery manifest show a gap (entries.py), records that have moved away, and a second old
replica.
"""

from itertools import chain
from typing import NamedTuple

from explorer import STUCK, check

LOST = "the shard serves without an acknowledged write"
DESTROYED = "the only copy of an acknowledged write is revoked"
BACK = "Ada is served after her erasure"
ADA, OTHER = 0, 1
NOTHING = frozenset()
UP, CUT_OFF, BACK_AGAIN, DEAD, REVOKED = range(5)
LOADING, LOADED, FOLDED, SERVING = range(4)


class Snapshot(NamedTuple):
    number: int = 0  # 0 for none
    writes: frozenset = NOTHING
    is_damaged: bool = False


class Reload(NamedTuple):
    snapshot: int
    has_old: bool = False  # the old replica is a member
    stage: int = LOADING
    writes: frozenset = NOTHING


class State(NamedTuple):
    old: int = UP
    held: frozenset = NOTHING  # by the old replica
    acknowledged: frozenset = NOTHING
    is_erased: bool = False
    base: int | None = None  # in the log, while copies are made
    builds_on: int = 0  # in the recovery manifest
    write_backups: frozenset = NOTHING
    has_bad_write_backup: bool = False
    at_home: frozenset = NOTHING  # entries
    in_mirror: frozenset = NOTHING  # those that the home lacks
    is_mirror_away: bool = False
    is_fenced: bool = False
    taken: int = 0
    snapshots: tuple = ()
    reload: Reload | None = None


def _essence(s):
    """Without what no later step looks at."""
    if s.reload and s.reload.stage == SERVING:
        reload = Reload(0, stage=SERVING, writes=s.reload.writes)
        return State(s.old, s.held, s.acknowledged, s.is_erased, 0, is_fenced=s.is_fenced, reload=reload)
    if s.old != UP:  # nothing tells a write backup from an entry at home any more
        return s._replace(taken=0, write_backups=s.write_backups | s.at_home, at_home=NOTHING)
    return s


class Model:
    start = State()

    def __init__(self, flaw=""):
        self.flaw = flaw

    def steps(self, s):
        upkeep = self._upkeep(s) if s.old == UP else ()
        for label, after in chain(self._writes(s), upkeep, self._faults(s), self._reloading(s)):
            yield label, _essence(after)

    def _writes(self, s):
        if not s.is_erased and s.old != UP:
            hidden = s.reload and s.reload._replace(writes=s.reload.writes - {ADA})
            yield "Ada is erased", s._replace(is_erased=True, reload=hidden)
        is_copying = s.base is not None
        if s.old > CUT_OFF or (s.is_fenced and is_copying):
            return
        for write in {ADA, OTHER} - s.acknowledged - ({ADA} if s.is_erased and s.old == UP else set()):
            done = s._replace(held=s.held | {write}, acknowledged=s.acknowledged | {write})
            if not is_copying or (write == OTHER and self.flaw == "artifacts, vectors or moved ranges get no copy"):
                yield f"write {write} with no copy", done
                continue
            yield f"write {write}", done._replace(at_home=s.at_home | {write})
            if write == OTHER and not s.is_mirror_away:
                yield f"write {write} while the home is away", done._replace(in_mirror=s.in_mirror | {write})
            if write == OTHER and s.old == UP:
                copied = s.at_home | (NOTHING if self.flaw == "a redaction is logged before its copy" else {write})
                yield "a redaction", done._replace(at_home=copied, is_erased=True)

    def _upkeep(self, s):
        if s.base is None:
            base = 0 if self.flaw == "copies that begin late need no snapshot" else s.taken + 1
            yield "copies begin", s._replace(base=base, builds_on=base)
            yield "copies begin with the whole shard", s._replace(base=0, builds_on=0, write_backups=s.held)
        else:
            bare = s._replace(at_home=NOTHING, in_mirror=NOTHING)
            yield "copies end", bare._replace(base=None, builds_on=0, write_backups=NOTHING)
            yield "a checkpoint", bare._replace(write_backups=s.write_backups | s.at_home | s.in_mirror)
            if s.snapshots:
                newest = s.snapshots[-1]
                after = s._replace(
                    write_backups=s.write_backups - newest.writes, builds_on=max(s.builds_on, newest.number)
                )
                yield "covered write backups go", after
        if s.taken < 2:
            yield "a snapshot", s._replace(taken=s.taken + 1, snapshots=(*s.snapshots, Snapshot(s.taken + 1, s.held)))

    def _faults(self, s):
        if s.old in (UP, BACK_AGAIN):
            yield "!the old replica is cut off", s._replace(old=CUT_OFF)
        if s.old < DEAD:
            yield "!the old replica dies", s._replace(old=DEAD)
        if s.old == CUT_OFF and s.reload:
            yield "the old replica is back", s._replace(old=BACK_AGAIN)
        yield "the mirror is back", s._replace(is_mirror_away=False)
        if s.old != UP and s.in_mirror:
            yield "!the mirror is away", s._replace(is_mirror_away=True)
        if s.write_backups and s.old != UP:
            yield "!a write backup is damaged", s._replace(write_backups=NOTHING, has_bad_write_backup=True)
        if s.snapshots and s.old != UP:
            *rest, newest = s.snapshots
            yield "!the newest snapshot goes", s._replace(snapshots=tuple(rest))
            yield "!it is damaged", s._replace(snapshots=(*rest, Snapshot(newest.number, NOTHING, True)))

    def _has_no_gap(self, s, snapshot):
        """By the log and the recovery manifest, and by reading each write backup."""
        if s.base is None:
            return self.flaw == "a shard that made no copies passes"
        needed = s.base if self.flaw == "only the log's base counts" else max(s.base, s.builds_on)
        return snapshot >= needed and not (s.has_bad_write_backup and self.flaw != "a damaged write backup passes")

    def _reloading(self, s):
        reload, newest = s.reload, s.snapshots[-1].number if s.snapshots else 0
        if not reload:
            if s.old in (CUT_OFF, DEAD) and self._has_no_gap(s, newest) and not s.is_mirror_away:
                yield "the shard is given up", s._replace(reload=Reload(newest))
            return
        is_proven = reload.stage == SERVING or self.flaw == "the old keys go at the give-up"
        if s.old == CUT_OFF and is_proven:
            yield "the old replica is revoked", s._replace(old=REVOKED)
        if reload.stage == SERVING:
            if s.old == BACK_AGAIN:
                late = s.held if self.flaw == "a late merge skips the door" else self._door(s, s.held)
                yield "it is merged late", s._replace(reload=reload._replace(writes=reload.writes | late))
            return
        if s.old == BACK_AGAIN and not reload.has_old and self.flaw != "a replica that returns is not taken":
            yield "it begins again with the old replica", s._replace(reload=Reload(0, has_old=True))
        if reload.has_old and s.old != BACK_AGAIN:
            is_forgotten = self.flaw == "a second give-up forgets the proof"
            after = Reload(newest, stage=SERVING) if is_forgotten else Reload(newest)
            yield "it begins again without the old replica", s._replace(reload=after)
        else:
            yield from self._load(s, reload)

    def _load(self, s, reload):
        if reload.stage == LOADING:
            found = next((one for one in s.snapshots if one.number == reload.snapshot), None)
            is_whole = found and not found.is_damaged
            if reload.snapshot and not is_whole and self.flaw != "a snapshot that is damaged or gone passes":
                older = [one.number for one in s.snapshots if one.number < reload.snapshot]
                yield "it falls back", s._replace(reload=Reload(max(older, default=0)))
            else:
                writes = self._door(s, found.writes if found else NOTHING)
                yield "the snapshot is loaded", s._replace(reload=reload._replace(stage=LOADED, writes=writes))
        elif reload.stage == LOADED:
            may_skip = reload.has_old or self.flaw == "a mirror that is away passes"
            if may_skip or not s.is_mirror_away:
                write_backups = s.write_backups | s.at_home | (NOTHING if s.is_mirror_away else s.in_mirror)
                after = s._replace(write_backups=write_backups, is_fenced=self.flaw != "no fence")
                yield "the entries are folded", after._replace(reload=reload._replace(stage=FOLDED))
        elif reload.has_old or self._has_no_gap(s, reload.snapshot) or self.flaw == "only the first look counts":
            copies = s.write_backups if self.flaw == "write backups skip the door" else self._door(s, s.write_backups)
            writes = self._door(s, reload.writes | (s.held if reload.has_old else NOTHING)) | copies
            yield "it serves", s._replace(reload=reload._replace(stage=SERVING, writes=writes))

    def _door(self, s, writes):
        return writes - {ADA} if s.is_erased else writes

    def broken(self, s):
        due, reload = self._door(s, s.acknowledged), s.reload
        if reload and reload.stage == SERVING:
            return LOST if not due <= reload.writes else BACK if s.is_erased and ADA in reload.writes else None
        kept = s.write_backups.union(s.at_home, s.in_mirror, *(one.writes for one in s.snapshots))
        return DESTROYED if s.old == REVOKED and not due <= kept else None

    def settled(self, s):
        """It may wait only if something is damaged or missing, and once it is given up, only for a dead replica."""
        if s.old == UP or (s.reload and s.reload.stage == SERVING):
            return True
        whole = max((one.number for one in s.snapshots if not one.is_damaged), default=0)
        return (s.old >= DEAD or not s.reload) and not self._has_no_gap(s, whole)


if __name__ == "__main__":
    flaws = {
        "copies that begin late need no snapshot": LOST,
        "a shard that made no copies passes": LOST,
        "artifacts, vectors or moved ranges get no copy": LOST,
        "a redaction is logged before its copy": LOST,
        "only the log's base counts": LOST,
        "a damaged write backup passes": LOST,
        "a mirror that is away passes": LOST,
        "a snapshot that is damaged or gone passes": LOST,
        "only the first look counts": LOST,
        "no fence": LOST,
        "a second give-up forgets the proof": LOST,
        "the old keys go at the give-up": DESTROYED,
        "write backups skip the door": BACK,
        "a late merge skips the door": BACK,
        "a replica that returns is not taken": STUCK,
    }
    check(*((flaw, Model(flaw), failure) for flaw, failure in flaws.items()), ("the rules", Model(), None))
