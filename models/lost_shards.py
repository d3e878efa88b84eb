"""A lost shard is given up with no operator, and serves again only if nothing was lost.

The proof is the load itself. Until it has ended the old replicas keep their keys, and one that returns ends it. Those
may only be cut off: they then go on acknowledging writes through the recovery log, until the new primary fences that.

Write 0 names Ada. Write 1 is any other change: a record, an artifact, a vector, a range that moves in from another
shard, or the new version of her record in a redaction. A copy or a snapshot that is damaged shows that when it is read.

Left out: how entries and the binder show a gap (entries.py), records that have moved away, and a second old replica.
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


class Refill(NamedTuple):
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
    builds_on: int = 0  # in the binder
    carbons: frozenset = NOTHING
    has_bad_carbon: bool = False
    at_home: frozenset = NOTHING  # entries
    in_mirror: frozenset = NOTHING  # those that the home lacks
    is_mirror_away: bool = False
    is_fenced: bool = False
    taken: int = 0
    snapshots: tuple = ()
    refill: Refill | None = None


def _essence(s):
    """Without what no later step looks at."""
    if s.refill and s.refill.stage == SERVING:
        refill = Refill(0, stage=SERVING, writes=s.refill.writes)
        return State(s.old, s.held, s.acknowledged, s.is_erased, 0, is_fenced=s.is_fenced, refill=refill)
    if s.old != UP:  # nothing tells a carbon from an entry at home any more
        return s._replace(taken=0, carbons=s.carbons | s.at_home, at_home=NOTHING)
    return s


class Model:
    start = State()

    def __init__(self, flaw=""):
        self.flaw = flaw

    def steps(self, s):
        upkeep = self._upkeep(s) if s.old == UP else ()
        for label, after in chain(self._writes(s), upkeep, self._faults(s), self._refilling(s)):
            yield label, _essence(after)

    def _writes(self, s):
        if not s.is_erased and s.old != UP:
            hidden = s.refill and s.refill._replace(writes=s.refill.writes - {ADA})
            yield "Ada is erased", s._replace(is_erased=True, refill=hidden)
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
            yield "copies begin with the whole shard", s._replace(base=0, builds_on=0, carbons=s.held)
        else:
            bare = s._replace(at_home=NOTHING, in_mirror=NOTHING)
            yield "copies end", bare._replace(base=None, builds_on=0, carbons=NOTHING)
            yield "a checkpoint", bare._replace(carbons=s.carbons | s.at_home | s.in_mirror)
            if s.snapshots:
                newest = s.snapshots[-1]
                after = s._replace(carbons=s.carbons - newest.writes, builds_on=max(s.builds_on, newest.number))
                yield "covered carbons go", after
        if s.taken < 2:
            yield "a snapshot", s._replace(taken=s.taken + 1, snapshots=(*s.snapshots, Snapshot(s.taken + 1, s.held)))

    def _faults(self, s):
        if s.old in (UP, BACK_AGAIN):
            yield "!the old replica is cut off", s._replace(old=CUT_OFF)
        if s.old < DEAD:
            yield "!the old replica dies", s._replace(old=DEAD)
        if s.old == CUT_OFF and s.refill:
            yield "the old replica is back", s._replace(old=BACK_AGAIN)
        yield "the mirror is back", s._replace(is_mirror_away=False)
        if s.old != UP and s.in_mirror:
            yield "!the mirror is away", s._replace(is_mirror_away=True)
        if s.carbons and s.old != UP:
            yield "!a carbon is damaged", s._replace(carbons=NOTHING, has_bad_carbon=True)
        if s.snapshots and s.old != UP:
            *rest, newest = s.snapshots
            yield "!the newest snapshot goes", s._replace(snapshots=tuple(rest))
            yield "!it is damaged", s._replace(snapshots=(*rest, Snapshot(newest.number, NOTHING, True)))

    def _has_no_gap(self, s, snapshot):
        """By the log and the binder, and by reading each carbon."""
        if s.base is None:
            return self.flaw == "a shard that made no copies passes"
        needed = s.base if self.flaw == "only the log's base counts" else max(s.base, s.builds_on)
        return snapshot >= needed and not (s.has_bad_carbon and self.flaw != "a damaged carbon passes")

    def _refilling(self, s):
        refill, newest = s.refill, s.snapshots[-1].number if s.snapshots else 0
        if not refill:
            if s.old in (CUT_OFF, DEAD) and self._has_no_gap(s, newest) and not s.is_mirror_away:
                yield "the shard is given up", s._replace(refill=Refill(newest))
            return
        is_proven = refill.stage == SERVING or self.flaw == "the old keys go at the give-up"
        if s.old == CUT_OFF and is_proven:
            yield "the old replica is revoked", s._replace(old=REVOKED)
        if refill.stage == SERVING:
            if s.old == BACK_AGAIN:
                late = s.held if self.flaw == "a late merge skips the door" else self._door(s, s.held)
                yield "it is merged late", s._replace(refill=refill._replace(writes=refill.writes | late))
            return
        if s.old == BACK_AGAIN and not refill.has_old and self.flaw != "a replica that returns is not taken":
            yield "it begins again with the old replica", s._replace(refill=Refill(0, has_old=True))
        if refill.has_old and s.old != BACK_AGAIN:
            is_forgotten = self.flaw == "a second give-up forgets the proof"
            after = Refill(newest, stage=SERVING) if is_forgotten else Refill(newest)
            yield "it begins again without the old replica", s._replace(refill=after)
        else:
            yield from self._load(s, refill)

    def _load(self, s, refill):
        if refill.stage == LOADING:
            found = next((one for one in s.snapshots if one.number == refill.snapshot), None)
            is_whole = found and not found.is_damaged
            if refill.snapshot and not is_whole and self.flaw != "a snapshot that is damaged or gone passes":
                older = [one.number for one in s.snapshots if one.number < refill.snapshot]
                yield "it falls back", s._replace(refill=Refill(max(older, default=0)))
            else:
                writes = self._door(s, found.writes if found else NOTHING)
                yield "the snapshot is loaded", s._replace(refill=refill._replace(stage=LOADED, writes=writes))
        elif refill.stage == LOADED:
            may_skip = refill.has_old or self.flaw == "a mirror that is away passes"
            if may_skip or not s.is_mirror_away:
                carbons = s.carbons | s.at_home | (NOTHING if s.is_mirror_away else s.in_mirror)
                after = s._replace(carbons=carbons, is_fenced=self.flaw != "no fence")
                yield "the entries are folded", after._replace(refill=refill._replace(stage=FOLDED))
        elif refill.has_old or self._has_no_gap(s, refill.snapshot) or self.flaw == "only the first look counts":
            copies = s.carbons if self.flaw == "carbons skip the door" else self._door(s, s.carbons)
            writes = self._door(s, refill.writes | (s.held if refill.has_old else NOTHING)) | copies
            yield "it serves", s._replace(refill=refill._replace(stage=SERVING, writes=writes))

    def _door(self, s, writes):
        return writes - {ADA} if s.is_erased else writes

    def broken(self, s):
        due, refill = self._door(s, s.acknowledged), s.refill
        if refill and refill.stage == SERVING:
            return LOST if not due <= refill.writes else BACK if s.is_erased and ADA in refill.writes else None
        kept = s.carbons.union(s.at_home, s.in_mirror, *(one.writes for one in s.snapshots))
        return DESTROYED if s.old == REVOKED and not due <= kept else None

    def settled(self, s):
        """It may wait only if something is damaged or missing, and once it is given up, only for a dead replica."""
        if s.old == UP or (s.refill and s.refill.stage == SERVING):
            return True
        whole = max((one.number for one in s.snapshots if not one.is_damaged), default=0)
        return (s.old >= DEAD or not s.refill) and not self._has_no_gap(s, whole)


if __name__ == "__main__":
    flaws = {
        "copies that begin late need no snapshot": LOST,
        "a shard that made no copies passes": LOST,
        "artifacts, vectors or moved ranges get no copy": LOST,
        "a redaction is logged before its copy": LOST,
        "only the log's base counts": LOST,
        "a damaged carbon passes": LOST,
        "a mirror that is away passes": LOST,
        "a snapshot that is damaged or gone passes": LOST,
        "only the first look counts": LOST,
        "no fence": LOST,
        "a second give-up forgets the proof": LOST,
        "the old keys go at the give-up": DESTROYED,
        "carbons skip the door": BACK,
        "a late merge skips the door": BACK,
        "a replica that returns is not taken": STUCK,
    }
    check(*((flaw, Model(flaw), failure) for flaw, failure in flaws.items()), ("the rules", Model(), None))
