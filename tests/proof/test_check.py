import copy
import json

import pytest
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from efface.cli.verify import verify
from efface.proof.certificate import consistency_proof, signed_head
from efface.proof.check import DOCUMENT_BYTES_MAX, Invalid, check, parse
from efface.proof.completion import Custodian
from efface.proof.documents import Certificate
from tests.proof.issuer import AUDIT_KEY, POSITION, Issuer

ISSUER = Issuer()
GOOD = ISSUER.certify()


def judge(certificate, key=ISSUER.key):
    text = certificate if isinstance(certificate, bytes) else json.dumps(certificate).encode()
    check(parse(text, Certificate), key)


def places(value, path=()):
    yield path, value
    if isinstance(value, dict | list):
        for key, inner in value.items() if isinstance(value, dict) else enumerate(value):
            yield from places(inner, (*path, key))


def changed(path, value):
    holder = root = [copy.deepcopy(GOOD)]
    *steps, last = (0, *path)
    for step in steps:
        holder = holder[step]
    holder[last] = value
    return root[0]


def near_misses(value):
    if isinstance(value, dict):
        return [value | {"note": 1}, *({k: v for k, v in value.items() if k != gone} for gone in value)]
    if isinstance(value, list):
        return [[*value, 0], value[1:], value[::-1], value + value[:1]]
    if isinstance(value, str):
        return [value.upper(), value + "\n", value[:-1] + ("1" if value[-1] == "0" else "0")]
    return [0, ""] if value is None else [value + 1, float(value), str(value), bool(value)]


def test_spacing_and_key_order_do_not_matter():
    judge(json.dumps(GOOD, indent=3, sort_keys=True).encode())


def test_a_change_to_any_field_is_rejected():
    for path, value in places(GOOD):
        for miss in near_misses(value):
            if repr(miss) != repr(value):
                with pytest.raises(Invalid):
                    judge(changed(path, miss))


def test_a_key_given_twice_is_rejected():
    with pytest.raises(Invalid, match="same key twice"):
        judge(b'{"reference": "another", ' + json.dumps(GOOD).encode()[1:])


def test_a_foreign_key_is_rejected():
    with pytest.raises(Invalid, match="not endorsed"):
        judge(GOOD, Issuer(b"x" * 32).key)


def test_a_tenant_without_data_needs_no_custodian():
    judge(ISSUER.certify(shards=[], custodians=[], removed={}, reference=None))


def test_a_custodian_dropped_after_completion_is_rejected_even_if_signed_again():
    completion = ISSUER.completion()
    fewer = replace(completion, custodians=completion.custodians[1:])
    with pytest.raises(Invalid, match="log does not hold"):
        judge(ISSUER.issue(fewer, GOOD["log"]["index"]))


BOTH = ISSUER.verified("n1", [0, 3])


@pytest.mark.parametrize(
    ("custodians", "reason"),
    [
        ([], "covers shard 0"),
        ([ISSUER.verified("n1", [0]), ISSUER.verified("s", [0, 3], kind="snapshots")], "covers shard 3"),
        ([Custodian("n3", "node", "revoked", [0, 3], [], 1, ["n1"])], "covers shard 0"),
        ([ISSUER.verified("n1", [0, 3], position=POSITION - 1)], "before the erasure"),
        ([replace(ISSUER.verified("n1", [0]), shards=[0, 3])], "no receipt for shard 3"),
        ([BOTH, replace(BOTH, name="n2")], "another custodian's"),
        ([BOTH, replace(BOTH, name="n2", receipts=[])], "has no receipt"),
        ([BOTH, Custodian("n3", "node", "revoked", [0], [], 1, [])], "destroyed its key"),
        ([Custodian("n3", "node", "abandoned", [0, 3], [], 1, [])], "covers shard 0"),
        ([BOTH, Custodian("n3", "node", "abandoned", [0], [], None, [])], "must show when"),
        ([BOTH, replace(BOTH, outcome="abandoned", revoked_at_ms=1)], "neither receipts"),
        ([Issuer(b"x" * 32).verified("n1", [0, 3])], "not endorsed"),
        ([replace(BOTH, receipts=[replace(BOTH.receipts[0], position=999)])], "has been changed"),
    ],
)
def test_a_completion_that_the_cluster_logged_without_grounds_is_rejected(custodians, reason):
    with pytest.raises(Invalid, match=reason):
        judge(ISSUER.certify(custodians=custodians))


@settings(deadline=None, max_examples=150)
@given(st.text() | st.text(st.characters(max_codepoint=0xA0)))
def test_the_fast_leaf_is_canonical_for_any_reference(reference):
    judge(ISSUER.certify(reference=reference, custodians=[], shards=[]))


JSON = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(st.characters(categories=["Cs", "L", "Cc"])),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(st.characters()), inner, max_size=3),
    max_leaves=5,
)


@settings(deadline=None, max_examples=500)
@given(st.sampled_from(list(places(GOOD))), JSON)
def test_fuzzed_values_are_rejected_cleanly(place, value):
    if repr(value) != repr(place[1]):
        with pytest.raises(Invalid):
            judge(changed(place[0], value))


@settings(deadline=None, max_examples=500)
@given(st.integers(0, len(json.dumps(GOOD))), st.integers(0, 9), st.binary(max_size=4))
def test_fuzzed_bytes_are_rejected_cleanly_or_mean_the_same(at, cut, inserted):
    text = json.dumps(GOOD).encode()
    text = text[:at] + inserted + text[at + cut :]
    try:
        judge(text)
    except Invalid:
        return
    assert json.loads(text) == GOOD


@pytest.mark.parametrize(
    "text",
    [b"", b"[" * 200_000, b"9" * 10_000, b"\xff", b'{"\\ud800": 1}', b" " * (DOCUMENT_BYTES_MAX + 1)],
    ids=["empty", "deep", "long number", "not UTF-8", "surrogate", "huge"],
)
def test_hostile_text_is_rejected_cleanly(text):
    with pytest.raises(Invalid):
        judge(text)


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "cluster.pub").write_bytes(ISSUER.public_file)
    (tmp_path / "audit.key").write_text(AUDIT_KEY.hex() + "\n")

    def run(arguments="", **documents):
        for name, document in ({"certificate": GOOD} | documents).items():
            (tmp_path / name).write_text(json.dumps(document))
        return CliRunner().invoke(verify, f"certificate --key cluster.pub {arguments}")

    return run


def test_the_command_says_valid_or_why_not(run):
    good, bad = run(), run(certificate=GOOD | {"custodians": []})
    assert (good.exit_code, bad.exit_code) == (0, 1)
    assert "n3 revoked" in good.output
    assert "NOT VALID: the certificate has been changed" in bad.output
    assert "not an Ed25519 public key" in run("--key audit.key").output


def test_the_command_says_what_rests_on_the_operators_word(run):
    said = run(certificate=ISSUER.certify(custodians=[BOTH, Custodian("n3", "node", "abandoned", [0], [], 1, [])]))
    assert said.exit_code == 0
    assert "gone only on the operator's word: n3" in said.output


def test_the_command_confirms_the_target(run):
    assert run("--audit-key audit.key --tenant acme --subject ada@example.com").exit_code == 0
    for other in ("acme --subject bob", "acme --record ada@example.com", "other --subject ada@example.com", "acme"):
        assert "another target" in run(f"--audit-key audit.key --tenant {other}").output
    assert run("--subject ada@example.com").exit_code == 2


def test_the_command_checks_that_a_later_head_extends_the_certificate(run):
    def against(issuer):
        issuer.grow(40)
        proof = consistency_proof(issuer.log, GOOD["log"]["head"]["size"], issuer.log.size)
        return run("--head head --consistency proof", head=signed_head(issuer.log, issuer.signer("n2")), proof=proof)

    assert against(ISSUER).exit_code == 0
    assert "has been rewritten" in against(Issuer()).output
