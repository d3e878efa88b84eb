"""A proof names what it leaves open."""

from unittest.mock import AsyncMock, patch

import msgspec
import pytest

from efface.base.config.settings import ConfigError
from efface.bundle.stores.objects import ArchiveError
from efface.cli.verify import _summary
from efface.proof import report
from efface.proof.documents import Certificate
from efface.snapshots.restore import restoration
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.archive import SlowStore
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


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


async def drill(shop, taken):
    world, restore = shop.world, restoration.restore
    places = {"snapshot_dir": "/drill-snapshots", "bundle_path": "/drill-bundle"}
    world.stores |= {place: SlowStore(place, world.random) for place in places.values()}
    with patch.object(
        restoration, "restore", lambda root, _, __, source, ___: restore(root, [], places, source, "drill")
    ):
        await restoring.run_command(world, world.successor([world.member(101)]), taken)


async def lists_a_drill(shop, person):
    return any(each["kind"] == "drill" for each in (await shop.certificate(await shop.erase(person)))["custodians"])


@simulated(encrypt=False)
async def test_a_certificate_lists_a_drill_that_holds_the_person(shop):
    await shop.store(record("a", "secret", who="ada"), record("b", "text", who="ben"))
    taken = await shop.snapshot()
    usual = await shop.outcomes(await shop.erase("ben"))
    await drill(shop, taken)
    outcomes = await shop.outcomes(erasure := await shop.erase("ada"))
    need(shop.world.stores["/drill-snapshots"].holds("secret"), "her text in the drill")
    assert [outcome for _, outcome in outcomes - usual] == ["abandoned"]
    proof = await shop.certificate(erasure)
    for said in report.render(proof), " ".join(_summary(msgspec.convert(proof, Certificate))):
        assert "may still hold the data" in said


@simulated()
async def test_a_drill_is_listed_until_the_operator_says_that_it_is_destroyed(shop):
    await shop.store(record("a", "text"))
    await drill(shop, taken := await shop.snapshot())
    await reach("an idle cluster to see the note", lambda: shop.world.etcd.state.snapshots.drills)
    [note] = await shop.bundle.names("drills")
    del shop.bundle.objects[note]
    assert await lists_a_drill(shop, "lin")
    await shop.restore(taken)
    await shop.settle()
    assert await lists_a_drill(shop, "ada")
    shop.bundle.objects |= {note: b"", f"{note}.destroyed": b""}
    assert not await lists_a_drill(shop, "ben")


@simulated()
async def test_a_drill_that_can_leave_no_note_copies_nothing(shop):
    await shop.store(record("a", "text"))
    taken = await shop.snapshot()
    restoring.destroy(shop.world)
    shop.bundle.swap = AsyncMock(side_effect=ArchiveError("Read-only file system"))
    with pytest.raises(ConfigError, match="must leave a note in the bundle"):
        await drill(shop, taken)
    assert not shop.world.stores["/drill-snapshots"].objects
