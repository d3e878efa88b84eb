"""A proof names what it leaves open."""

import msgspec
import pytest

from efface.cli.verify import _summary
from efface.proof import report
from efface.proof.documents import Certificate
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@pytest.mark.parametrize("reader", ["report", "verify"])
@simulated(nodes=5, evict_after_s=5.0)
async def test_a_proof_says_that_a_revoked_node_keeps_its_key_while_it_is_frozen(shop, reader):
    await shop.store(record("a", "text", who="ada"))
    frozen, other = shop.shards[0].members[:2]
    shop.world.machines[frozen].freeze()
    shop = shop.through(other)
    need((frozen, "revoked") in await shop.outcomes(erasure := await shop.erase("ada")), "a revoked node")
    proof = await shop.certificate(erasure)
    said = report.render(proof) if reader == "report" else " ".join(_summary(msgspec.convert(proof, Certificate)))
    has_caveat = "frozen" in said
    assert has_caveat
