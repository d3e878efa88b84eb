"""What a certificate, its report and `efface verify` say of a store outside the cluster."""

import msgspec
import pytest
from msgspec.structs import replace

from efface.api.outside import OtherCopy
from efface.cli.verify import _summary
from efface.proof.check import Invalid, check
from efface.proof.completion import Custodian
from efface.proof.documents import Certificate
from efface.proof.report import render
from tests.proof.issuer import Issuer

STORE = Custodian("tickets-db", "outside", "attested", [0, 3], [], None, [], "logical")


def checked(*custodians, with_node=True):
    issuer = Issuer()
    issued = issuer.certify(custodians=[issuer.verified("n1", [0, 3])] * with_node + list(custodians))
    check(certificate := msgspec.convert(issued, Certificate), issuer.key)
    return " ".join(render(issued).split()), " ".join(_summary(certificate))


@pytest.mark.parametrize("level", ["logical", "physical"])
def test_the_level_is_shown_with_what_it_leaves_out(level):
    page, said = checked(replace(STORE, level=level))
    assert f"Attested, at the {level} level." in page and page.count("Verified.") == 1
    assert "write-ahead logs, its replicas and its own backups" in page
    assert ("may still lie in the store's files" in page) == (level == "logical")
    assert f"tickets-db attested ({level})" in said and "on the word of its purger" in said


def test_an_abandoned_store_may_still_hold_the_data():
    page, _ = checked(replace(STORE, outcome="abandoned", revoked_at_ms=1, level=msgspec.UNSET))
    assert "It could not check tickets-db" in page and "may still hold the data" in page


@pytest.mark.parametrize(
    "changes", [{"kind": "node"}, {"level": msgspec.UNSET}, {"keepers": ["n1"]}, {"outcome": "verified"}]
)
def test_only_an_outside_store_can_be_attested_and_it_needs_its_level(changes):
    with pytest.raises(Invalid):
        checked(replace(STORE, **changes))


def test_a_store_cannot_stand_in_for_the_nodes():
    with pytest.raises(Invalid, match="no verified node"):
        checked(STORE, with_node=False)


def test_a_store_is_covered_as_of_its_receipt():
    for text in checked(STORE):
        assert "covered as of its receipt, and later only for fenced writes" in text


def test_a_named_copy_may_still_hold_the_data_and_rests_on_no_operators_word():
    page, said = checked(STORE, Custodian("tickets-db: view old", "copy", "abandoned", [0, 3], [], 1, []))
    assert "It could not check tickets-db: view old" in page and "could not purge it" in page
    assert "may still hold the data: tickets-db: view old" in said
    assert "operator" not in page + said


@pytest.mark.parametrize(
    ("name", "label"),
    [
        ("tickets-v2", "index tickets-v2"),
        ("", "index"),
        ("export-4417", "index export-#"),
        ("export-ada@example.org", "index (name withheld)"),
        ("ada%40example.org", "index (name withheld)"),
        ("Ada Lovelace", "index (name withheld)"),
    ],
)
def test_the_label_of_a_copy_has_no_address_or_number(name, label):
    assert OtherCopy("index", name).label == label


def test_a_copy_with_a_uuid_is_labelled_by_the_whole_of_it_and_not_by_its_name():
    copy = OtherCopy("follower of index", "ada-lovelace", uuid="x4417Qm0S_6-123456789A")
    assert copy.label == "follower of index x4417Qm0S_6-123456789A"
    assert copy.description == "follower of index x4417Qm0S_6-123456789A (ada-lovelace)"
