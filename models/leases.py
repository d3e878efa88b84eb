"""The lease that the bundle gives, and how a restore or a recovery learns that every old one has ended.

Then the look that a machine needs if its clocks may have stood still, and the header that stands in for that look.
"""

from collections import namedtuple

from explorer import check, put

SERVED = "an erased person is served"
HERE, THERE, SEVERAL = "here", "there", "several"

# `late` is a lease on its way to a process: from a look at the bundle, or in the answer of the other node.
Process = namedtuple("Process", "host locked lease late", defaults=(False, False, None))
State = namedtuple("State", "nodes terms doubted claimed acknowledged", defaults=(HERE, False, False, False))


class Succession:
    """Two nodes of the old cluster, which may restart on either host. The new cluster runs `HERE`.

    `terms` is the host to which the bundle's log confines leases. A claim is one step with the ten seconds after it.
    """

    start = State((Process(HERE), Process(HERE)))

    def __init__(self, flaw=""):
        self.flaw = flaw

    def may_hold(self, node, terms):
        return terms in (SEVERAL, node.host) or self.flaw == "any host"

    def steps(self, s):
        for n, node in enumerate(s.nodes):
            for label, after in self.steps_of(node, s.nodes[1 - n], s):
                yield f"{'!' * ('restarts' in label)}node {n} {label}", s._replace(nodes=put(s.nodes, n, after))
        hosts = {node.host for node in s.nodes}
        terms = hosts.pop() if len(hosts) == 1 else SEVERAL
        is_over = not any(node.lease or node.late for node in s.nodes)
        if not s.claimed:
            if terms != s.terms:
                yield f"the bundle hears that the nodes run {terms}", s._replace(terms=terms, doubted=True)
            if is_over or self.flaw == "no doubt":
                yield "a lease's time passes since the terms changed", s._replace(doubted=False)
            yield "!the bundle is claimed", s._replace(claimed=True)
            return
        if is_over or self.flaw == "no wait":
            yield "a lease's time has passed, and an erasure is acknowledged", s._replace(acknowledged=True)
        if s.terms == HERE and not s.doubted and not any(node.locked and node.host == HERE for node in s.nodes):
            yield "no lock is seen, and an erasure is acknowledged", s._replace(acknowledged=True)

    def steps_of(self, node, other, s):
        """A lease is the terms on which it was given."""
        for host in HERE, THERE:
            yield f"restarts {host}", Process(host)
        yield "sees its lease run out", node._replace(lease=False, late=None)
        if not s.claimed:
            yield "begins a look", node._replace(late=("look", s.terms))
        elif self.flaw == "snapshots":
            yield "sees the original snapshots unclaimed", node._replace(lease=s.terms, locked=True)
        if other.lease:
            yield (
                "asks the other",
                node._replace(late=("word", other.lease), locked=self.flaw != "locks late" or node.locked),
            )
        if node.late:
            source, terms = node.late
            is_stale = source == "look" and s.claimed and self.flaw != "slow look"
            if self.may_hold(node, terms) and not is_stale:
                yield f"takes the lease of that {source}", node._replace(lease=terms, locked=True, late=None)

    def broken(self, s):
        return SERVED if s.acknowledged and any(node.lease for node in s.nodes) else None

    def settled(self, s):
        return s.acknowledged or not s.claimed


LIFE, LONG, SHORT = 2, 3, 1  # in ticks: how long a value is sent, and two lengths of the lease

# `age`, `seen` and `cleared` are of the sender's present value, and `look` is one that is under way. `setting` is the
# lease that the node goes by, and `terms` the longest that the bundle has. `waited` counts the ticks since a claim.
Look = namedtuple("Look", "covers found", defaults=(None,))
Thawed = namedtuple(
    "Thawed",
    "age seen cleared look setting terms whole waited acknowledged served",
    defaults=(0, False, False, None, SHORT, SHORT, False, None, False, False),
)


class Recency:
    """`Efface-Recent` (gate/recent.py), on a node whose clocks may stand still, so that its lease never seems to end.

    Any number of ticks may pass between two of its steps. `whole` says that it has taken a long lease on terms that the
    bundle has, and holds the lock that goes with it. Otherwise a new cluster may find its host vacant, and not wait.
    """

    start = Thawed()

    def __init__(self, flaw=""):
        self.flaw = flaw

    def steps(self, s):
        yield from self.steps_of_sender(s)
        yield from self.steps_of_node(s)
        age = s.age if self.flaw == "frozen sender" else min(s.age + 1, 2 * LIFE)
        yield "a tick passes", s._replace(age=age, waited=s.waited if s.waited is None else min(s.waited + 1, LONG))
        if s.waited is None:
            yield "the bundle hears of the setting", s._replace(terms=max(s.terms, s.setting))
            yield "!the bundle is claimed", s._replace(waited=0)
        elif s.waited >= s.terms:
            yield "a lease's time has passed, and an erasure is acknowledged", s._replace(acknowledged=True)
        elif not s.whole:
            yield "no lock is seen, and an erasure is acknowledged", s._replace(acknowledged=True)

    def steps_of_sender(self, s):
        if self.flaw == "counter":
            yield "the sender starts again, with the same first value", s._replace(age=0)
        look = s.look and s.look._replace(covers=False)
        yield "the sender makes a new value", s._replace(age=0, seen=False, cleared=False, look=look)
        if s.age < (2 * LIFE if self.flaw == "ages from use" else LIFE):
            if s.cleared:
                yield "a request goes without a look", s._replace(served=s.acknowledged)
            else:
                yield "a request shows the value, as its own or as the next", s._replace(seen=True)

    def steps_of_node(self, s):
        yield "the table drops the value", s._replace(seen=False, cleared=False)
        yield "!the node restarts", s._replace(seen=False, cleared=False, look=None, whole=False)
        for setting in SHORT, LONG:
            yield f"the lease is set to {setting}", s._replace(setting=setting)
        length = s.setting if self.flaw == "own setting" else min(s.setting, s.terms)
        if s.waited is None and (length > LIFE or self.flaw == "short lease"):
            yield "the node takes a whole lease", s._replace(whole=True)
        yield "a look begins", s._replace(look=Look(s.seen))
        if s.look and not s.look.found:
            yield "it reads the tail", s._replace(look=s.look._replace(found="ours" if s.waited is None else "claim"))
            yield "!it fails", s._replace(look=s.look._replace(found="nothing"))
        elif s.look:
            covers = s.seen if self.flaw == "earlier look" else s.look.covers
            is_ours = s.look.found == "ours" or (s.look.found, self.flaw) == ("nothing", "failed look")
            clears = covers and is_ours and (s.whole or self.flaw == "no lock")
            yield "it ends", s._replace(look=None, cleared=s.cleared or clears)

    def broken(self, s):
        return SERVED if s.served else None

    def settled(self, s):
        return s.acknowledged or s.cleared


if __name__ == "__main__":
    check(
        ("succession", Succession(), None),
        ("the new cluster does not wait", Succession("no wait"), SERVED),
        ("the snapshots' place gives a lease too, and a copy of it is restored", Succession("snapshots"), SERVED),
        ("a node takes a lease on a host that the bundle does not know", Succession("any host"), SERVED),
        ("new terms count at once", Succession("no doubt"), SERVED),
        ("a node locks only when the answer has come", Succession("locks late"), SERVED),
        ("a look that has taken over ten seconds gives a lease", Succession("slow look"), SERVED),
        ("recent values", Recency(), None),
        ("a look that was under way when the value came clears it", Recency("earlier look"), SERVED),
        ("a look that fails clears it", Recency("failed look"), SERVED),
        ("the header counts under a short lease", Recency("short lease"), SERVED),
        ("the node goes by a long lease of which the bundle has not heard", Recency("own setting"), SERVED),
        ("a node that holds no whole lease, and so no lock, clears it", Recency("no lock"), SERVED),
        ("the values are counted, not random", Recency("counter"), SERVED),
        ("a value's life begins only when it is no longer the next", Recency("ages from use"), SERVED),
        ("the sender's clock stands still too, which is a known limit", Recency("frozen sender"), SERVED),
    )
