"""A certificate, or its check, says more than is true."""

import contextlib
import json
import time

from click.testing import CliRunner

from efface.cli.main import main
from efface.cluster.control.local_log import DATABASE
from tests.known_bugs.marks import known_bug
from tests.proof.issuer import Issuer
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated

YEAR_S = 365 * 24 * 3600


def succeeds(*arguments):
    return not CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False).exit_code


def verifies(document, key, folder):
    (file := folder / "to-verify.json").write_text(json.dumps(document))
    return succeeds("verify", file, "--key", key)


@known_bug("revoked_disk_pairs_person_and_record")
@simulated(nodes=5, evict_after_s=5.0)
async def test_a_revoked_disk_does_not_tell_which_record_an_erased_person_was_in(shop):
    await shop.store(record("ticket", "text", who="ben", revision=1))
    await shop.store(record("ticket", "text", who="ada", revision=2))
    await shop.settle()
    shop.lose(dead := shop.shards[0].primary)
    need((dead, "revoked") in await shop.outcomes(await shop.erase("ada")), "a revoked node")
    digests = shop.world.digests  # their key is in every node's folder
    tenant = digests.tenant(shop.name)
    pair = digests.of(tenant, "record", "ticket") + digests.of(tenant, "subject", "ada")
    with contextlib.closing(shop.world.machines[dead].databases.open(DATABASE)) as log:
        is_on_disk = pair in log.serialize("main")
    assert not is_on_disk


@known_bug("former_nodes_sign_under_old_key_file")
def test_a_key_file_does_not_vouch_for_its_nodes_for_ever(tmp_path, monkeypatch):
    """The auditor's file is from before n4 and n5 left, and nothing in it says that they have."""
    issuer, later_s = Issuer(nodes=5), int(time.time()) + 5 * YEAR_S
    (key := tmp_path / "cluster.pub").write_bytes(issuer.public_file)
    need(verifies(issuer.certify(), key, tmp_path), "a true certificate to verify")
    monkeypatch.setattr(time, "time", lambda: later_s)
    monkeypatch.setattr(time, "time_ns", lambda: later_s * 10**9)
    monkeypatch.setattr(issuer, "signer", lambda node="n4": Issuer.signer(issuer, node))
    made_up = issuer.certify(
        ("n5",), shards=[], custodians=[], blocked_at_ms=later_s * 1000, completed_at_ms=later_s * 1000
    )
    assert not verifies(made_up, key, tmp_path)
