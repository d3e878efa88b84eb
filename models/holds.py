"""A hold on Ann, the erasure of Bob, and one record that a write makes theirs, while a client deletes it.

The log's commands land one at a time, but two proposals may share an entry. The primary follows the log late. Whoever
was asked for the erasure proposes by what it saw some time ago, and may crash, as may whoever releases the hold.

The write may fail after its guard. So a deferral puts Bob's guard in doubt, and it ends unless the record backs it.
"""

from collections import namedtuple

from explorer import check

LOST, STUCK = "a held record is lost", "it can never settle"
NONE, BOTH = frozenset(), frozenset(["ann", "bob"])

State = namedtuple(
    "State",
    "subjects hold guards erased deferred seen_hold seen_guards seen_erased guarding in_force kept deleted proposal"
    " has_failed doubt verdict",
    defaults=("", NONE, NONE, False, "", NONE, NONE, NONE, False, False, False, None, False, "", None),
)  # `seen_*` is the primary's copy of the log. `guarding` is on its way there. `kept`: the hold has promised the record
Verdict = namedtuple("Verdict", "is_backed is_of_this_doubt")


class Holds:
    def __init__(self, first, flaw="", lasts=False):
        """A hold that `lasts` is never released."""
        self.start, self.flaw, self.lasts = State(frozenset([first])), flaw, lasts

    def steps(self, s):
        yield "the primary catches up", self.caught_up(s)
        yield from self.placing(s)
        yield from self.writing(s)
        yield from self.erasing(s)
        yield from self.judging(s)
        if s.guarding:
            yield "the guard is logged", self.guarded(s)._replace(guarding=NONE)
        if s.guarding and s.proposal:
            yield "one entry has the guard, then the erasure", self.guarded(self.landed(s))

    def caught_up(self, s):
        doubted = {"bob"} if s.doubt == "open" and self.flaw != "writes trust a doubted guard" else NONE
        return s._replace(seen_hold=s.hold, seen_guards=s.guards - doubted, seen_erased=s.erased)

    def guarded(self, s):
        is_late = s.deferred and "bob" not in s.guards and self.flaw != "late guards are not doubted"
        is_renewed = "bob" in s.guarding and (s.doubt or is_late)
        return s._replace(guards=s.guards | s.guarding, doubt="renewed" if is_renewed else s.doubt)

    def doubted(self, s):
        is_outdated = s.verdict and s.doubt != "open"
        return s._replace(doubt="open", verdict=Verdict(s.verdict.is_backed, False) if is_outdated else s.verdict)

    def judging(self, s):
        if s.verdict:
            yield "!the verdict is lost", s._replace(verdict=None)
            yield "the verdict is logged", self.judged(s)._replace(verdict=None)
        elif s.doubt:
            s = s if self.flaw == "a primary that lags is asked" else self.caught_up(s)
            yield "the primary is asked", s._replace(verdict=Verdict(self.is_backed(s, s.seen_erased), True))

    def judged(self, s):
        if s.verdict.is_backed:
            return s._replace(doubt="")
        if (s.doubt == "open" and s.verdict.is_of_this_doubt) or self.flaw == "renewals do not count":
            return s._replace(doubt="", guards=s.guards - {"bob"})
        return self.doubted(s) if s.doubt else s

    def is_backed(self, s, erased):
        return s.subjects == BOTH and self.lives(s, erased)

    def placing(self, s):
        if not s.hold:
            yield "the hold is logged", s._replace(hold="placed", guards=s.guards | {"ann"})
        if s.hold == s.seen_hold == "placed" and not s.in_force:
            lacking = self.unguarded(s, s.subjects)
            if lacking:
                yield "the primary proposes its guard", s._replace(guarding=lacking)
            if not lacking or self.flaw == "no wait for the shards":
                yield "the hold is acknowledged", self.promised(s._replace(in_force=True), s.erased)
        if s.hold == "placed" and not self.lasts:
            yield "the hold is released", s._replace(hold="released", in_force=False, kept=False)

    def writing(self, s):
        is_held = s.seen_hold == "placed" and "ann" in s.subjects
        if self.lives(s, s.seen_erased) and not (is_held and self.flaw != "deletions pass"):
            yield "the record is deleted", s._replace(deleted=True)
        if s.subjects == BOTH or s.deleted or s.seen_erased or s.has_failed:
            return
        yield "!the write fails", s._replace(has_failed=True)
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
        if s.hold == "placed" and s.deferred and not self.lasts:
            released = s._replace(hold="released", in_force=False, kept=False, deferred=False)
            yield "the hold is released with his erasure", released._replace(erased=s.erased | {"bob"})

    def landed(self, s):
        target, s = s.proposal, s._replace(proposal=None)
        if target == "deferral":
            is_doubted = "bob" in s.guards and self.flaw != "guards never end"
            return (self.doubted(s) if is_doubted else s)._replace(deferred=True)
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
        if self.lasts:
            return "bob" in s.erased or (s.deferred and self.is_backed(s, s.erased))
        return s.hold == "released" and "bob" in s.erased and not s.deferred


if __name__ == "__main__":
    check(
        ("her record gains him", Holds("ann"), None),
        ("his record gains her", Holds("bob"), None),
        ("her record gains him, and the hold lasts", Holds("ann", lasts=True), None),
        ("his record gains her, and the hold lasts", Holds("bob", lasts=True), None),
        ("a guard that outlasts its failed write", Holds("ann", "guards never end", lasts=True), STUCK),
        ("a write that trusts a doubted guard", Holds("ann", "writes trust a doubted guard"), LOST),
        ("a verdict that ends a renewed guard", Holds("ann", "renewals do not count"), LOST),
        ("a guard that lands after the verdict", Holds("ann", "late guards are not doubted", lasts=True), STUCK),
        ("a verdict of a primary that has not seen the doubt", Holds("ann", "a primary that lags is asked"), LOST),
        ("a hold that does not wait for the shards", Holds("ann", "no wait for the shards"), LOST),
        ("a write that is stored before its guard", Holds("bob", "no guard before a write"), LOST),
        ("a primary that sees guards ahead of its tombstones", Holds("ann", "guards ahead of tombstones"), LOST),
        ("an erasure that only its proposer checks", Holds("ann", "the proposer decides"), LOST),
        ("a primary that lets deletions pass", Holds("ann", "deletions pass"), LOST),
        ("only the release erases deferred targets", Holds("ann", "no duty"), STUCK),
    )
