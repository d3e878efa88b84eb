"""`efface init` and the commands that edit its folder."""

import hashlib
import os
import shutil
import tomllib

import msgspec
import pytest
from click.testing import CliRunner
from cryptography import x509
from cryptography.hazmat.primitives import serialization

from efface.base.config import pki
from efface.base.config.authority import is_endorsed
from efface.base.config.layout import add_node, init_cluster, loopback_addresses
from efface.base.config.settings import ConfigError, load
from efface.cli.main import main

THREE = loopback_addresses(7700, 3)


def efface(*arguments):
    return CliRunner().invoke(main, [str(argument) for argument in arguments], catch_exceptions=False)


def test_the_operators_files_match_what_the_nodes_hold(tmp_path):
    nodes = "--node=127.0.0.1:7700", "--node=[::1]:7700@b", "--node=[::1]:7750"
    assert efface("init", tmp_path, *nodes, "--shards", 3).exit_code == 0
    first, second = load(tmp_path / "n1"), load(tmp_path / "n2")
    client = tomllib.loads((tmp_path / "client.toml").read_text())
    assert client == {
        "urls": ["http://127.0.0.1:7700", "http://[::1]:7700", "http://[::1]:7750"],
        "token": client["token"],
    }
    assert hashlib.sha256(client["token"].encode()).digest() == second.admin_token_hash
    assert (second.me.zone, second.shards, second.data) == ("b", 3, tmp_path / "n2" / "data")
    public = serialization.load_pem_public_key((tmp_path / "cluster.pub").read_bytes())
    signing = serialization.load_pem_private_key((tmp_path / "signing.key").read_bytes(), None)
    assert signing.public_key() == public
    assert signing.private_bytes_raw() not in msgspec.msgpack.encode(first, enc_hook=str)
    assert first.admissions == second.admissions
    assert is_endorsed(public.public_bytes_raw(), first.cluster_id, "n2", first.admissions["n2"])
    assert not is_endorsed(public.public_bytes_raw(), first.cluster_id, "n1", first.admissions["n2"])
    recovery = serialization.load_pem_private_key((tmp_path / "recovery.key").read_bytes(), None)
    assert recovery.public_key().public_bytes_raw() == first.recovery_public_key
    assert bytes.fromhex((tmp_path / "audit.key").read_text()) == first.audit_key
    assert first.cluster_secret == second.cluster_secret and first.node_signing_key != second.node_signing_key


def test_only_the_owner_reads_secrets(tmp_path):
    init_cluster(tmp_path, THREE)
    shared = {path.name for path in tmp_path.rglob("*") if path.stat().st_mode & 0o077}
    assert shared <= {"ca.pem", "cluster.pub", "node.pem", "node.toml"}


def test_tls_is_on_off_loopback(tmp_path):
    init_cluster(tmp_path, ["127.0.0.1:7700", "db.example:7700", "127.0.0.1:7750"])
    client = tomllib.loads((tmp_path / "client.toml").read_text())
    assert (client["urls"][1], client["ca"]) == ("https://db.example:7700", "ca.pem")
    certificate = x509.load_pem_x509_certificate((tmp_path / "n2" / "node.pem").read_bytes())
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert [str(name.value) for name in names] == ["db.example", "localhost", "127.0.0.1", "::1"]


def test_a_node_folder_works_after_a_move(tmp_path):
    init_cluster(tmp_path / "a", THREE, settings={"bundle_path": str(tmp_path / "safe"), "encrypt": "false"})
    shutil.move(tmp_path / "a" / "n2", tmp_path / "b" / "node")
    settings = load(tmp_path / "b" / "node").settings
    assert (settings.snapshot_dir, settings.bundle_path) == (f"{tmp_path}/b/snapshots", f"{tmp_path}/safe")
    assert settings.encrypt is False


@pytest.mark.parametrize(("cores", "workers", "stores"), [(2, 1, 1), (8, 1, 2), (32, 4, 8), (256, 8, 8)])
def test_nodes_on_one_machine_share_its_cores(tmp_path, monkeypatch, cores, workers, stores):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(cores)))
    settings = init_cluster(tmp_path, THREE)[0].settings
    assert (settings.workers, settings.stores) == (workers, stores)


@pytest.mark.parametrize(("zones", "control"), [("a", "1"), ("aaaa", "123"), ("aabc", "134"), ("aaaaabcc", "1234678")])
def test_control_nodes_are_spread_over_zones(tmp_path, zones, control):
    addresses = [f"{address}@{zone}" for address, zone in zip(loopback_addresses(7700, 9), zones, strict=False)]
    assert init_cluster(tmp_path, addresses)[0].control == [f"n{digit}" for digit in control]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--set", "wokers=2"], "unknown setting 'wokers'; the settings are "),
        (["--set", "workers"], "KEY=VALUE"),
        (["--set", "workers=0"], "workers"),
        (["--set", "stores=17"], "stores"),
        (["--set", "encrypt=maybe"], "encrypt"),
        (["--set", "evict_after_s=nan"], "evict_after_s"),
        (["--set", "purge_interval_s=inf"], "purge_interval_s"),
        (["--set", "nightly_at=25:00"], "nightly_at"),
        (["--set", "snapshot_dir="], "snapshot_dir"),
        (["--set", "etcd_endpoints=somewhere"], "etcd_endpoints"),
        (["--shards", "0"], "1 to 1024 shards"),
        (["--node", "127.0.0.1"], "HOST:PORT"),
        (["--node", "127.0.0.1:7750"], "give three nodes, or one"),
        (["--node", "127.0.0.1:7749"], "too close"),
        (["--node", "127.0.0.1:65530"], "the port must be"),
        (["--node", "0.0.0.0:9000"], "reach this node"),
        (["--node", "a b:9000"], "neither a host name"),
        (["--node", "a:9000@"], "a zone is"),
    ],
)
def test_bad_input_is_named_in_one_line_and_nothing_is_written(tmp_path, arguments, cause):
    result = efface("init", tmp_path / "c", "--node", "127.0.0.1:7700", *arguments)
    assert result.exit_code == 2 and cause in result.output and result.output.count("\n") == 1
    assert not (tmp_path / "c").exists()


def test_init_never_overwrites_a_cluster(tmp_path):
    before = init_cluster(tmp_path, THREE)[0]
    with pytest.raises(ConfigError, match="already holds"):
        init_cluster(tmp_path, THREE)
    assert load(tmp_path / "n1") == before


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("format = 1", "format = 2", "format 2"),
        ("encrypt =", "encript =", "encript"),
        ("[me]", "[me", "not valid TOML"),
    ],
)
def test_a_badly_edited_node_file_is_refused(tmp_path, old, new, cause):
    path = init_cluster(tmp_path, THREE)[0].folder / "node.toml"
    path.write_text(path.read_text().replace(old, new))
    result = efface("node", path.parent)
    assert result.exit_code == 2 and cause in result.output


def test_up_refuses_options_that_the_existing_cluster_does_not_have(tmp_path):
    init_cluster(tmp_path, THREE)
    result = efface("up", tmp_path, "--set", "encrypt=false")
    assert result.exit_code == 2 and "encrypt is True" in result.output


def test_an_added_node_is_no_founder(tmp_path):
    first = init_cluster(tmp_path, THREE)[0]
    added = add_node(tmp_path, "127.0.0.1:7850@d")
    assert (added.me.name, added.founders, added.settings) == ("n4", first.founders, first.settings)
    assert added.cluster_secret == first.cluster_secret and added.node_signing_key != first.node_signing_key
    with pytest.raises(ConfigError, match="too close"):
        add_node(tmp_path, "127.0.0.1:7860")
    with pytest.raises(ConfigError, match="without TLS"):
        add_node(tmp_path, "db.example:7700")


def test_rotation_issues_new_keys_under_the_same_authority(tmp_path):
    init_cluster(tmp_path, THREE)
    authority = x509.load_pem_x509_certificate((tmp_path / "ca.pem").read_bytes())
    before = x509.load_pem_x509_certificate((tmp_path / "n3" / "node.pem").read_bytes())
    assert efface("cluster", "rotate-certs", tmp_path).exit_code == 0
    after = x509.load_pem_x509_certificate((tmp_path / "n3" / "node.pem").read_bytes())
    after.verify_directly_issued_by(authority)
    key = serialization.load_pem_private_key((tmp_path / "n3" / "node.key").read_bytes(), None)
    assert before.public_key() != after.public_key() == key.public_key()


def test_a_revocation_list_bars_every_certificate_that_a_node_was_given_and_no_other(tmp_path):
    first, _, third = init_cluster(tmp_path, THREE)
    drawn_by_an_earlier_release = x509.random_serial_number()
    barred = x509.load_der_x509_crl(pki.revocation_list(first.folder, {"n3": drawn_by_an_earlier_release.to_bytes(20)}))
    given = {drawn_by_an_earlier_release}
    for _ in range(pki.SERIALS + 1):
        pki.issue(tmp_path, third.me)
        given.add(int.from_bytes(pki.serial(third.folder)))
    assert {entry.serial_number for entry in barred} == given
    assert int.from_bytes(pki.serial(first.folder)) not in given


def test_a_bundle_that_a_link_leads_into_the_snapshots_is_refused(tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "nas" / "recovery")
    places = {"snapshot_dir": str(tmp_path / "nas"), "bundle_path": str(tmp_path / "link" / "bundle")}
    with pytest.raises(ConfigError, match="must lie outside snapshot_dir"):
        init_cluster(tmp_path / "cluster", ["127.0.0.1:7700"], settings=places)
    assert not (tmp_path / "cluster").exists()


def test_a_snapshot_dir_that_holds_the_default_bundle_is_refused_before_anything_is_written(tmp_path):
    with pytest.raises(ConfigError, match="must lie outside snapshot_dir"):
        init_cluster(tmp_path / "cluster", ["127.0.0.1:7700"], settings={"snapshot_dir": str(tmp_path)})
    assert not (tmp_path / "cluster").exists()
