"""The cluster keeps its manners under faults, and recovers from them with no operator."""

from collections import defaultdict
from collections.abc import Iterator

from efface.chaos import models, probes, source
from efface.chaos.facts import NEVER, SERVED_S, UNHEALTHY_S, Facts
from efface.chaos.history import UNDECIDED, Call, Event

# `status_is_monotonic` judges a 404 or 409 about an erasure, and `revoked_tokens_stay_revoked` a 401.
_ALSO_FINE = {
    "get_record": {404},
    "get_artifact": {404},
    "erasure": {404},
    "certificate": {409},
    "snapshot": {404, 409},
    "use_token": {401},
    probes.GET: {404},
    **{op: {409} for op in (models.CHANGE, models.WRITE, models.SEARCH)},
    source.GET: {404},
}


def no_500_and_no_false_refusal(facts: Facts, call: Call) -> Iterator[str]:
    """Every request of the load is valid."""
    if call.status == 200 or call.status in UNDECIDED or call.status in _ALSO_FINE.get(call.op, ()):
        return
    if not _has_lost_its_token(facts, call):
        yield str(call)


def _has_lost_its_token(facts: Facts, call: Call) -> bool:
    """A worker's token is revoked with its tenant. No restore may lose it."""
    return call.op == "lease" and call.status == 401 and facts.asked.get(call.tenant, NEVER) < call.end


def nodes_keep_running(facts: Facts) -> Iterator[str]:
    for event in facts.events:
        if event.kind == "exit":
            yield f"n{event.nodes[0] + 1} had ended by itself at {event.start:.3f}: {event.detail}"


def no_error_goes_unhandled(facts: Facts) -> Iterator[str]:
    for event in facts.events:
        if event.kind == "unhandled":
            yield f"n{event.nodes[0] + 1} logged {event.detail}"


def served_after_s(facts: Facts) -> Iterator[tuple[Event, int, str, Call | None, float]]:
    """For each probe that a node owed in an outage: its first pass, or else its last try, and how long that took."""
    for outage in (event for event in facts.events if event.kind == "outage"):
        for node in outage.nodes:
            for op in outage.detail.split():
                tries = [c for c in facts.by_op[op] if c.node == node and outage.start <= c.start <= outage.end]
                if first := next(filter(probes.passed, tries), None):
                    yield outage, node, op, first, first.end - outage.start
                else:
                    yield outage, node, op, tries[-1] if tries else None, NEVER


def a_majority_serves(facts: Facts) -> Iterator[str]:
    for outage, node, op, call, took_s in served_after_s(facts):
        if took_s > SERVED_S:
            yield f"n{node + 1} passed no {op} in {SERVED_S:.0f} s of {outage.name}, from {outage.start:.3f}: {call}"


def health_during_silence(facts: Facts) -> Iterator[tuple[float, Call]]:
    """Each answer about health from a node whose search of all shards had long been failing, and failed next too."""
    searches = {(call.node, call.start): call for call in facts.by_op[probes.SEARCH]}
    failing: defaultdict[int, list[float]] = defaultdict(list)
    for call in facts.by_op["cluster"]:
        if search := searches.get((call.node, call.start)):
            starts = failing[call.node]
            # Not being able to ask, as of a frozen or overloaded node, says nothing of the shards.
            if call.status != 200 or search.status == 429 or probes.passed(search):
                starts.clear()
                continue
            if starts and call.start - starts[-1] > UNHEALTHY_S / 2:
                starts.clear()
            starts.append(call.start)
            if call.start - starts[0] > UNHEALTHY_S:
                yield starts[0], call


def healthy_is_truthful(facts: Facts) -> Iterator[str]:
    for since, call in health_during_silence(facts):
        if call.json()["healthy"]:
            yield f"no search of all shards has been whole on n{call.node + 1} since {since:.3f}: {call}"
    for fault in facts.faults("absent_bundle"):
        for call in facts.answered("cluster"):
            if fault.start + UNHEALTHY_S < call.start and call.end < fault.end and call.json()["healthy"]:
                yield f"the bundle has been away since {fault.start:.3f}: {call}"


def cluster_recovers(facts: Facts) -> Iterator[str]:
    for event in facts.events:
        if event.kind == "stuck":
            yield f"at {event.start:.3f} the cluster had given up on being {event.name}: {event.detail}"
    if not facts.healed:
        yield "the history ends before the final reads"
