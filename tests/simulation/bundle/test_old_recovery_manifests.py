"""An old copy of a recovery manifest, or of its count, is put back alone. That is harmless, or it is noticed."""

import asyncio

import pytest

from efface.base.config.settings import ConfigError
from efface.bundle.recovery_records import count_of, manifest_of
from tests.simulation import restoring
from tests.simulation.bundle.test_recovery_records import checkpoint, recovery_segments_of, restored
from tests.simulation.bundle.test_starts_on_backups import is_doubted
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.writes.test_following import deletion


@pytest.mark.parametrize("write", [deletion("a"), record("new", "text")], ids=["deletion", "first subject"])
@simulated()
async def test_a_recovery_manifest_that_is_put_back_alone_does_not_pass_for_the_latest(shop, write):
    await shop.store(record("a", "secret"), record("b", "text"))
    taken, old = await shop.snapshot(), recovery_segments_of(shop)
    await shop.store(write)
    await checkpoint(shop)
    restoring.destroy(shop.world)
    shop.bundle.objects.update(old)
    with pytest.raises(ConfigError, match=f"{manifest_of(0)} is an old copy"):
        await shop.restore(taken)
    shop.world.trusts_backups = True
    await shop.restore(taken)
    await shop.settle()
    assert await is_doubted(shop)


@simulated()
async def test_a_recovery_manifest_that_is_put_back_is_harmless_until_a_checkpoint_has_followed_it(shop):
    await shop.store(record("a", "secret"), record("b", "text"))
    taken, old = await shop.snapshot(), recovery_segments_of(shop)
    await shop.store(deletion("a"))
    restoring.destroy(shop.world)
    shop.bundle.objects.update(old)
    await restored(shop, taken)
    assert not await shop.found("secret")


@simulated(nodes=7)
async def test_a_give_up_says_that_an_old_recovery_manifest_lacks_an_edit(shop):
    async def warns() -> bool:
        return "has lost facts" in str(await shop.once("cluster"))

    await shop.store(record("a", "first"))
    await shop.snapshot()
    await shop.store(record("a", "second"))
    old = recovery_segments_of(shop)
    await shop.store(record("a", "third"))
    await checkpoint(shop)
    for name in shop.shards[0].members:
        shop.lose(name)
    shop.bundle.objects.update(old)
    await shop.give_up_first_shard()
    assert await within(30, warns)


@simulated()
async def test_a_new_primary_saves_again_what_an_old_recovery_manifest_lacks(shop):
    await shop.store(record("a", "secret"), record("b", "text"))
    taken, old = await shop.snapshot(), recovery_segments_of(shop)
    await shop.store(deletion("a"))
    await checkpoint(shop)
    for machine in shop.world.machines.values():
        machine.kill()
    shop.bundle.objects.update(old)
    for machine in shop.world.machines.values():
        machine.start()
    await shop.store(deletion("b"))
    await asyncio.sleep(10)
    await restored(shop, taken)
    assert not await shop.found("secret text")


@pytest.mark.parametrize("writes_on", [False, True])
@simulated()
async def test_an_old_count_is_harmless(shop, writes_on):
    await shop.store(record("a", "secret"), record("b", "text"))
    taken, old = await shop.snapshot(), shop.bundle.objects[count_of(0)]
    await shop.store(deletion("a"))
    await checkpoint(shop)
    shop.bundle.objects[count_of(0)] = old
    if writes_on:
        await shop.store(deletion("b"))
        await checkpoint(shop)
        assert shop.bundle.objects[count_of(0)] != old
    await restored(shop, taken)
    assert not await shop.found("secret")
