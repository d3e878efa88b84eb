"""A shard's entries in the recovery log, and its binder as their checkpoint. Two primaries write a fact each.

An entry is sealed to a key whose private half only the binder has, and whose public half the control log names. The
binder has a spare key of its primary's too. A purge logs that one, and its checkpoint drops all others. A new primary
writes at once, without the home. Before its first checkpoint it reads the earlier entries, which fences their primary.

The first primary runs on to the end, as one does that is cut off. The second is its successor after a failover, a
give-up or a restore: it takes nothing from any disk. After a restore, the first still has a control log of its own.
A reader stands for the check of an old disk, and for another shard's give-up. Fact 0 names Ada.

Left out: the places and chains of the recovery log, which are a set of entries here; sheets and moves (facts.py).
"""

from typing import NamedTuple

from explorer import STUCK, check, put

UNDONE = "an acknowledged fact cannot be read, and nothing shows that"
MISSED = "a reader misses a fact that was acknowledged before it began"
INVENTED = "a fact can be read that was never committed"
PAIRED = "Ada can be read after her erasure"
NONE, PUT, COMMITTED = range(3)
ADA, NOBODY = 0, -1  # her fact, and the same once it is purged


class Entry(NamedTuple):
    term: int  # each primary has one entry, whose fact has this number too
    key: int


class Binder(NamedTuple):
    writer: int = 0
    facts: frozenset = frozenset()
    keys: frozenset = frozenset([0, 1])  # a primary's spare is its term and one
    folded: int = -1  # it has all that the entries through this term have
    count: int = 0


class Primary(NamedTuple):
    write: int = NONE
    entry: Entry | None = None
    key: int = 0
    held: Binder | None = None  # once it has claimed the binder
    earlier: frozenset | None = None  # the entries that it has read
    draft: Binder | None = None  # of a checkpoint
    is_purging: bool = False
    releases: int = -1


class State(NamedTuple):
    primaries: tuple = (Primary(held=Binder()),)
    logged_key: int = 0
    binder: Binder = Binder()
    count: int = 0
    entries: frozenset = frozenset()
    fence: int = 0
    acknowledged: frozenset = frozenset()
    is_away: bool = False
    is_restored: bool = False
    is_erased: bool = False
    is_signed: bool = False
    is_put_back: bool = False
    reader: tuple = ()  # what was acknowledged as it began, the entries, and the binder


def readable(binder, entries):
    opened = {e.term for e in entries if e.term > binder.folded and e.key in binder.keys}
    return {max(fact, ADA) for fact in binder.facts} | opened


class Model:
    start = State()

    def __init__(self, flaw="", has_reader=False):
        """A reader and an erasure together would take millions of states."""
        self.flaw, self.has_reader = flaw, has_reader

    def steps(self, s):
        yield "!the home goes or comes", s._replace(is_away=not s.is_away)
        if len(s.primaries) == 1:
            second = s._replace(primaries=(*s.primaries, Primary(key=s.logged_key)))
            yield "!a new term", second
            if not s.is_signed:
                yield "!a restore", second._replace(is_restored=True, primaries=(*s.primaries, Primary(key=-1)))
        if not (s.is_erased or self.has_reader) and s.primaries[0].write == COMMITTED:
            yield "!erase Ada", s._replace(is_erased=True)
        if s.binder.count and not (s.is_put_back or s.is_erased or s.reader) and len(s.primaries) == 1:
            yield "!an old binder is put back", s._replace(binder=Binder(), is_put_back=True)
        if not s.is_put_back:
            for term, p in enumerate(s.primaries):
                steps = (*self._write(s, term, p), *(() if s.is_away else self._checkpoint(s, term, p)))
                for label, after, changes in steps:
                    yield f"{label} ({term})", s._replace(primaries=put(s.primaries, term, after), **changes)
            yield from self._read(s) if self.has_reader else ()

    def _write(self, s, term, p):
        is_current = term == len(s.primaries) - 1
        if p.write == NONE and (term or not s.is_erased):
            yield "put", p._replace(write=PUT), {}
        if p.write == PUT and (is_current or s.is_restored) and (term or not s.is_erased):
            yield "commit", p._replace(write=COMMITTED), {}
        has_key = p.key >= 0 and (p.held or self.flaw != "the key is only in the binder")
        if p.write and not p.entry and has_key:
            yield "seal", p._replace(entry=Entry(term, p.key)), {}
        if p.entry and (p.write == COMMITTED or self.flaw == "an entry goes before its commit"):
            if p.entry not in s.entries:  # again and again, since a write that has timed out may land at any time
                yield "it lands", p, {"entries": s.entries | {p.entry}}
            if term >= s.fence:
                yield "acknowledge", p, {"entries": s.entries | {p.entry}, "acknowledged": s.acknowledged | {term}}
        if gone := {entry for entry in s.entries if entry.term <= p.releases}:
            yield "delete entries", p, {"entries": s.entries - gone}

    def _checkpoint(self, s, term, p):
        is_current = term == len(s.primaries) - 1
        spare = 1 if self.flaw == "the spare key is the predecessor's" else term + 1
        if not p.held:
            claimed = s.binder._replace(writer=term, keys=s.binder.keys | {spare})
            yield "claim", p._replace(held=claimed), {"binder": claimed}
        if p.earlier is None:
            found = frozenset(e for e in s.entries if e.term < term and self.flaw != "earlier entries are not read")
            yield "read", p._replace(earlier=found), {"fence": max(s.fence, term * (self.flaw != "no fence"))}
        if not p.held or p.earlier is None:
            return
        if not p.draft and p.key < 0:
            yield "log a first key", p._replace(key=spare), {}
        if s.is_restored and not (term or p.draft or s.is_erased):
            yield "log the spare key for somebody else", p._replace(key=spare), {}
        if not p.draft and s.is_erased and not p.is_purging and (p.entry or term):
            if self.flaw == "a key is dropped with no word to the log":
                yield "take the spare key", p._replace(key=spare, is_purging=True), {}
            elif is_current or s.is_restored:
                yield "log the spare key", p._replace(key=spare, is_purging=True), {"logged_key": spare}
        if p.entry and p.write != COMMITTED:  # a checkpoint waits for the commit of every entry that has been sealed
            return
        if not p.draft and (draft := self._draft(term, p, spare)) != p.held:
            yield "begin a checkpoint", p._replace(draft=draft._replace(count=p.held.count + 1)), {}
        elif p.draft and p.draft != p.held and s.binder == p.held:
            releases = p.draft.folded if self.flaw == "entries go before the count" else p.releases
            yield "write the binder", p._replace(held=p.draft, releases=releases), {"binder": p.draft}
        elif p.draft == p.held:
            count = max(s.count, p.held.count)
            yield "write the count", p._replace(draft=None, releases=p.held.folded), {"count": count}
        elif not p.draft and p.is_purging and is_current:
            yield "sign", p, {"is_signed": True}

    def _draft(self, term, p, spare):
        own = {term} if p.entry and self.flaw != "a checkpoint leaves out an entry" else set()
        facts = readable(p.held, p.earlier) | own
        if p.is_purging or NOBODY in p.held.facts:
            facts = {NOBODY if fact == ADA else fact for fact in facts}
        keys = p.held.keys if self.flaw == "a purge keeps the key" else p.held.keys & {p.key, spare}
        return p.held._replace(facts=frozenset(facts), keys=keys, folded=max(p.held.folded, term - (not p.entry)))

    def _read(self, s):
        if not s.reader:
            yield "!a reader begins", s._replace(reader=(s.acknowledged, None, None))
            return
        due, entries, binder = s.reader
        is_binder_first = self.flaw == "the binder is read before the entries"
        if entries is None and (binder or not is_binder_first):
            yield "it reads the entries", s._replace(reader=(due, s.entries, binder))
        if binder is None and (entries is not None or is_binder_first):
            yield "it reads the binder", s._replace(reader=(due, entries, s.binder))

    def broken(self, s):
        found = readable(s.binder, s.entries)
        if not s.acknowledged <= found and s.binder.count >= s.count:
            return UNDONE
        if any(s.primaries[fact].write != COMMITTED for fact in found):
            return INVENTED
        if s.reader and None not in s.reader and not s.reader[0] <= readable(s.reader[2], s.reader[1]):
            return MISSED
        is_sealed = any(entry.term == ADA and entry.key in s.binder.keys for entry in s.entries)
        return PAIRED if s.is_signed and (ADA in s.binder.facts or is_sealed) else None

    def settled(self, s):
        """The present primary's write is acknowledged, though the home stays away. Only a restore needs it."""
        is_excused = s.is_put_back or (s.is_away and s.is_restored) or (s.is_erased and len(s.primaries) == 1)
        return is_excused or len(s.primaries) - 1 in s.acknowledged


if __name__ == "__main__":
    flaws = {
        "an entry goes before its commit": INVENTED,
        "a checkpoint leaves out an entry": UNDONE,
        "earlier entries are not read": UNDONE,
        "no fence": UNDONE,
        "entries go before the count": UNDONE,
        "a key is dropped with no word to the log": UNDONE,
        "the binder is read before the entries": MISSED,
        "a purge keeps the key": PAIRED,
        "the spare key is the predecessor's": PAIRED,
        "the key is only in the binder": STUCK,
    }
    check(
        *((flaw, Model(flaw, has_reader=failure == MISSED), failure) for flaw, failure in flaws.items()),
        ("the rules, with an erasure", Model(), None),
        ("the rules, with a reader", Model(has_reader=True), None),
    )
