"""A hold on Ann, the erasure of Bob, and one record that a write makes theirs, while a client deletes it.

The log's commands land one at a time, but two proposals may share an entry. The primary follows the log late. Whoever
was asked for the erasure proposes by what it saw some time ago, and may crash, as may whoever releases the hold.
"""

from collections import namedtuple

from explorer import check

LOST, STUCK = "a held record is lost", "it can never settle"
NONE, BOTH = frozenset(), frozenset(["ann", "bob"])

State = namedtuple(
    "State",
    "subjects hold guards erased deferred seen_hold seen_guards seen_erased guarding in_force kept deleted proposal",
    defaults=("", NONE, NONE, False, "", NONE, NONE, NONE, False, False, False, None),
)  # `seen_*` is the primary's copy of the log. `guarding` is on its way there. `kept`: the hold has promised the record


class Holds:
    def __init__(self, first, flaw=""):
        self.start, self.flaw = State(frozenset([first])), flaw

    def steps(self, s):
        yield "the primary catches up", s._replace(seen_hold=s.hold, seen_guards=s.guards, seen_erased=s.erased)
        yield from self.placing(s)
        yield from self.writing(s)
        yield from self.erasing(s)
        if s.guarding:
            yield "the guard is logged", s._replace(guards=s.guards | s.guarding, guarding=NONE)
        if s.guarding and s.proposal:
            after = self.landed(s)
            yield "one entry has the guard, then the erasure", after._replace(guards=s.guards | s.guarding)

    def placing(self, s):
        if not s.hold:
            yield "the hold is logged", s._replace(hold="placed", guards=s.guards | {"ann"})
        if s.hold == s.seen_hold == "placed" and not s.in_force:
            lacking = self.unguarded(s, s.subjects)
            if lacking:
                yield "the primary proposes its guard", s._replace(guarding=lacking)
            if not lacking or self.flaw == "no wait for the shards":
                yield "the hold is acknowledged", self.promised(s._replace(in_force=True), s.erased)
        if s.hold == "placed":
            yield "the hold is released", s._replace(hold="released", in_force=False, kept=False)

    def writing(self, s):
        is_held = s.seen_hold == "placed" and "ann" in s.subjects
        if self.lives(s, s.seen_erased) and not (is_held and self.flaw != "deletions pass"):
            yield "the record is deleted", s._replace(deleted=True)
        if s.subjects == BOTH or s.deleted or s.seen_erased:
            return
        lacking = self.unguarded(s, BOTH)
        if self.flaw == "guards ahead of tombstones":
            lacking -= s.guards
        if lacking:
            yield "the write proposes its guard", s._replace(guarding=lacking)
        if not lacking or self.flaw == "no guard before a write":
            yield "the write is stored", self.promised(s._replace(subjects=BOTH), s.seen_erased)

    def erasing(self, s):
        is_guarded = self.is_guarded(s, "bob")
        if s.proposal:
            yield f"the proposal for {s.proposal} meets the log", self.landed(s)
            yield "!its proposer crashes", s._replace(proposal=None)
        elif not s.deferred and "bob" not in s.erased:
            yield "Bob's erasure is asked for", s._replace(proposal="deferral" if is_guarded else "bob")
        elif s.deferred and not is_guarded and self.flaw != "no duty":
            yield "a node finds the deferral free", s._replace(proposal="bob")
        elif s.deferred and is_guarded and "bob" in s.subjects and not self.is_guarded(s, "record"):
            yield "his other record is listed", s._replace(proposal="record")
        if s.hold == "placed" and s.deferred:
            released = s._replace(hold="released", in_force=False, kept=False, deferred=False)
            yield "the hold is released with his erasure", released._replace(erased=s.erased | {"bob"})

    def landed(self, s):
        target, s = s.proposal, s._replace(proposal=None)
        if target == "deferral":
            return s._replace(deferred=True)
        if self.is_guarded(s, target) and self.flaw != "the proposer decides":
            return s
        return s._replace(erased=s.erased | {target}, deferred=s.deferred and target != "bob")

    def is_guarded(self, s, digest):
        return s.hold == "placed" and digest in s.guards - s.erased

    def unguarded(self, s, subjects):
        is_held = s.seen_hold == "placed" and "ann" in subjects and self.lives(s, s.seen_erased)
        return (subjects | {"record"}) - s.seen_guards if is_held else NONE

    def lives(self, s, erased):
        return not s.deleted and not erased & (s.subjects | {"record"})

    def promised(self, s, erased):
        return s._replace(kept=s.in_force and "ann" in s.subjects and self.lives(s, erased))

    def broken(self, s):
        return s.kept and not self.lives(s, s.erased) and LOST

    def settled(self, s):
        return s.hold == "released" and "bob" in s.erased and not s.deferred


if __name__ == "__main__":
    check(
        ("her record gains him", Holds("ann"), None),
        ("his record gains her", Holds("bob"), None),
        ("a hold that does not wait for the shards", Holds("ann", "no wait for the shards"), LOST),
        ("a write that is stored before its guard", Holds("bob", "no guard before a write"), LOST),
        ("a primary that sees guards ahead of its tombstones", Holds("ann", "guards ahead of tombstones"), LOST),
        ("an erasure that only its proposer checks", Holds("ann", "the proposer decides"), LOST),
        ("a primary that lets deletions pass", Holds("ann", "deletions pass"), LOST),
        ("only the release erases deferred targets", Holds("ann", "no duty"), STUCK),
    )
