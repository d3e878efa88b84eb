"""The lease that the bundle gives, and how a restore or a recovery learns that every old one has ended."""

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


if __name__ == "__main__":
    check(
        ("succession", Succession(), None),
        ("the new cluster does not wait", Succession("no wait"), SERVED),
        ("the snapshots' place gives a lease too, and a copy of it is restored", Succession("snapshots"), SERVED),
        ("a node takes a lease on a host that the bundle does not know", Succession("any host"), SERVED),
        ("new terms count at once", Succession("no doubt"), SERVED),
        ("a node locks only when the answer has come", Succession("locks late"), SERVED),
        ("a look that has taken over ten seconds gives a lease", Succession("slow look"), SERVED),
    )
