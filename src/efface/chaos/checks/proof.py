"""Certificates are valid, lie in one log, and tell the truth about who was there.

This is a second verifier, written from docs/internals/certificates.md and RFC 9162 alone.
"""

import functools
import hashlib
import itertools
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from efface.chaos.facts import NEVER, Facts
from efface.chaos.history import ROLLBACK_COUNTER_LOST, Call, Event

Json = dict[str, Any]
Span = tuple[float, float]
ENTRY_FIELDS = (
    *("cluster", "erasure", "target", "position", "blocked_at", "completed_at", "reference", "shards", "removed"),
    *("records", "at_least", "subject_match"),
)
# A cluster counts a node's absence from its last heartbeat, which is a little before the clients can.
_AWAY_SHARE = 0.8
_AWAY_WITH_UNKNOWN_LIMIT_S = 1.0
# A revoked node that is back can pass calls on before the cluster has taken it in again.
_REJOIN_S = 10.0
_STOP_S = 0.1
_DISK_LOSING = ("empty_disk", "old_disk")
_MINORITIES = ("kill_minority", "pause_minority", "destroy_minority", "bare_majority")
_SILENCING = ("kill", "power_loss", "pause", "away", "gone", *_MINORITIES)


def canonical(value: object) -> bytes:
    """RFC 8785, for values with ASCII keys and no fractions."""
    return msgspec.json.encode(value, order="sorted")


@functools.lru_cache(maxsize=1 << 16)
def _is_signature(key: bytes, signature: str, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(bytes.fromhex(signature), message)
    except (InvalidSignature, ValueError):
        return False
    return True


def _is_signed(signed: Json, cluster: str, cluster_key: bytes) -> bool:
    endorsed = {"format": "efface-endorsement-1", "cluster": cluster, "public_key": signed["public_key"]}
    if "node" in signed:
        endorsed |= {"format": "efface-endorsement-2", "node": signed["node"], "signatures": signed["signatures"]}
    message = canonical({field: value for field, value in signed.items() if field != "signature"})
    return _is_signature(cluster_key, signed["endorsement"], canonical(endorsed)) and _is_signature(
        bytes.fromhex(signed["public_key"]), signed["signature"], message
    )


def leaf(certificate: Json) -> bytes:
    entry = {field: certificate[field] for field in ENTRY_FIELDS if field in certificate}
    entry |= {
        "format": "efface-entry-1",
        "custodians": hashlib.sha256(canonical(certificate["custodians"])).hexdigest(),
    }
    return hashlib.sha256(b"\0" + canonical(entry)).digest()


def _join(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\1" + left + right).digest()


def _climb(index: int, last: int, start: bytes, path: list[bytes]) -> tuple[str, str] | None:
    """The roots that a path leads to: of the tree that ends at `index`, and of the one that ends at `last`."""
    old = new = start
    for sibling in path:
        if last == 0:
            return None
        if index & 1 or index == last:
            old, new = _join(sibling, old), _join(sibling, new)
            while index and not index & 1:
                index, last = index >> 1, last >> 1
        else:
            new = _join(new, sibling)
        index, last = index >> 1, last >> 1
    return (old.hex(), new.hex()) if last == 0 else None


def _is_included(certificate: Json) -> bool:
    log = certificate["log"]
    roots = _climb(log["index"], log["head"]["size"] - 1, leaf(certificate), list(map(bytes.fromhex, log["path"])))
    return log["index"] < log["head"]["size"] and roots is not None and roots[1] == log["head"]["root"]


def extends(first: int, first_root: str, second: int, second_root: str, proof: list[str]) -> bool:
    path = list(map(bytes.fromhex, [first_root] * (first & (first - 1) == 0) + proof))
    index, last = first - 1, second - 1
    while index & 1:
        index, last = index >> 1, last >> 1
    return bool(path) and _climb(index, last, path[0], path[1:]) == (first_root, second_root)


def _flaws(certificate: Json, erasure: str, cluster_key: bytes) -> Iterator[str]:
    receipts = [receipt for custodian in certificate["custodians"] for receipt in custodian["receipts"]]
    heads = [certificate["log"]["head"], *certificate["log"].get("cosigned", ())]
    if len({head.get("node") for head in heads if head["root"] == heads[0]["root"]}) < certificate.get("signatures", 1):
        yield "too few nodes have signed it"
    for signed in (certificate, *heads, *receipts):
        if not _is_signed(signed, certificate["cluster"], cluster_key):
            yield "a signature is wrong"
    if certificate["erasure"] != erasure:
        yield "it is about another erasure"
    if not _is_included(certificate):
        yield "it is not in the log"
    if any(receipt["position"] < certificate["position"] for receipt in receipts):
        yield "a receipt is from before the erasure"
    covered: set[int] = set()
    for custodian in certificate["custodians"]:
        if custodian["outcome"] == "revoked":
            if not custodian["keepers"]:
                yield f"{custodian['name']} is revoked with no keepers"
        elif custodian["outcome"] == "abandoned":
            if custodian["receipts"]:
                yield f"{custodian['name']} is abandoned with a receipt"
        elif not custodian["receipts"] or set(custodian["shards"]) - {
            shard for receipt in custodian["receipts"] for shard in receipt["shards"]
        }:
            yield f"{custodian['name']} lacks a receipt"
        elif custodian["kind"] == "node":
            covered.update(custodian["shards"])
    if set(certificate["shards"]) - covered:
        yield "no verified node covers a shard"


def certificates_verify(facts: Facts, call: Call) -> Iterator[str]:
    if call.op == "certificate" and call.status == 200:
        for flaw in _flaws(call.json(), call.about, facts.setup.public_key):
            yield f"{flaw}: {call}"
        if canary := facts.erased_in(call.reply, NEVER):
            yield f"it names {canary[0]}: {call}"


def roots_by_size(facts: Facts) -> dict[int, set[str]]:
    heads = [call.json()["log"]["head"] for call in facts.answered("certificate")]
    roots = defaultdict(set)
    for head in (*heads, *(call.json() for call in facts.answered("head"))):
        if head["size"]:
            roots[head["size"]].add(head["root"])
    return roots


def one_consistent_log(facts: Facts) -> Iterator[str]:
    roots = roots_by_size(facts)
    proofs = {call.about: call.json()["path"] for call in facts.answered("consistency")}
    for size, found in roots.items():
        if len(found) > 1:
            yield f"the log had several roots at size {size}: {sorted(found)}"
    for first, second in itertools.pairwise(sorted(roots)):
        proof = proofs.get(f"{first}-{second}")
        if proof is None or not extends(first, min(roots[first]), second, min(roots[second]), proof):
            yield f"nothing shows that the log of size {second} extends that of size {first}; the proof is {proof}"
    entries: dict[str, tuple[int, bytes]] = {}
    for call in facts.answered("certificate"):
        certificate = call.json()
        entry = certificate["log"]["index"], leaf(certificate)
        if entries.setdefault(call.about, entry) != entry:
            yield f"the entry of {call.about} has changed: {call}"


def _absences(facts: Facts, node: int) -> list[Span]:
    """The spans in which a node may have counted as away: it answered no get, or a fault lay on it."""
    answers = [c.end for c in facts.calls if c.node == node and c.op.startswith("get_") and c.status in (200, 404)]
    gaps = itertools.pairwise([facts.calls[0].start, *sorted(answers), NEVER])
    faults = [event for event in facts.events if event.kind == "fault" and node in event.nodes]
    spans: list[Span] = []
    for start, end in sorted([*((a, b) for a, b in gaps if b - a > 0.5), *((f.start, f.end) for f in faults)]):
        if spans and start <= spans[-1][1]:
            spans[-1] = spans[-1][0], max(end, spans[-1][1])
        else:
            spans.append((start, end))
    return spans


def _explains(absence: Span, erasure: Span) -> bool:
    return absence[0] < erasure[1] and absence[1] > erasure[0] - _REJOIN_S


def _names(facts: Facts) -> list[str]:
    """By the nodes' numbers in the history. Those of a restored cluster follow the lost one's."""
    count = len(facts.setup.nodes)
    return facts.setup.nodes + [f"n{count + number + 1}" for number in range(count if facts.restore else 0)]


def _unexplained(facts: Facts, node: int, revoked_in: list[tuple[Span, Call]]) -> list[tuple[Span, Call]]:
    """Leaves out the erasures near a long absence, or near one in which the disk was lost.

    A loss that the run was only told of has no time. It counts for one absence: that which explains the most.
    """
    absences, limit_s = _absences(facts, node), facts.setup.evict_after_s
    least_s = _AWAY_SHARE * limit_s if limit_s else _AWAY_WITH_UNKNOWN_LIMIT_S
    faults = [event for event in facts.events if event.kind == "fault" and node in event.nodes]
    lost = [fault.start for fault in faults if fault.name in _DISK_LOSING or ROLLBACK_COUNTER_LOST in fault.detail]

    def without(absence: Span) -> list[tuple[Span, Call]]:
        return [(erasure, call) for erasure, call in revoked_in if not _explains(absence, erasure)]

    for start, end in absences:
        if end - start >= least_s or any(start <= at <= end for at in lost):
            revoked_in = without((start, end))
    for _ in range(facts.setup.lost_disks.count(_names(facts)[node])):
        revoked_in = min(map(without, absences), key=len)
    return revoked_in


def custodians_are_truthful(facts: Facts) -> Iterator[str]:
    """`revoked` only for a node that was away, and `verified` never for one that was down all along."""
    names, silent = _names(facts), facts.faults(*_SILENCING)
    targets = {erasure: target for target, ids in facts.erasure_ids.items() for erasure in ids}
    revoked_in = defaultdict(list)
    for call in facts.answered("certificate"):
        asked, completed = facts.asked[targets[call.about]], facts.completed[targets[call.about]]
        for custodian in (c for c in call.json()["custodians"] if c["name"] in names):
            node = names.index(custodian["name"])
            if custodian["outcome"] == "revoked":
                revoked_in[node].append(((asked, completed), call))
            elif custodian["outcome"] == "verified" and any(
                node in f.nodes and f.start + _STOP_S < asked and completed < f.end for f in silent
            ):
                yield f"{names[node]} is called verified, but was down from {asked:.3f} to {completed:.3f}: {call}"
    for node, erasures in revoked_in.items():
        for (asked, completed), call in _unexplained(facts, node, erasures):
            yield f"{names[node]} is called revoked, but was up from {asked:.3f} to {completed:.3f}: {call}"


def erased_during_swaps(facts: Facts) -> Iterator[tuple[Event, float, Call]]:
    """Each swap during which an erasure was blocked, how long the disk had been out, and the certificate.

    Only with three nodes does each surely hold the tenant, and only with encryption is there a key to revoke.
    """
    if len(facts.setup.nodes) != 3 or not facts.setup.encrypted:
        return
    swaps = facts.faults(*_DISK_LOSING)
    targets = {erasure: target for target, ids in facts.erasure_ids.items() for erasure in ids}
    for call in facts.answered("certificate"):
        target = targets[call.about]
        for swap in swaps:
            if swap.start + _STOP_S < facts.asked[target] and facts.blocked[target] < swap.end:
                yield swap, facts.blocked[target] - swap.start, call


def swapped_disks_are_revoked(facts: Facts) -> Iterator[str]:
    """Nobody could inspect the disk that was taken out, so its key has to be destroyed.

    If it was out until its eviction, and an earlier certificate shows that done before an erasure was blocked, it is no
    custodian of that one.
    """
    revoked_at: dict[float, str] = {}
    is_skewed = bool(facts.faults("clock"))  # then the times in certificates cannot be compared
    evicted_after_s = _AWAY_SHARE * (facts.setup.evict_after_s or NEVER)
    for swap, out_s, call in sorted(erased_during_swaps(facts), key=lambda found: found[2].json()["position"]):
        certificate, name = call.json(), f"n{swap.nodes[0] + 1}"
        listed = [custodian for custodian in certificate["custodians"] if custodian["name"] == name]
        was_revoked = swap.start in revoked_at and (is_skewed or revoked_at[swap.start] <= certificate["blocked_at"])
        if times := [custodian["revoked_at"] for custodian in listed if custodian["outcome"] != "verified"]:
            revoked_at.setdefault(swap.start, min(times))
        elif certificate["shards"] and not (was_revoked and out_s >= evicted_after_s):
            yield f"the disk of {name} was swapped, but it is called {[one['outcome'] for one in listed]}: {call}"
