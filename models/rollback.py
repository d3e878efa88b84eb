"""A shard goes on without a replica, and is later made whole from that replica and the spare that took its place.

The primary P and its backup (which stands for both) have version 0 of each of two tenants' items. A write reaches their
disks in either order. P then dies, the backup goes on with a spare, and is lost too. The merge must give each item as
the backup has shown it, since any later reply may rest on that.

Left out: late writes after a start on old disks (restart.py), and erasures (subjects.py).
"""

from typing import NamedTuple

from explorer import check, put

CHANGED = "the merge changes an item that the shard has shown"
ITEMS = 0, 1
FIRST_TERM, SECOND_TERM, SERVING, MERGED = range(4)
WRITES, NEXT_TERM = 3, 100  # the first seqno of that


class State(NamedTuple):
    stage: int = FIRST_TERM
    log: tuple = ()  # the item and the seqno of each write of the first term
    synced: int = 0  # how many of those P has
    received: int = 0  # and the backup
    confirmed: int = 0
    files: tuple = ((0,), (0,))  # of P, by item: the seqnos that no purge has taken
    shown: tuple = (0, 0)  # by the backup
    spare: tuple = (-1, -1)
    discarded_after: int = NEXT_TERM
    merged: tuple = ()


class Model:
    start = State()

    def __init__(self, flaw=""):
        self.flaw = flaw

    def steps(self, s):
        yield from (self._first_term, self._failover, self._second_term, lambda _: ())[s.stage](s)

    def _first_term(self, s):
        for item in ITEMS if len(s.log) < WRITES else ():
            rivals = [item] if self.flaw == "each tenant has its own seqnos" else ITEMS
            seqno = 1 + max((seqno for its, seqno in s.log if its in rivals), default=0)
            yield f"a write of item {item}", s._replace(log=(*s.log, (item, seqno)))
        if s.synced < len(s.log):
            item, seqno = s.log[s.synced]
            yield "P syncs", s._replace(synced=s.synced + 1, files=put(s.files, item, (*s.files[item], seqno)))
        if s.received < len(s.log):
            yield "the backup syncs", s._replace(received=s.received + 1)
        yield "a commit", s._replace(confirmed=min(s.synced, s.received))
        if s.confirmed >= s.synced or self.flaw == "a purge waits for no commit":
            yield "P purges", self._purged(s)
        yield "!P dies", s._replace(stage=SECOND_TERM)

    def _purged(self, s):
        return s._replace(files=tuple(versions[-1:] for versions in s.files))

    def _failover(self, s):
        kept, tail = dict(s.log[: s.received]), dict(s.log[s.confirmed : s.received])
        shown = tuple(kept.get(item, 0) for item in ITEMS)
        spare = s.spare if self.flaw == "the spare gets only new writes" else tuple(tail.get(n, -1) for n in ITEMS)
        after = NEXT_TERM if self.flaw == "nothing is rolled back" else max(shown)
        yield "the backup takes over", s._replace(stage=SERVING, shown=shown, spare=spare, discarded_after=after)

    def _second_term(self, s):
        for item in ITEMS:
            shown, spare = put(s.shown, item, NEXT_TERM), put(s.spare, item, NEXT_TERM)
            yield f"a write of item {item}", s._replace(shown=shown, spare=spare)
        if self.flaw == "a replica that is left out sweeps":
            yield "P starts, and purges", self._purged(s)
        left = [[seqno for seqno in its if seqno <= s.discarded_after] or its for its in s.files]
        if self.flaw == "discarded items are only left out":
            left = [[its[-1] if its[-1] <= s.discarded_after else -1] for its in s.files]
        merged = tuple(max(left[item][-1], s.spare[item]) for item in ITEMS)
        yield "!the backup is lost, and P and the spare are merged", s._replace(stage=MERGED, merged=merged)

    def broken(self, s):
        return CHANGED if s.stage == MERGED and s.merged != s.shown else None

    def settled(self, s):
        return s.stage != SECOND_TERM


if __name__ == "__main__":
    flaws = (
        "nothing is rolled back",
        "discarded items are only left out",
        "each tenant has its own seqnos",
        "a purge waits for no commit",
        "a replica that is left out sweeps",
        "the spare gets only new writes",
    )
    check(*((flaw, Model(flaw), CHANGED) for flaw in flaws), ("the rules", Model(), None))
