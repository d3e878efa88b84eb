"""A key that a redaction has retired meets a spread."""

import asyncio

from tests.simulation.redactions import first_version, redacted
from tests.simulation.scripted import simulated


@simulated(shards=3, audit_pause_s=1.0)
async def test_what_a_move_leaves_of_a_retired_key_is_dead_and_fails_no_audit(shop):
    await shop.spread(2)
    names = [f"r{number}" for number in range(40)]
    await shop.store(*map(first_version, names))
    await shop.certificate((await shop.put(*map(redacted, names))).results[-1].erasure)
    await asyncio.sleep(10)
    await shop.spread(3)
    await asyncio.sleep(10)
    assert not [note for note in shop.world.notes if "verification of shard" in note]
