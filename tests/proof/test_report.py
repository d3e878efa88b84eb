import msgspec

from efface.cli.verify import _summary
from efface.proof.completion import Custodian
from efface.proof.documents import Certificate
from efface.proof.report import render
from tests.proof.issuer import Issuer


def test_it_tells_a_revoked_server_from_a_verified_one():
    page = render(Issuer().certify())
    for text in ("one person", "34 seconds later", "15 January 2027, 08:00:00 UTC", "receipt: n1, n2.", "Server n3"):
        assert text in page


def test_an_abandoned_server_is_never_called_verified():
    issuer = Issuer()
    lost = Custodian("n7", "node", "abandoned", [0, 3], [], 1, [])
    page = render(issuer.certify(custodians=[issuer.verified("n1", [0, 3]), lost]))
    assert "It could not check n7" in page
    assert (page.count("Verified."), page.count("Abandoned.")) == (1, 1)


def test_a_reference_stays_text():
    page = render(Issuer().certify(reference="<script>alert(1)</script>{{ 7 * 7 }}"))
    assert "<script" not in page
    assert "&lt;script&gt;alert(1)&lt;/script&gt;{{ 7 * 7 }}" in page


def test_a_tenant_without_data():
    assert "never held any data" in render(Issuer().certify(shards=[], custodians=[], removed={}, reference=None))


def test_a_tenant_that_may_have_been_lost_is_not_said_to_have_had_no_data():
    lost = Issuer().certify(shards=[], custodians=[], removed={}, reference=None, at_least=True)
    assert "never held" not in render(lost) and "can no longer tell" in render(lost)


def test_verify_says_that_a_tenant_never_had_data_only_if_that_is_known():
    for at_least in False, True:
        certificate = Issuer().certify(shards=[], custodians=[], removed={}, at_least=at_least)
        said = " ".join(_summary(msgspec.convert(certificate, Certificate)))
        assert ("never had data" in said) != at_least
