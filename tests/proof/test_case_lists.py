"""A case's list, under a cluster.pub that was written after its signers left."""

import hashlib

import msgspec
import pytest

from efface.base.config.trust import Charter, Trust
from efface.proof.check import Invalid, check_case
from efface.proof.documents import Case, CaseList, Certificate, SignedList
from tests.proof.issuer import Issuer


def case_of(issuer, *signers):
    one = msgspec.convert(issuer.certify(), Certificate)
    digest = hashlib.sha256(one.erasure.encode()).hexdigest()
    listed = CaseList(reference="case-17", one_tenant=False, count=1, erasures=digest, at=one.completed_at)
    lists = [issuer.signer(node).sign(SignedList, format="efface-list-1", case=listed) for node in signers]
    return Case(format="efface-case-2", reference="case-17", certificates=[one], lists=lists)


def after_leaving(issuer, *nodes):
    return Trust(issuer.key.key, Charter.of(1, (), [(issuer.log.size, issuer.log.root(issuer.log.size))], nodes))


def test_a_case_outlasts_its_signers_and_then_no_longer_proves_that_it_is_whole():
    case = case_of(issuer := Issuer(), "n1", "n2")
    assert check_case(case, issuer.key) == check_case(case, after_leaving(issuer, "n1")) == ""
    assert "no longer count" in check_case(case, after_leaving(issuer, "n1", "n2"))


def test_former_nodes_sign_no_list_of_later_certificates():
    trust = after_leaving(issuer := Issuer(nodes=5), "n4", "n5")
    with pytest.raises(Invalid, match="no longer count"):
        check_case(case_of(issuer, "n4", "n5"), trust)
