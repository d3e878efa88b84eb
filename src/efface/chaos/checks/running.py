"""The cluster keeps its manners under faults, and recovers from them with no operator."""

from collections.abc import Iterator

from efface.chaos.facts import Facts
from efface.chaos.history import UNDECIDED, Call

# `status_is_monotonic` judges a 404 or 409 about an erasure.
_ALSO_FINE = {
    "get_record": {404},
    "get_artifact": {404},
    "erasure": {404},
    "certificate": {409},
    "snapshot": {404, 409},
}


def no_500_and_no_false_refusal(facts: Facts, call: Call) -> Iterator[str]:
    """Every request of the load is valid."""
    if call.status == 200 or call.status in UNDECIDED or call.status in _ALSO_FINE.get(call.op, ()):
        return
    if not (call.op == "lease" and call.status == 401 and facts.asked.get(call.tenant, call.end) < call.end):
        yield str(call)


def nodes_keep_running(facts: Facts) -> Iterator[str]:
    for event in facts.events:
        if event.kind == "exit":
            yield f"n{event.nodes[0] + 1} had ended by itself at {event.start:.3f}: {event.detail}"


def cluster_recovers(facts: Facts) -> Iterator[str]:
    for event in facts.events:
        if event.kind == "stuck":
            yield f"at {event.start:.3f} the cluster had given up on being {event.name}: {event.detail}"
    if not facts.healed:
        yield "the history ends before the final reads"
