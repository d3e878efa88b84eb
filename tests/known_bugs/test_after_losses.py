"""What a restore, a give-up or a start on the operator's word makes of writes that were cut or lost."""

import asyncio

from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.test_stray_entries import commit_stray, start_from_copies


@known_bug("one_trusted_node_waits")
@simulated()
async def test_one_trusted_node_starts_beside_two_that_have_a_stray_entry(shop):
    """It has taken the bundle's log before they start, and before etcd commits that entry."""
    *_, log = await start_from_copies(shop, ("n2",), has_stray=False)
    entries, others = shop.world.etcd.entries, [shop.world.machines[name] for name in ("n1", "n3")]
    copied = entries.tip
    for machine in others:
        machine.kill()
    await asyncio.sleep(10)
    need(entries.tip == copied and copied.position + 1 < len(log), "an etcd that is behind the bundle")
    commit_stray(entries)
    for machine in others:
        machine.start()
    assert await within(120, lambda: shop.is_stored(record("c", "word")))
