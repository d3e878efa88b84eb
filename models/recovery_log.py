"""The recovery log: recorders that nobody elects, beside new primaries, deletion, a restore and the leases of mirrors.

A recorder writes a record to a segment of its own in each place, and then reads that place's gate. The write counts if
the gate is unclaimed, has the segment's epoch, and the recorder has applied the control log as far as its fence. Place
0 is the home, which also has the checkpoints. A recorder may stop for good at any step, and another be asked.

`Shard` has a deposed primary's entries, a new primary or a give-up that fences and reads, checkpoints and deletion.
`Control` has the control log's entries, a fork after a start on old disks, and the note in the snapshots' place.
`Membership` has a mirror that joins and is dropped, and the leases that it gives.
`TwoMirrors` has changes of the mirrors that count, beside a place that goes back and a shard that never checkpoints.

Left out: several shards, which are independent; the entries' keys (recovery_records.py); moves, which close the gate as
a claim does (recovery_records.py); the length of leases (leases.py).
"""

from itertools import combinations
from typing import NamedTuple

from explorer import check, put

UNDONE = "a restore misses something that was acknowledged"
DROPPED = "a new primary misses an acknowledged entry"
FOOLED = "an old copy of the bundle passes for the latest"
REFUSED = "a sound bundle is refused as an old copy"
SERVED = "a lease begins after a restore's claim"
BLOCKED = "the home and a sound mirror do not suffice to bring a lost shard back"


class Place(NamedTuple):
    segments: frozenset = frozenset()  # each a recorder, an epoch and its records
    is_claimed: bool = False
    fence: int = 0
    epoch: int = 0


class Write(NamedTuple):
    """Of one record, by one recorder, to one place."""

    recorder: int
    record: object
    at: int
    epoch: int
    stage: str = "sent"  # then "landed", and "counts" or "void"


def records_in(places, which):
    return {record for at in which for _, _, records in places[at].segments for record in records}


def land(place, write):
    old = next((segment for segment in place.segments if segment[:2] == (write.recorder, write.epoch)), None)
    new = (write.recorder, write.epoch, (old[2] if old else frozenset()) | {write.record})
    return place._replace(segments=place.segments - {old} | {new})


class Recording:
    """What three models share: the writes, and a restore that claims the home and enough mirrors, and reads."""

    def __init__(self, places, flaw=""):
        self.count, self.flaw, self.needed = places, flaw, (places + 1) // 2
        mirrors = places - self.needed - (flaw == "too few mirrors are read")
        self.read_sets = [(0, *others) for others in combinations(range(1, places), mirrors)]

    def writes(self, s, counts):
        for write in s.writes:
            place, rest = s.places[write.at], s.writes - {write}
            if write.stage == "sent":
                stage = "counts" if self.flaw == "the gate is read before the write" else "landed"
                after = s._replace(places=put(s.places, write.at, land(place, write)))
                yield f"it lands ({write.at})", after._replace(writes=rest | {write._replace(stage=stage)})
            elif write.stage == "landed":
                is_same = place.epoch == write.epoch or self.flaw == "an append counts under a later epoch"
                stage = "counts" if is_same and not place.is_claimed and counts(write, place) else "void"
                yield f"read the gate ({write.at})", s._replace(writes=rest | {write._replace(stage=stage)})

    def sends(self, s, recorder, record, places):
        for at in places:
            is_new = not any(w[:3] == (recorder, record, at) and w.stage != "void" for w in s.writes)
            if is_new and not s.places[at].is_claimed:
                kept = frozenset(w for w in s.writes if w[:3] != (recorder, record, at))
                write = Write(recorder, record, at, s.places[at].epoch)
                yield f"{recorder} sends {record} ({at})", s._replace(writes=kept | {write})

    def counted(self, s, recorder, record):
        return {w.at for w in s.writes if w[:2] == (recorder, record) and w.stage == "counts"}

    def restore(self, s, checkpoint):
        """The checkpoint is read last, since the log's segments may be deleted meanwhile."""
        is_early = self.flaw == "the log is read before the claim"
        if not s.asked:
            for some in self.read_sets:
                early = frozenset(records_in(s.places, some) if is_early else ())
                yield "!a restore begins", s._replace(asked=some, found=early)
        elif unclaimed := [at for at in s.asked if not s.places[at].is_claimed]:
            place = s.places[at := unclaimed[0]]
            yield f"claim ({at})", s._replace(places=put(s.places, at, place._replace(is_claimed=True)))
        elif not s.is_restored:
            found = () if is_early else records_in(s.places, s.asked)
            yield "read", s._replace(found=s.found.union(found, checkpoint), is_restored=True)


class ShardState(NamedTuple):
    places: tuple
    writes: frozenset = frozenset()
    applied: tuple = (0, 0)  # by recorder: the shard's term in its state
    term: int = 0
    acknowledged: frozenset = frozenset()
    taking: tuple = ()  # the places that the new primary reads
    is_taken: bool = False
    manifest: frozenset = frozenset()
    covered: frozenset = frozenset()  # by a checkpoint that found no claim
    listed: frozenset = frozenset()  # by the collector: a place, and a segment's name
    doomed: frozenset = frozenset()  # those that it has read, and found covered
    asked: tuple = ()
    found: frozenset = frozenset()
    is_restored: bool = False


class Shard(Recording):
    """All entries are of term 0. The new primary has none of them on its disk, as after a give-up."""

    def __init__(self, places, flaw="", entries=1, recorders=2, collects=False, restores=False, fails_over=False):
        super().__init__(places, flaw)
        self.entries, self.recorders = range(entries), range(recorders)
        self.collects, self.restores, self.fails_over = collects, restores, fails_over
        self.start = ShardState((Place(),) * places)

    def steps(self, s):
        def counts(write, place):
            return s.applied[write.recorder] >= place.fence or self.flaw == "a recorder ignores the fence"

        yield from self.writes(s, counts)
        for recorder in self.recorders:
            if s.applied[recorder] < s.term:
                yield f"{recorder} applies the log", s._replace(applied=put(s.applied, recorder, s.term))
            for entry in set(self.entries) - s.acknowledged:
                if not s.applied[recorder]:
                    yield from self.sends(s, recorder, entry, range(self.count))
                is_current = not s.applied[recorder] or self.flaw == "the term is checked before the write"
                if len(self.counted(s, recorder, entry)) >= self.needed and is_current:
                    yield f"{recorder} acknowledges {entry}", s._replace(acknowledged=s.acknowledged | {entry})
        if self.fails_over:
            yield from self._take_over(s)
        if self.collects:
            yield from self._collect(s)
        if self.restores:
            yield from self.restore(s, s.manifest)

    def _take_over(self, s):
        if not s.term:
            yield from (("!a new term", s._replace(term=1, taking=some)) for some in self.read_sets)
        elif unfenced := [at for at in s.taking if not s.places[at].fence and self.flaw != "no fence"]:
            at = unfenced[0]
            yield f"fence ({at})", s._replace(places=put(s.places, at, s.places[at]._replace(fence=1)))
        elif not s.is_taken and not s.places[0].is_claimed:
            manifest = s.manifest | records_in(s.places, s.taking)
            yield "read and checkpoint", s._replace(is_taken=True, manifest=manifest, covered=frozenset(self.entries))

    def _collect(self, s):
        for entry in set(self.entries) - s.covered if not s.term else ():
            if not s.places[0].is_claimed:
                yield f"checkpoint {entry}", s._replace(manifest=s.manifest | {entry}, covered=s.covered | {entry})
        for at, place in enumerate(s.places):
            if place.segments and not place.epoch and not place.is_claimed:
                listed = s.listed | {(at, *segment[:2]) for segment in place.segments}
                ended = place._replace(epoch=1)
                yield f"list, and end the epoch ({at})", s._replace(places=put(s.places, at, ended), listed=listed)
            for segment in place.segments:
                name = (at, *segment[:2])
                is_covered = segment[2] <= s.covered or self.flaw == "a segment goes before its checkpoint"
                if name in s.doomed:
                    left = place._replace(segments=place.segments - {segment})
                    yield f"delete ({at})", s._replace(places=put(s.places, at, left), doomed=s.doomed - {name})
                elif name in s.listed and is_covered:
                    yield f"find it covered ({at})", s._replace(listed=s.listed - {name}, doomed=s.doomed | {name})

    def broken(self, s):
        if s.is_restored and not s.acknowledged <= s.found:
            return UNDONE
        return DROPPED if s.is_taken and not s.acknowledged <= s.manifest else None

    def settled(self, s):
        return bool(s.term or s.asked) or len(s.acknowledged) == len(self.entries)


class ControlState(NamedTuple):
    places: tuple  # the last is the snapshots'
    writes: frozenset = frozenset()
    acknowledged: frozenset = frozenset()
    tail: frozenset = frozenset()
    noted: frozenset = frozenset()  # the note of the tail's position, in the snapshots' place
    start: int = 0  # on old disks: begun, shut out forks, rescued
    log: frozenset = frozenset()  # what that start has rescued
    copy: tuple = ()  # of the bundle: its tail and runs
    asked: tuple = ()
    found: frozenset = frozenset()
    is_restored: bool = False


class Control(Recording):
    """Entries 0 and 1 are erasures. A run is how many entries the bundle held before it, and how many after."""

    def __init__(self, flaw="", forks=False):
        super().__init__(1, flaw)
        self.forks, self.start = forks, ControlState((Place(), Place()))

    def steps(self, s):
        yield from self.writes(s, lambda _, place: not place.fence)
        home = {run for run in {w.record for w in s.writes} if 0 in self.counted(s, 0, run)}
        held = max([len(s.tail), *(last for _, last in home)])
        for last in 1, 2:
            runs = {w.record for w in s.writes if w.record[1] == last}
            for run in runs or ({(held, last)} if held < last else ()):
                yield from self.sends(s, 0, run, (0, 1))
                if self.counted(s, 0, run) >= ({0} if self.flaw == "the reply does not wait for the note" else {0, 1}):
                    yield f"acknowledge {run}", s._replace(acknowledged=s.acknowledged.union(range(last)))
        if self.forks:
            yield from self._start_on_old_disks(s)
            return
        if not s.places[0].is_claimed and held > len(s.tail):
            yield "write the tail", s._replace(tail=frozenset(range(held)))
        if s.noted != s.tail:
            yield "note it", s._replace(noted=s.tail)
        for at, place in enumerate(s.places):
            is_noted = s.noted if self.flaw != "a note goes before the tail's is written" else s.tail
            if place.segments and all(last <= len(is_noted) for _, last in records_in(s.places, [at])):
                yield (
                    f"delete ({at})",
                    s._replace(places=put(s.places, at, Place(is_claimed=place.is_claimed, epoch=1))),
                )
        if not s.copy:
            yield "!copy the bundle", s._replace(copy=(self._bundled(s),))
        for label, after in self.restore(s, ()):
            yield label, after._replace(found=self._restored(s, self._bundled(s)) or frozenset())

    def _start_on_old_disks(self, s):
        """Its etcd has neither entry. The recorder is the one node that has, and is cut off."""
        if not s.start:
            yield "!a bare majority starts", s._replace(start=1)
        elif s.start == 1:
            fenced = s.places[0]._replace(fence=self.flaw != "a start does not change the gate")
            yield "change the gate", s._replace(start=2, places=put(s.places, 0, fenced))
        elif s.start == 2:
            found = frozenset(entry for run in records_in(s.places, [0]) for entry in range(*run))
            yield "rescue", s._replace(start=3, log=found)

    def _bundled(self, s):
        count = len(s.tail)
        for after, last in sorted(records_in(s.places, [0])):
            count = max(count, last) if after <= count else count
        return count

    def _restored(self, s, count):
        """None if it refuses."""
        runs = records_in(s.places, [1])
        is_bare = self.flaw == "the note has only the new position"
        if count < max([len(s.noted), *(run[is_bare] for run in runs)]):
            return None
        is_ignored = self.flaw == "a restore ignores the note's entries"
        return frozenset(range(max([count, *(last for _, last in runs if not is_ignored)])))

    def broken(self, s):
        if (s.is_restored and not s.acknowledged <= s.found) or (s.start == 3 and not s.acknowledged <= s.log):
            return UNDONE
        if self._restored(s, self._bundled(s)) is None:
            return REFUSED
        found = self._restored(s, s.copy[0]) if s.copy else None
        return FOOLED if found is not None and not s.acknowledged <= found else None

    def settled(self, s):
        return bool(s.start or s.asked) or len(s.acknowledged) == 2


class MembershipState(NamedTuple):
    places: tuple = (Place(), Place())
    writes: frozenset = frozenset()
    step: int = 0  # in the log: the mirror is read; is written; is no longer written; is no longer read
    tail: int = 0  # the step that it holds
    applied: int = 0  # by the recorder, which may be cut off
    begun: int = -1  # the step that the primary had applied when it began its entry
    acknowledged: frozenset = frozenset()
    manifest: frozenset = frozenset()
    looked: bool = False  # at the mirror, and found no claim
    is_late: bool = False  # that look began after the restore had made its claims
    has_late_lease: bool = False
    asked: tuple = ()
    found: frozenset = frozenset()
    is_restored: bool = False


class Membership(Recording):
    def __init__(self, flaw=""):
        super().__init__(2, flaw)
        self.start = MembershipState()

    def steps(self, s):
        yield from self.writes(s, lambda *_: True)
        is_held = s.tail == s.step or (s.step == 1 and self.flaw == "a mirror counts before the tail names it")
        is_covered = s.begun not in (0, 1, 2) or s.manifest or self.flaw == "a mirror is dropped before the checkpoints"
        if s.step < 4 and (is_held or s.step in (0, 2)) and (s.step != 3 or is_covered):
            yield "the next step", s._replace(step=s.step + 1)
        if not s.places[0].is_claimed:
            yield "write the tail", s._replace(tail=s.step)
            yield "checkpoint", s._replace(manifest=frozenset([0] * (s.begun >= 0)))
        yield "the recorder applies the log", s._replace(applied=s.step)
        if s.begun < 0:
            yield "begin an entry", s._replace(begun=s.step)
        elif s.applied >= s.begun or self.flaw == "a recorder may be behind the primary":
            yield from self.sends(s, 0, 0, (0, 1) if s.applied == 2 else (0,))
            if self.counted(s, 0, 0):
                yield "acknowledge", s._replace(acknowledged=frozenset([0]))
        if s.applied == 2 and not s.places[1].is_claimed:
            is_late = bool(s.asked) and all(s.places[at].is_claimed for at in s.asked)
            yield "look at the mirror", s._replace(looked=True, is_late=is_late)
        if s.looked and (s.step == 2 or self.flaw == "a mirror gives a lease with no entry after the look"):
            yield "take a lease", s._replace(looked=False, has_late_lease=s.is_late)
        if not s.asked:  # it chooses the mirrors by the tail that it has claimed
            claimed = put(s.places, 0, s.places[0]._replace(is_claimed=True))
            yield (
                "!a restore claims the home",
                s._replace(places=claimed, asked=(0, 1) if s.tail in (1, 2, 3) else (0,)),
            )
        else:
            yield from self.restore(s, s.manifest)

    def broken(self, s):
        return UNDONE if s.is_restored and not s.acknowledged <= s.found else SERVED if s.has_late_lease else None

    def settled(self, s):
        return bool(s.asked) or (s.step == 4 and bool(s.acknowledged))


class TwoMirrorsState(NamedTuple):
    setting: str = "AB"
    is_b_away: bool = False
    is_b_emptied: bool = False  # it then joins again as b
    written: str = "AB"
    write_sets: frozenset = frozenset()  # none while settled
    tail: tuple = ("AB", frozenset())  # the last two, as the home's tail has them
    is_lost: bool = False  # the shard, which then makes no checkpoint
    holders: frozenset = frozenset()  # the places that had the entry when it was acknowledged. H is the home
    acknowledged_under: str = ""  # the setting, if it was acknowledged
    is_covered: bool = False
    gone_back: str = ""


class TwoMirrors:
    """Writes are single steps here. A reader may have no more of the log than the tail, and reads any that suffice."""

    def __init__(self, flaw=""):
        self.flaw, self.start = flaw, TwoMirrorsState()

    def steps(self, s):
        if s.setting == "AB":
            yield from (("!the operator takes one out", s._replace(setting=left)) for left in "AB")
        yield "!B goes away" if not s.is_b_away else "B returns", s._replace(is_b_away=not s.is_b_away)
        yield "!B is emptied", s._replace(is_b_emptied=True)
        yield "!the shard is lost", s._replace(is_lost=True)
        yield "write the tail", s._replace(tail=(s.written, s.write_sets))
        if not s.acknowledged_under and not s.is_lost:
            for some in combinations("H" + s.written, len(s.written) // 2 + 1):
                yield f"acknowledge by {some}", s._replace(holders=frozenset(some), acknowledged_under=s.setting)
        if s.acknowledged_under and not s.is_lost:
            yield "checkpoint", s._replace(is_covered=True)
        if s.acknowledged_under == "AB" and not (s.gone_back or s.is_b_emptied):
            yield from ((f"!{place} goes back", s._replace(gone_back=place)) for place in "HAB")
        yield from self._change(s)

    def _change(self, s):
        wanted = s.setting.replace("B", "b") if s.is_b_emptied else s.setting
        if s.is_b_away and self.flaw.startswith("an absent mirror is dropped"):
            wanted = wanted.rstrip("Bb") or wanted
        is_named = wanted in s.write_sets or (s.write_sets and self.flaw == "only the first change is named")
        if wanted != s.written and not is_named:
            yield "name the next set", s._replace(write_sets=s.write_sets | {s.written, wanted})
        elif s.tail == (s.written, s.write_sets) and wanted != s.written:
            yield "write to it", s._replace(written=wanted)
        elif s.tail == (s.written, s.write_sets) and not s.is_lost and (s.is_covered or not s.acknowledged_under):
            yield "settle", s._replace(write_sets=frozenset())

    def _suffice(self, mirrors, written, write_sets):
        if write_sets and self.flaw.endswith("readers need all during a change"):
            return set(mirrors) >= set("".join(write_sets))
        return all(set(mirrors) & set(each) for each in write_sets or [written])

    def broken(self, s):
        if s.acknowledged_under and not s.is_covered:
            if s.gone_back and s.holders == {s.gone_back}:
                return UNDONE
            for mirrors in (some for count in range(4) for some in combinations("ABb", count)):
                if self._suffice(mirrors, *s.tail) and not s.holders & {"H", *mirrors}:
                    return UNDONE
        is_needed = s.is_lost and s.setting == "AB"
        return BLOCKED if is_needed and not self._suffice("A", s.written, s.write_sets) else None

    def settled(self, s):
        return s.is_lost or (s.is_covered and not s.write_sets)


def shard(flaw, failure, places=1, **options):
    return flaw, Shard(places, flaw, **options), failure


check(
    shard("the gate is read before the write", UNDONE, restores=True),
    shard("the log is read before the claim", UNDONE, restores=True),
    shard("too few mirrors are read", UNDONE, places=2, restores=True),
    shard("too few mirrors are read", DROPPED, places=3, recorders=1, fails_over=True),
    shard("no fence", DROPPED, fails_over=True),
    shard("a recorder ignores the fence", DROPPED, fails_over=True),
    shard("the term is checked before the write", DROPPED, fails_over=True),
    shard("a segment goes before its checkpoint", UNDONE, collects=True, restores=True),
    shard("an append counts under a later epoch", UNDONE, entries=2, recorders=1, collects=True, restores=True),
    ("one place", Shard(1, collects=True, restores=True, fails_over=True), None),
    ("appends beside deletion", Shard(1, entries=2, recorders=1, collects=True, restores=True), None),
    ("either of two places", Shard(2, recorders=1, collects=True, restores=True, fails_over=True), None),
    ("two recorders and two places", Shard(2, restores=True, fails_over=True), None),
    ("two of three places", Shard(3, recorders=1, restores=True, fails_over=True), None),
    *(
        (flaw, Control(flaw), failure)
        for flaw, failure in [
            ("the reply does not wait for the note", FOOLED),
            ("a restore ignores the note's entries", FOOLED),
            ("a note goes before the tail's is written", FOOLED),
            ("the note has only the new position", REFUSED),
        ]
    ),
    ("a start does not change the gate", Control("a start does not change the gate", forks=True), UNDONE),
    ("the control log's entries", Control(), None),
    ("a start on old disks", Control(forks=True), None),
    *(
        (flaw, Membership(flaw), failure)
        for flaw, failure in [
            ("a mirror counts before the tail names it", SERVED),
            ("a mirror is dropped before the checkpoints", UNDONE),
            ("a recorder may be behind the primary", UNDONE),
            ("a mirror gives a lease with no entry after the look", SERVED),
        ]
    ),
    ("a mirror joins and is dropped", Membership(), None),
    *(
        (flaw, TwoMirrors(flaw), failure)
        for flaw, failure in [
            ("an absent mirror is dropped", UNDONE),
            ("an absent mirror is dropped, and readers need all during a change", BLOCKED),
            ("readers need all during a change", BLOCKED),
            ("only the first change is named", UNDONE),
        ]
    ),
    ("two mirrors", TwoMirrors(), None),
)
