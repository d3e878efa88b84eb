"""Two updates of one record reach three replicas, while primaries die or restart. What a reader was shown must last.

A replica holds each change back, and shows the version before it, until the primary says that every trusted replica has
it. A new term begins with a copy of the primary's version to the others. Versions rise in the order of the writes.
"""

from collections import namedtuple

from explorer import check, put

LOST = "a version that was shown can be lost"
HIDDEN = "a replica does not show an acknowledged write"
WRITES, TERMS = 2, 3

Replica = namedtuple("Replica", "stored shown held", defaults=(0, 0, ()))  # `shown` is None while it does not answer
State = namedtuple(
    "State",
    "replicas primary trusted uncopied untold term written acknowledged seen",
    defaults=((Replica(),) * 3, 0, frozenset(range(3)), frozenset(), frozenset(), 1, 0, 0, 0),
)


class Shard:
    start = State()

    def __init__(self, flaw=""):
        self.flaw = flaw

    def steps(self, s):
        leader = s.replicas[s.primary]
        for n in s.uncopied:
            copied = s.replicas[n]._replace(stored=leader.stored, held=(leader.stored,))
            through = leader.stored * (self.flaw == "a copy is shown at once")
            yield f"{n} gets the copy", self.set(s._replace(uncopied=s.uncopied - {n}), n, copied, through)
        for n in s.untold if not s.uncopied or self.flaw == "a new term shows what is held" else ():
            own = s.replicas[n].stored
            yield (
                f"{n} is told that it has caught up",
                self.set(s._replace(untold=s.untold - {n}), n, Replica(own, own)),
            )
        if not s.untold:
            yield from self.writing(s, leader)
        if s.term < TERMS:
            loaded = Replica(leader.stored, leader.stored if self.flaw == "a start answers at once" else None)
            yield "!the primary restarts", self.led_by(self.set(s, s.primary, loaded), s.primary, s.trusted)
            for n in (left := s.trusted - {s.primary}):
                yield f"!the primary dies, and {n} leads", self.led_by(s, n, left)

    def writing(self, s, leader):
        def receive(t, n, version):
            held = (version,) if self.flaw == "only the last change is held" else (*t.replicas[n].held, version)
            replica = t.replicas[n]._replace(stored=version, held=held)
            return self.set(t, n, replica, version * (self.flaw == "an update is shown at once"))

        if s.written < WRITES:
            yield "the primary stores an update", receive(s._replace(written=s.written + 1), s.primary, s.written + 1)
        committed = min(s.replicas[n].stored for n in s.trusted)
        for n in s.trusted:
            for version in [each for each in leader.held if each > s.replicas[n].stored][:1]:
                yield f"{n} stores version {version}", receive(s, n, version)
            yield f"{n} is told that {committed} is committed", self.set(s, n, s.replicas[n], committed)
        is_confirmed = all(version > committed for n in s.trusted for version in s.replicas[n].held)
        if is_confirmed or self.flaw == "the reply does not wait for the confirmations":
            yield f"{committed} is acknowledged", s._replace(acknowledged=committed)

    def set(self, s, n, replica, through=0):
        if due := [version for version in replica.held if 0 < version <= through]:
            replica = replica._replace(shown=due[-1], held=replica.held[len(due) :])
        return s._replace(replicas=put(s.replicas, n, replica), seen=max(s.seen, replica.shown or 0))

    def led_by(self, s, n, trusted):
        return s._replace(primary=n, trusted=trusted, uncopied=trusted - {n}, untold=trusted, term=s.term + 1)

    def broken(self, s):
        replicas = [s.replicas[n] for n in s.trusted]
        if any(each.stored < s.seen for each in replicas):  # it may lead next
            return LOST
        return any(each.shown is not None and each.shown < s.acknowledged for each in replicas) and HIDDEN

    def settled(self, s):
        return all(s.replicas[n].shown == s.replicas[s.primary].stored for n in s.trusted)


if __name__ == "__main__":
    LOSING = "an update is shown at once", "a copy is shown at once", "a new term shows what is held"
    HIDING = "only the last change is held", "the reply does not wait for the confirmations"
    check(
        ("every change is held until it is confirmed", Shard(), None),
        *((flaw, Shard(flaw), LOST) for flaw in (*LOSING, "a start answers at once")),
        *((flaw, Shard(flaw), HIDDEN) for flaw in HIDING),
    )
