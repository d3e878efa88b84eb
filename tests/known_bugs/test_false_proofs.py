"""A certificate, or its check, says more than is true."""

import asyncio
import contextlib
from unittest.mock import patch

from efface.cluster.control.local_log import DATABASE
from efface.snapshots.restore import restoration
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.archive import SlowStore
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@known_bug("revoked_disk_pairs_person_and_record")
@simulated(nodes=5, evict_after_s=5.0)
async def test_a_revoked_disk_does_not_tell_which_record_an_erased_person_was_in(shop):
    await shop.store(record("ticket", "text", who="ben", revision=1))
    await shop.store(record("ticket", "text", who="ada", revision=2))
    await asyncio.sleep(30)  # until the entry is synced, and so outlasts a power cut
    shop.lose(dead := shop.shards[0].primary)
    need((dead, "revoked") in await shop.outcomes(await shop.erase("ada")), "a revoked node")
    digests = shop.world.digests  # their key is in every node's folder
    tenant = digests.tenant(shop.name)
    pair = digests.of(tenant, "record", "ticket") + digests.of(tenant, "subject", "ada")
    with contextlib.closing(shop.world.machines[dead].databases.open(DATABASE)) as log:
        is_on_disk = pair in log.serialize("main")
    assert not is_on_disk


@known_bug("revoked_disk_pairs_person_and_record")
@simulated()
async def test_no_log_tells_which_record_an_erasure_reached(shop):
    await shop.store(record("ticket", "text", who="ada"), record("other", "text"))
    await shop.snapshot()
    await shop.certificate(await shop.erase("ada"))
    digests = shop.world.digests
    with contextlib.closing(shop.world.machines["n1"].databases.open(DATABASE)) as log:
        is_on_disk = digests.of(digests.tenant(shop.name), "record", "ticket") in log.serialize("main")
    assert not is_on_disk


@known_bug("no_certificate_lists_a_drill")
@simulated(encrypt=False)
async def test_a_certificate_lists_a_drill_that_holds_the_person(shop):
    world, restore = shop.world, restoration.restore
    await shop.store(record("a", "secret", who="ada"), record("b", "text", who="ben"))
    taken = await shop.snapshot()
    usual = await shop.outcomes(await shop.erase("ben"))
    places = {"snapshot_dir": "/drill-snapshots", "bundle_path": "/drill-bundle"}
    world.stores |= {place: SlowStore(place, world.random) for place in places.values()}
    with patch.object(
        restoration, "restore", lambda root, _, __, source, ___: restore(root, [], places, source, "drill")
    ):
        await restoring.run_command(world, world.successor([world.member(101)]), taken)
    outcomes = await shop.outcomes(await shop.erase("ada"))
    need(any(b"secret" in data for data in world.stores["/drill-snapshots"].objects.values()), "her text in the drill")
    assert outcomes - usual
