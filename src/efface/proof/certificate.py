"""Issues the documents that an auditor takes away: certificates, signed heads and consistency proofs."""

from collections.abc import Sequence
from typing import Any

import msgspec

from efface.proof.completion import Completion
from efface.proof.documents import Certificate, Consistency, Document, Inclusion, SignedHead, rfc3339
from efface.proof.merkle import MerkleLog
from efface.proof.receipt import Signer

__all__ = ["consistency_proof", "head_at", "issue", "rfc3339", "signed_head"]


def issue(
    completion: Completion,
    index: int,
    log: MerkleLog,
    signer: Signer,
    cosigned: Sequence[SignedHead] = (),
    in_case: bool = False,
) -> dict[str, Any]:
    """The certificate of the completion whose leaf is at `index`, under the head that others signed, or the latest."""
    head = head_at(cosigned[0].size if cosigned else log.size, log, signer)
    path = [step.hex() for step in log.inclusion(index, head.size)]
    certificate = signer.sign(
        Certificate,
        format="efface-certificate-2",
        erasure=completion.erasure.hex(),
        target=completion.target,
        position=completion.position,
        blocked_at=rfc3339(completion.blocked_at_ms),
        completed_at=rfc3339(completion.completed_at_ms),
        reference=completion.reference,
        shards=completion.shards,
        removed=completion.removed,
        records=completion.records,
        subject_match=completion.subject_match,
        at_least=completion.at_least,
        in_case=in_case or msgspec.UNSET,
        custodians=[custodian.document() for custodian in completion.custodians],
        log=Inclusion(index=index, path=path, head=head, cosigned=list(cosigned)),
    )
    return _json(certificate)


def signed_head(log: MerkleLog, signer: Signer) -> dict[str, Any]:
    return _json(head_at(log.size, log, signer))


def consistency_proof(log: MerkleLog, first: int, second: int) -> dict[str, Any]:
    """Shows that the log of `second` entries begins with the log of `first`. ValueError if there are no such logs."""
    return _json(Consistency(first=first, second=second, path=[step.hex() for step in log.consistency(first, second)]))


def head_at(size: int, log: MerkleLog, signer: Signer) -> SignedHead:
    return signer.sign(SignedHead, format="efface-head-1", size=size, root=log.root(size).hex())


def _json(document: Document) -> dict[str, Any]:
    fields: dict[str, Any] = msgspec.to_builtins(document)
    return fields
