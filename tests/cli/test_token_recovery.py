"""A lost admin token is replaced with the recovery key, and with nothing less."""

import hashlib
import shutil
from urllib.parse import urlencode

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.base.config import pki, recovery_key
from efface.base.config.settings import ConfigError
from efface.cli.exits import Exit
from efface.client import Client
from tests.cluster.live import once, own_cluster
from tests.http.live import Caller


def test_the_recovery_key_gives_a_new_client_toml(efface, cluster, tmp_path):
    folder, key = tmp_path / "kept", cluster.folder / "recovery.key"
    for node in "n1", "n2", "n3":
        (folder / node).mkdir(parents=True)
        for file in (cluster.folder / node).glob("*.toml"):
            shutil.copy(file, folder / node)
    pki.write_private_key(tmp_path / "other.key", X25519PrivateKey.generate())
    for wrong, message in (tmp_path / "other.key", "not the cluster's"), (cluster.folder / "signing.key", "X25519"):
        assert message in efface("token", "recover", folder, "--key", wrong, code=Exit.BAD_INPUT)
    assert not (folder / "client.toml").exists()

    efface("token", "recover", folder, "--key", key)
    assert (folder / "client.toml").stat().st_mode & 0o777 == 0o600
    with Client(folder) as client:
        grant = client.whoami()
        assert (grant.role, grant.tenant) == ("admin", None)
        lines = [(entry.token, entry.action) for entry in client.audit() if grant.id in entry.detail]
        assert lines == [("recovery.key", "create_token")]
    efface("token", "revoke", grant.id, "--yes")


def test_a_challenge_that_was_passed_on_from_another_cluster_is_not_answered(cluster):
    with Client(cluster.client_toml) as client:
        before = client.tokens()
        with pytest.raises(ConfigError, match="not one of n65021"):
            client.recover_token(cluster.folder / "recovery.key", ["n65021"])
        assert client.tokens() == before


def test_a_proof_admits_only_its_own_token_and_only_until_that_is_revoked(cluster):
    api, key = Caller(cluster), recovery_key.read(cluster.folder / "recovery.key")
    mine, other = (hashlib.sha256(token).digest() for token in (b"a token of this test", b"another"))
    challenge = api.ok("GET", f"/v1/recovery/challenge?token_hash={mine.hex()}")
    for wrong in (other, challenge["node"]), (mine, "n65021"):
        with pytest.raises(ConfigError):
            recovery_key.open_proof(key, bytes.fromhex(challenge["sealed"]), *wrong)
    proof = recovery_key.open_proof(key, bytes.fromhex(challenge["sealed"]), mine, challenge["node"])

    def recover(token_hash, given):
        query = urlencode({"token_hash": token_hash.hex(), "node": challenge["node"], "proof": given.hex()})
        return "POST", f"/v1/recovery/token?{query}"

    assert [api.ask(*recover(*wrong))[0] for wrong in [(other, proof), (mine, bytes(32))]] == [403, 403]
    grant = api.ok(*recover(mine, proof))
    assert api.ok(*recover(mine, proof)) == grant
    api.ok("DELETE", f"/v1/tokens/{grant['id']}")
    assert api.ask(*recover(mine, proof))[0] == 409


def test_a_proof_ends_with_the_run_of_its_node_so_no_copy_of_its_folder_can_make_one(tmp_path):
    token_hash = hashlib.sha256(b"a token of this test").digest()

    def open_challenge():
        sealed = once(nodes, "GET", f"/v1/recovery/challenge?token_hash={token_hash.hex()}")[1]["sealed"]
        proof = recovery_key.open_proof(key, bytes.fromhex(sealed), token_hash, "n1")
        return f"/v1/recovery/token?token_hash={token_hash.hex()}&node=n1&proof={proof.hex()}"

    with own_cluster(tmp_path, 1, shards=1, workers=2) as (nodes, _):
        key = recovery_key.read(nodes.folder / "recovery.key")
        [earlier] = {open_challenge() for _ in range(20)}  # whichever serving process answers
        nodes.kill(0)
        nodes.start(0)
        nodes.wait_ready()
        assert once(nodes, "POST", earlier)[0] == 403
        assert once(nodes, "POST", open_challenge())[0] == 200


def test_a_recovery_by_url_answers_no_node_that_the_operator_has_not_named(efface, cluster, client, tmp_path):
    """A drill at that URL may have passed on the real cluster's challenge."""
    before, key = client.tokens(), cluster.folder / "recovery.key"
    command = "token", "recover", tmp_path, "--key", key, "--url", cluster.urls[0]
    assert "--node" in efface(*command, code=Exit.BAD_INPUT)
    assert "not one of n65021" in efface(*command, "--node", "n65021", code=Exit.BAD_INPUT)
    for unnamed in [], "n10":
        with pytest.raises(ValueError, match="names of the nodes"):
            client.recover_token(key, unnamed)
    assert client.tokens() == before
    efface(*command, "--node", "n1")
    with Client(tmp_path) as recovered:
        client.revoke_token(recovered.whoami().id)
