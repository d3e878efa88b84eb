"""A shard's entries in the recovery log, and its recovery manifest as their checkpoint.

Two primaries write a recovery record each. An entry is sealed to a key whose private half only the manifest has, and
whose public half the control log names. The manifest has a spare key of its primary's too. A purge logs that one, and
its checkpoint drops all others. A new primary writes at once, without the home. Before its first checkpoint it reads
the earlier entries, which fences their primary.

The first primary runs on to the end, as one does that is cut off. The second is its successor after a failover, a
give-up or a restore: it takes nothing from any disk. After a restore, the first still has a control log of its own.
A reader stands for the check of an old disk, and for another shard's give-up. Recovery record 0 names Ada.

Left out: the places and chains of the recovery log, which are a set of entries here; recovery segments and moves
(recovery_records.py).
"""

from typing import NamedTuple

from explorer import STUCK, check, put

UNDONE = "an acknowledged recovery record cannot be read, and nothing shows that"
MISSED = "a reader misses a recovery record that was acknowledged before it began"
INVENTED = "a recovery record can be read that was never committed"
PAIRED = "Ada can be read after her erasure"
NONE, PUT, COMMITTED = range(3)
ADA, NOBODY = 0, -1  # her recovery record, and the same once it is purged


class Entry(NamedTuple):
    term: int  # each primary has one entry, whose recovery record has this number too
    key: int


class RecoveryManifest(NamedTuple):
    writer: int = 0
    recovery_records: frozenset = frozenset()
    keys: frozenset = frozenset([0, 1])  # a primary's spare is its term and one
    folded: int = -1  # it has all that the entries through this term have
    count: int = 0


class Primary(NamedTuple):
    write: int = NONE
    entry: Entry | None = None
    key: int = 0
    held: RecoveryManifest | None = None  # once it has claimed the recovery manifest
    earlier: frozenset | None = None  # the entries that it has read
    draft: RecoveryManifest | None = None  # of a checkpoint
    is_purging: bool = False
    releases: int = -1


class State(NamedTuple):
    primaries: tuple = (Primary(held=RecoveryManifest()),)
    logged_key: int = 0
    manifest: RecoveryManifest = RecoveryManifest()
    count: int = 0
    entries: frozenset = frozenset()
    fence: int = 0
    acknowledged: frozenset = frozenset()
    is_away: bool = False
    is_restored: bool = False
    is_erased: bool = False
    is_signed: bool = False
    is_put_back: bool = False
    reader: tuple = ()  # what was acknowledged as it began, the entries, and the recovery manifest


def readable(manifest, entries):
    opened = {e.term for e in entries if e.term > manifest.folded and e.key in manifest.keys}
    return {max(recovery_record, ADA) for recovery_record in manifest.recovery_records} | opened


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
        if s.manifest.count and not (s.is_put_back or s.is_erased or s.reader) and len(s.primaries) == 1:
            yield "!an old recovery manifest is put back", s._replace(manifest=RecoveryManifest(), is_put_back=True)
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
        has_key = p.key >= 0 and (p.held or self.flaw != "the key is only in the recovery manifest")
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
            claimed = s.manifest._replace(writer=term, keys=s.manifest.keys | {spare})
            yield "claim", p._replace(held=claimed), {"manifest": claimed}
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
        elif p.draft and p.draft != p.held and s.manifest == p.held:
            releases = p.draft.folded if self.flaw == "entries go before the count" else p.releases
            yield "write the recovery manifest", p._replace(held=p.draft, releases=releases), {"manifest": p.draft}
        elif p.draft == p.held:
            count = max(s.count, p.held.count)
            yield "write the count", p._replace(draft=None, releases=p.held.folded), {"count": count}
        elif not p.draft and p.is_purging and is_current:
            yield "sign", p, {"is_signed": True}

    def _draft(self, term, p, spare):
        own = {term} if p.entry and self.flaw != "a checkpoint leaves out an entry" else set()
        recovery_records = readable(p.held, p.earlier) | own
        if p.is_purging or NOBODY in p.held.recovery_records:
            recovery_records = {
                NOBODY if recovery_record == ADA else recovery_record for recovery_record in recovery_records
            }
        keys = p.held.keys if self.flaw == "a purge keeps the key" else p.held.keys & {p.key, spare}
        return p.held._replace(
            recovery_records=frozenset(recovery_records), keys=keys, folded=max(p.held.folded, term - (not p.entry))
        )

    def _read(self, s):
        if not s.reader:
            yield "!a reader begins", s._replace(reader=(s.acknowledged, None, None))
            return
        due, entries, manifest = s.reader
        is_manifest_first = self.flaw == "the recovery manifest is read before the entries"
        if entries is None and (manifest or not is_manifest_first):
            yield "it reads the entries", s._replace(reader=(due, s.entries, manifest))
        if manifest is None and (entries is not None or is_manifest_first):
            yield "it reads the recovery manifest", s._replace(reader=(due, entries, s.manifest))

    def broken(self, s):
        found = readable(s.manifest, s.entries)
        if not s.acknowledged <= found and s.manifest.count >= s.count:
            return UNDONE
        if any(s.primaries[recovery_record].write != COMMITTED for recovery_record in found):
            return INVENTED
        if s.reader and None not in s.reader and not s.reader[0] <= readable(s.reader[2], s.reader[1]):
            return MISSED
        is_sealed = any(entry.term == ADA and entry.key in s.manifest.keys for entry in s.entries)
        return PAIRED if s.is_signed and (ADA in s.manifest.recovery_records or is_sealed) else None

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
        "the recovery manifest is read before the entries": MISSED,
        "a purge keeps the key": PAIRED,
        "the spare key is the predecessor's": PAIRED,
        "the key is only in the recovery manifest": STUCK,
    }
    check(
        *((flaw, Model(flaw, has_reader=failure == MISSED), failure) for flaw, failure in flaws.items()),
        ("the rules, with an erasure", Model(), None),
        ("the rules, with a reader", Model(has_reader=True), None),
    )
