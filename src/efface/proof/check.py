"""Checks a certificate with nothing but the cluster's public key. Whatever is wrong with the input raises Invalid."""

import hashlib
import json
import re
from collections.abc import Sequence
from typing import Any, TypeVar

import msgspec
from msgspec import UNSET

from efface.base.config.authority import is_endorsed, is_signature
from efface.base.config.settings import Admission
from efface.base.config.trust import Charter, Trust
from efface.base.digests import Digests, Named
from efface.base.spellings import fold
from efface.proof import merkle
from efface.proof.completion import claimed_leaf
from efface.proof.documents import (
    OUTSIDE,
    Case,
    Certificate,
    Consistency,
    Document,
    Endorsement,
    ListedCustodian,
    Signed,
    SignedHead,
    canonical,
    signed_part,
)

DOCUMENT_BYTES_MAX = 8 << 20
CASE_BYTES_MAX = 256 << 20

D = TypeVar("D", bound=Document)


class Invalid(Exception):
    """The document proves nothing; the message says why."""


def parse(text: bytes, kind: type[D]) -> D:
    if len(text) > (most := CASE_BYTES_MAX if kind is Case else DOCUMENT_BYTES_MAX):
        raise Invalid(f"it is larger than {most >> 20} MiB")
    try:
        document = msgspec.convert(json.loads(text.decode(), object_pairs_hook=_without_duplicates), kind)
        canonical(document)  # refuses half of a surrogate pair, which JSON can spell and no signature can cover
    except (ValueError, msgspec.ValidationError, RecursionError) as error:
        raise Invalid(f"it is malformed: {error}") from error
    return document


def parse_proof(text: bytes) -> Certificate | Case:
    """Only a case has the key `certificates`: inside a string, such as a reference, its last quote would be escaped."""
    return parse(text, Case) if re.search(rb'"certificates"\s*:', text) else parse(text, Certificate)


def check_case(case: Case, trust: Trust) -> str:
    """Returns only if each certificate is valid and the list fits them. Says why some may be missing, if any may."""
    if case.next is not None:
        raise Invalid("it is one page of a case, and others follow")
    if not case.certificates:
        raise Invalid("it holds no certificate")
    seen = set[str]()
    for place, certificate in enumerate(case.certificates, 1):
        try:
            check(certificate, trust)
            if certificate.erasure in seen:
                raise Invalid("that erasure is listed twice")
        except Invalid as error:
            raise Invalid(f"certificate {place}, of erasure {certificate.erasure}: {error}") from error
        seen.add(certificate.erasure)
    if case.format == "efface-case-1" and case.lists is UNSET and not any(one.in_case for one in case.certificates):
        return "it is an efface-case-1, which has no signed list"
    if case.format == "efface-case-1" or not case.lists:
        raise Invalid("it lacks the signed list of its erasures, or names the wrong format")
    listed = case.lists[0].case
    for signed in case.lists:
        _check_signature(signed, "its list", case.certificates[0].cluster, _all_keys(trust))
        if signed.case != listed:
            raise Invalid("its nodes have signed different lists")
    if lack := _lack_of_signers(case.lists, Charter()):
        raise Invalid(f"its list: {lack}")
    if listed.reference != case.reference:
        raise Invalid("its list is that of another reference")
    if (listed.count, listed.erasures) != (len(seen), hashlib.sha256("".join(sorted(seen)).encode()).hexdigest()):
        raise Invalid(f"its {len(seen):,} certificates are not those of the {listed.count:,} erasures in its list")
    # cluster.pub vouches for earlier certificates, and knows of no list.
    if _lack_of_signers(case.lists, trust.charter) or not all(_is_endorsed(one, trust.key) for one in case.lists):
        if not all(is_vouched(one, trust) for one in case.certificates):
            raise Invalid("its list is signed only by nodes or keys that no longer count")
        return "its list is signed only by nodes or keys that no longer count"
    if listed.restored_on_trust:
        return "the cluster was restored on the operator's word, and may have forgotten erasures"
    if trust.charter.has_expired and not trust.is_current:
        return "the key file is over a year old or has no date, and nodes that have left since may have signed its list"
    return ""


def check(certificate: Certificate, trust: Trust) -> None:
    """Returns only if the cluster issued exactly this certificate and it shows a complete erasure."""
    _check_signers(certificate, trust)
    _check_inclusion(certificate)
    for custodian in certificate.custodians:
        _check_custodian(custodian, certificate, trust)
    entries = {(r.position, r.log) for custodian in certificate.custodians for r in custodian.receipts if r.log}
    if len(entries) > len({position for position, _ in entries}):
        raise Invalid("its receipts are from different control logs")
    nodes = [c for c in certificate.custodians if c.kind == "node" and c.outcome == "verified"]
    if uncovered := set(certificate.shards).difference(*(node.shards for node in nodes)):
        raise Invalid(f"no verified node covers shard {min(uncovered)}")


def is_vouched(certificate: Certificate, trust: Trust) -> bool:
    """Whether cluster.pub itself lists its head, so that it does not matter who has signed."""
    return trust.charter.vouches_for(bytes.fromhex(certificate.log.head.root))


def is_about(certificate: Certificate, digests: Digests, tenant: str, kind: Named, name: str = "") -> bool:
    if kind == "subject":
        name = fold(name, certificate.subject_match or "exact")
    return certificate.target == kind and certificate.erasure == digests.of(digests.tenant(tenant), kind, name).hex()


def check_target(certificate: Certificate, digests: Digests, tenant: str, kind: Named, name: str = "") -> None:
    """Returns only if the certificate is about this subject, record or whole tenant."""
    if not is_about(certificate, digests, tenant, kind, name):
        raise Invalid("it is about another target, or the audit key is another cluster's")


def check_extension(certificate: Certificate, later: SignedHead, proof: Consistency, trust: Trust) -> None:
    """Returns only if the log under the later head still holds everything under the certificate's head."""
    keys = _all_keys(trust) if trust.charter.vouches_for(bytes.fromhex(later.root)) else [trust.key]
    _check_signature(later, "the later head", certificate.cluster, keys)
    _require_current(trust, later)
    head = certificate.log.head
    if later.size < head.size:
        raise Invalid(f"the later head has {later.size} entries, fewer than the certificate's {head.size}")
    if (proof.first, proof.second) != (head.size, later.size):
        raise Invalid(f"the consistency proof must be the one for first={head.size} and second={later.size}")
    old, new = bytes.fromhex(head.root), bytes.fromhex(later.root)
    if not merkle.extends(old, head.size, new, later.size, [bytes.fromhex(step) for step in proof.path]):
        raise Invalid("the later head does not extend the certificate's: the log has been rewritten")


def _check_inclusion(certificate: Certificate) -> None:
    head = certificate.log.head
    path = [bytes.fromhex(step) for step in certificate.log.path]
    if not merkle.includes(bytes.fromhex(head.root), head.size, certificate.log.index, claimed_leaf(certificate), path):
        raise Invalid("the log does not hold this completion")


def _check_custodian(custodian: ListedCustodian, certificate: Certificate, trust: Trust) -> None:
    name = repr(custodian.name)
    for receipt in custodian.receipts:
        # The signers of the head vouch for each receipt, so the key that was in force when it was made will do.
        _check_signature(receipt, f"the receipt of {name}", certificate.cluster, _all_keys(trust))
        if receipt.kind == "node" and receipt.node not in (UNSET, receipt.custodian):
            raise Invalid(f"the receipt of {name} is signed by another node")
        if (receipt.custodian, receipt.kind) != (custodian.name, custodian.kind):
            raise Invalid(f"{name} shows another custodian's receipt")
        if receipt.position < certificate.position:
            raise Invalid(f"the receipt of {name} is from before the erasure")
    if bool(custodian.level) != (custodian.outcome == "attested"):
        raise Invalid(f"{name} must have a level if it is attested, and only then")
    if custodian.outcome == "attested":
        if custodian.kind != OUTSIDE or custodian.receipts or custodian.keepers or custodian.revoked_at:
            raise Invalid(f"{name} is attested, so it must be an outside store, and show only its level")
    elif custodian.outcome == "revoked":
        if custodian.revoked_at is None or not custodian.keepers:
            raise Invalid(f"{name} is revoked, but nobody is named as having destroyed its key")
    elif custodian.outcome == "abandoned":
        if custodian.revoked_at is None or custodian.receipts or custodian.keepers:
            raise Invalid(f"{name} is abandoned, so it must show when, and neither receipts nor keepers")
    elif not custodian.receipts:
        raise Invalid(f"{name} has no receipt")
    elif uncovered := set(custodian.shards).difference(*(receipt.shards for receipt in custodian.receipts)):
        raise Invalid(f"{name} has no receipt for shard {min(uncovered)}")


def _check_signers(certificate: Certificate, trust: Trust) -> None:
    """Whoever held an earlier key could sign anything, so such a key counts only for a head that cluster.pub lists."""
    head, cosigned = certificate.log.head, certificate.log.cosigned or []
    is_vouched_for = is_vouched(certificate, trust)
    keys = _all_keys(trust) if is_vouched_for else [trust.key]
    _check_signature(certificate, "the certificate", certificate.cluster, keys)
    for signed in (head, *cosigned):
        _check_signature(signed, "the log's head", certificate.cluster, keys)
        if (signed.size, signed.root) != (head.size, head.root):
            raise Invalid("its nodes have signed different heads of the log")
    if not is_vouched_for and (lack := _lack_of_signers([head, *cosigned], trust.charter, certificate.signatures or 1)):
        raise Invalid(lack)
    _require_current(trust, head)


def _require_current(trust: Trust, head: SignedHead) -> None:
    if trust.charter.has_expired and not trust.is_current and not trust.charter.vouches_for(bytes.fromhex(head.root)):
        raise Invalid(
            "the key file is over a year old or has no date, and nodes that have left since may have signed this. Ask"
            " the operator for a new one, from `efface cluster publish-key`. Only on their word that no node has left,"
            " add --trust-old-key"
        )


def _lack_of_signers(copies: Sequence[Signed], charter: Charter, least: int = 1) -> str:
    needed = max(least, charter.signatures, *(signed.signatures or 1 for signed in copies))
    nodes = {signed.node for signed in copies if signed.node}
    if needed > max(len(nodes), 1):
        return f"it needs the signatures of {needed} nodes, and has {len(nodes)}"
    if nodes and nodes.issubset(charter.outgoing):
        return f"only nodes that have left the cluster have signed it: {', '.join(sorted(nodes))}"
    return ""


def _all_keys(trust: Trust) -> list[bytes]:
    return [trust.key, *trust.charter.earlier_keys]


def _check_signature(document: Signed, what: str, cluster: str, operator_keys: list[bytes]) -> None:
    if document.cluster != cluster:
        raise Invalid(f"{what} is from another cluster")
    if not any(_is_endorsed(document, key) for key in operator_keys):
        raise Invalid(f"{what} is signed by a key that this cluster key has not endorsed")
    if not is_signature(bytes.fromhex(document.public_key), bytes.fromhex(document.signature), signed_part(document)):
        raise Invalid(f"{what} has been changed since it was signed")


def _is_endorsed(document: Signed, operator_key: bytes) -> bool:
    endorsement, node, signatures = bytes.fromhex(document.endorsement), document.node, document.signatures
    if node is not UNSET and signatures is not UNSET:
        admission = Admission(bytes.fromhex(document.public_key), signatures, endorsement)
        return is_endorsed(operator_key, document.cluster, node, admission)
    vouched = Endorsement(format="efface-endorsement-1", cluster=document.cluster, public_key=document.public_key)
    return (node, signatures) == (UNSET, UNSET) and is_signature(operator_key, endorsement, canonical(vouched))


def _without_duplicates(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    # Readers disagree on which of two equal keys counts, so one could show a value that the signature does not cover.
    fields = dict(pairs)
    if len(fields) != len(pairs):
        raise ValueError("an object has the same key twice")
    return fields
