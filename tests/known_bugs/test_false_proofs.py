"""A certificate, or its check, says more than is true."""

import asyncio
import contextlib
import errno
from unittest.mock import patch

import msgspec
import pytest

from efface.cli.verify import _summary
from efface.cluster.control.local_log import DATABASE
from efface.proof import report
from efface.proof.documents import Certificate
from efface.snapshots.restore import restoration
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.archive import SlowStore
from tests.simulation.plain import record
from tests.simulation.sabotage import sabotage
from tests.simulation.scripted import simulated
from tests.simulation.storage import Drive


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


@known_bug("removed_node_keeps_key")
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


@known_bug("erased_text_stays_in_old_blocks")
@simulated(nodes=1, encrypt=False)
async def test_a_failed_append_leaves_no_erased_text_in_the_blocks_that_it_frees(shop):
    write, truncate, freed, failed = Drive.write, Drive.truncate, [], []

    def write_and_fail(disk, path, at, data):
        write(disk, path, at, data)
        if b"secret" in bytes(data):
            failed.append(path)
            raise OSError(errno.ENOSPC, "No space left on device")

    def note_and_truncate(disk, path, length):
        freed.append(disk.read_file(path)[length:])
        truncate(disk, path, length)

    await shop.store(record("b", "text"))
    sabotage(Drive, "truncate", note_and_truncate, "n1")
    mend = sabotage(Drive, "write", write_and_fail, "n1")
    await shop.is_stored(record("a", "secret", who="ada"))
    need(failed, "an append to fail")
    mend()
    await shop.certificate(await shop.erase("ada"))
    assert not any(b"secret" in blocks for blocks in freed)
