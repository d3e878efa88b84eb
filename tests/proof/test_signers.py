"""Who must have signed a certificate, and what a change of the operator's key leaves valid."""

import json

import pytest
from msgspec.structs import replace

from efface.base.config import trust
from efface.proof.certificate import head_at, issue
from efface.proof.check import Invalid, check, parse
from efface.proof.completion import Custodian
from efface.proof.custody import Clean
from efface.proof.documents import Certificate
from tests.proof.issuer import POSITION, Issuer


def judge(certificate, key):
    check(parse(json.dumps(certificate).encode(), Certificate), key)


def charter_of(issuer, before, *certificates, signatures=2):
    """The cluster.pub that `issuer` writes when these are all the certificates so far."""
    roots = b"".join(bytes.fromhex(one["log"]["head"]["root"])[: trust.ROOT_BYTES] for one in certificates)
    charter = trust.Charter(signatures, (before.key.key,), before.log.size, before.log.root(before.log.size), roots)
    return trust.encode(issuer.operator_key, charter)


@pytest.mark.parametrize("cosigners", [(), ("n1",), ("n1", "n1")])
def test_one_node_of_three_cannot_certify_alone(cosigners):
    issuer = Issuer()
    judge(issuer.certify(("n3",)), issuer.key)
    with pytest.raises(Invalid, match="signatures of 2 nodes, and has 1"):
        judge(issuer.certify(cosigners), issuer.key)


def test_a_second_signature_on_another_head_does_not_count():
    issuer = Issuer()
    index, honest = issuer.certify()["log"]["index"], Issuer()
    honest.grow(issuer.log.size - honest.log.size)
    borrowed = head_at(honest.log.size, honest.log, honest.signer("n2"))
    with pytest.raises(Invalid, match="different heads"):
        judge(issue(issuer.completion(), index, issuer.log, issuer.signer(), [borrowed]), issuer.key)


def test_a_node_cannot_sign_anothers_receipt():
    issuer = Issuer()
    receipt = issuer.signer("n4").receipt("n1", "node", 1, [Clean(0, POSITION), Clean(3, POSITION)], 1)
    with pytest.raises(Invalid, match="signed by another node"):
        judge(issuer.certify(custodians=[Custodian("n1", "node", "verified", [0, 3], [receipt], None, [])]), issuer.key)


def test_receipts_from_two_histories_do_not_mix():
    issuer = Issuer()
    ours = issuer.verified("n1", [0, 3], position=POSITION)
    forked = issuer.signer("n2", b"f" * 32).receipt("n2", "node", 1, [Clean(0, POSITION), Clean(3, POSITION)], 1)
    with pytest.raises(Invalid, match="different control logs"):
        judge(issuer.certify(custodians=[ours, replace(ours, name="n2", receipts=[forked])]), issuer.key)


def test_after_a_rotation_the_earlier_key_proves_only_what_it_had_signed():
    old, new = Issuer(shared=True), Issuer(b"n" * 32)
    first, second = old.certify(()), old.certify((), reference="another")
    rotated = trust.decode(charter_of(new, old, first, second))
    for certificate in (first, second):
        judge(certificate, old.key)
        judge(certificate, rotated)
    with pytest.raises(Invalid, match="not endorsed"):
        judge(old.certify(("n2",), reference="made up since"), rotated)
    new.log = old.log
    judge(new.issue(old.completion(), first["log"]["index"]), rotated)  # with the receipts of the time


def test_a_node_that_was_once_alone_needs_a_second_when_the_cluster_has_grown():
    issuer = Issuer(nodes=1)
    alone = issuer.certify(())
    judge(alone, issuer.key)
    grown = trust.decode(charter_of(issuer, issuer, alone))
    judge(alone, grown)
    judge(issuer.certify(), grown)
    with pytest.raises(Invalid, match="signatures of 2 nodes"):
        judge(issuer.certify(()), grown)


def test_a_charter_counts_only_under_its_own_key():
    old, new = Issuer(), Issuer(b"n" * 32)
    written = charter_of(new, old, old.certify())
    block = written[written.index(b"-----BEGIN EFFACE") :]
    for wrong in (old.public_file + block, written[:-40]):
        with pytest.raises(ValueError, match="damaged"):
            trust.decode(wrong)
