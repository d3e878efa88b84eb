"""A certificate, or its check, says more than is true."""

import asyncio
import contextlib

from efface.cluster.control.local_log import DATABASE
from tests.known_bugs.marks import known_bug
from tests.set_up import need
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
