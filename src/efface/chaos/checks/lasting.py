"""What the recovery bundle vouches for: nothing is acknowledged without it, or served against it."""

from collections.abc import Iterator

from efface.chaos import probes
from efface.chaos.facts import NEVER, Facts
from efface.chaos.history import BEFORE_SNAPSHOTS, UNDECIDED, Call


def _revocations(facts: Facts) -> tuple[dict[str, float], dict[str, float]]:
    """When each token's revocation was first asked for, and first acknowledged."""
    calls = facts.by_op["revoke_token"]
    return {c.about: c.start for c in reversed(calls)}, {c.about: c.end for c in reversed(calls) if c.status == 200}


def uses_of_revoked_tokens(facts: Facts) -> list[Call]:
    _, revoked = _revocations(facts)
    return [c for c in facts.by_op["use_token"] if c.status not in UNDECIDED and revoked.get(c.about, NEVER) < c.start]


def revoked_tokens_stay_revoked(facts: Facts) -> Iterator[str]:
    """A token that nobody revoked works, also after a restore."""
    for call in uses_of_revoked_tokens(facts):
        if call.status != 401:
            yield f"a revoked token was taken: {call}"
    asked, _ = _revocations(facts)
    for call in facts.by_op["use_token"]:
        if call.status == 401 and asked.get(call.about, NEVER) > call.end:
            yield f"a token that nobody had revoked was refused: {call}"


def is_to_a_closed_node(facts: Facts, call: Call) -> bool:
    return any(call.node in span.nodes and span.start < call.start and call.end < span.end for span in facts.closed)


def closed_nodes_serve_nothing(facts: Facts, call: Call) -> Iterator[str]:
    """Those of a cluster that a restore has replaced, and those of one whose disks are all old or empty."""
    if is_to_a_closed_node(facts, call) and (call.op != "cluster" or call.json().get("healthy")):
        yield str(call)


def the_bundle_comes_first(facts: Facts) -> Iterator[str]:
    """While it is away, no new erasure, revocation or record is acknowledged. The erased are hidden all the same."""
    asked, revoked = _revocations(facts)
    for away in facts.faults("absent_bundle"):
        spans = [(target, facts.asked[target], at) for target, at in facts.blocked.items()]
        spans += [(token, asked[token], at) for token, at in revoked.items()]
        spans += [(call.about, call.start, call.end) for call in facts.answered(probes.ERASE)]
        for record, writes in facts.records.items():
            spans += [(record, min(one.call.start for one in writes), each.call.end) for each in facts.stored(record)]
        for name, start, end in spans:
            if away.start < start and end < away.end:
                yield f"{name} was asked for at {start:.3f} and acknowledged at {end:.3f}, with the bundle away"
    refusals = {c.about: c for c in facts.by_op[probes.ERASE] if c.status == 503 and b"bundle" in c.reply}
    for call in facts.answered(probes.GET):
        if call.about in refusals and refusals[call.about].end < call.start:
            yield f"only the bundle was lacking: {refusals[call.about]}; yet it is shown: {call}"


def certificates_since_the_restore(facts: Facts) -> Iterator[Call]:
    """Of erasures that were first asked for when the old cluster was shut out."""
    targets = {erasure: target for target, ids in facts.erasure_ids.items() for erasure in ids}
    for call in facts.answered("certificate"):
        if facts.restore and facts.asked[targets[call.about]] > facts.restore.end:
            yield call


def lost_nodes_are_abandoned(facts: Facts) -> Iterator[str]:
    """All of them, and no others. So are the snapshots, if their bundle was replaced by one that lacks them."""
    unseen_s = min((one.start for one in facts.faults("old_bundle") if BEFORE_SNAPSHOTS in one.detail), default=NEVER)
    lost = {f"n{node + 1}" for node in facts.restore.nodes} if facts.restore else set()
    for call in facts.answered("certificate"):
        abandoned = {c["name"] for c in call.json()["custodians"] if c["outcome"] == "abandoned"}
        if call.end > unseen_s:
            abandoned.discard("snapshots")
        if wrong := abandoned - (set() if facts.is_lost(call) else lost):
            yield f"{sorted(wrong)} were not lost: {call}"
    for call in certificates_since_the_restore(facts):
        listed = [(c["name"], c["outcome"]) for c in call.json()["custodians"] if c["name"] in lost]
        if sorted(listed) != sorted((name, "abandoned") for name in lost):
            yield f"{sorted(lost)} were lost, and it says {listed}: {call}"
