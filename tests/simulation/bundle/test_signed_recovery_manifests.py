"""A node's folder opens the manifests, and yet what it seals passes for no primary's. Those of 0.3.0 count once."""

import asyncio
from unittest.mock import patch

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import astuple, replace

from efface.base.config.settings import ConfigError
from efface.bundle import backups, write_backups
from efface.bundle.recovery_records import (
    Did,
    RecoveryManifest,
    RecoveryRecord,
    count_of,
    items_key,
    manifest_of,
    recovery_segment_of,
    seal_manifest,
)
from efface.bundle.sealing import new_key, seal
from efface.bundle.tail import Bundle
from efface.cluster.control.bundle import ANY_KEY, BundleState
from efface.shard.recovery.manifest_writer import ManifestWriter
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.archive import items_in_write_backups
from tests.simulation.bundle.test_bundle import restart_all
from tests.simulation.bundle.test_recovery_records import (
    checkpoint,
    fill_a_recovery_segment,
    manifests_of,
    recovery_records_of,
    restored,
)
from tests.simulation.bundle.test_starts_on_backups import put_back, stop_all
from tests.simulation.bundling import Backup, running_on
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.writes.test_following import deletion

FIELDS_OF_0_3_0 = 12
HOW = ["unsigned", "under another key", "with the primary's public key"]


def seal_recovery_segment(key: bytes, recovery_records: dict[bytes, list[RecoveryRecord]]) -> bytes:
    """As 0.3.0 did."""
    return seal(key, "facts", recovery_records) * 2


def manifest_in(shop) -> RecoveryManifest:
    return dict(manifests_of(shop))[0]


def put_manifest(shop, manifest: RecoveryManifest, how: str) -> None:
    bundle, key = Bundle.of(shop.world.config, shop.bundle), Ed25519PrivateKey.from_private_bytes(new_key())
    if how == "under another key":
        manifest = replace(manifest, signer=key.public_key().public_bytes_raw())
    unsigned = bytes(16) + bundle.seal(manifest_of(0), astuple(manifest)[: FIELDS_OF_0_3_0 if how == "0.3.0" else None])
    is_signed = how not in ("unsigned", "0.3.0")
    shop.bundle.objects[manifest_of(0)] = seal_manifest(bundle, 0, manifest, (0, 0), key) if is_signed else unsigned


def a_deletion_of_each(shop) -> dict[bytes, list[RecoveryRecord]]:
    deletions = [
        RecoveryRecord(recovery_record.key, Did.DELETE, 1 << 46, recovery_record.subjects, (0, -1, -1, 0, 0))
        for recovery_record in recovery_records_of(shop)
    ]
    return {shop.world.digests.tenant(shop.name): need(deletions, "a fact")}


def lose_the_shard(shop) -> None:
    for name in shop.shards[0].members:
        shop.lose(name)


async def give_up_warns(shop, warning: str) -> bool:
    async def warns() -> bool:
        return warning in str(await shop.once("cluster"))

    await shop.give_up_first_shard()
    return await within(30, warns)


@pytest.mark.parametrize("how", HOW)
@simulated(nodes=7)
async def test_a_give_up_believes_no_recovery_manifest_that_its_primary_has_not_signed(shop, how):
    await shop.store(record("a", "text"))
    recent = a_deletion_of_each(shop)
    await shop.snapshot()
    lose_the_shard(shop)
    put_manifest(shop, replace(manifest_in(shop), recent=recent), how)
    has_warned = await give_up_warns(shop, "has lost facts")
    assert await within(60, lambda: shop.has_text("a", "text")) and has_warned


@pytest.mark.parametrize("how", HOW)
@simulated()
async def test_a_new_primary_signs_nothing_that_its_predecessor_has_not(shop, how):
    await shop.store(record("a", "text"))
    recent, taken = a_deletion_of_each(shop), await shop.snapshot()
    (machine := shop.world.machines[shop.shards[0].primary]).kill()
    put_manifest(shop, replace(manifest_in(shop), recent=recent), how)
    machine.start()
    await shop.store(record("b", "text"))
    await asyncio.sleep(10)
    await restored(shop, taken)
    assert await shop.text("a") == "text"


@simulated(nodes=7)
async def test_a_give_up_believes_no_recovery_segment_that_is_sealed_anew(shop):
    await shop.store(record("a", "text"))
    recovery_records = a_deletion_of_each(shop)
    await shop.snapshot()
    await fill_a_recovery_segment(shop)
    lose_the_shard(shop)
    for key in manifest_in(shop).recovery_segments:
        shop.bundle.objects[recovery_segment_of(0, key)] = seal_recovery_segment(key, recovery_records)
    has_warned = await give_up_warns(shop, "has lost facts")
    assert await within(60, lambda: shop.has_text("a", "text")) and has_warned


@simulated(nodes=7)
async def test_a_give_up_believes_no_write_backup_that_is_sealed_anew(shop):
    await shop.store(record("a", "first"))
    await shop.snapshot()
    await shop.store(record("a", "second"))
    await checkpoint(shop)
    lose_the_shard(shop)
    item = max(items_in_write_backups(shop.world, shop.bundle), key=lambda each: each.head.seqno)
    false = replace(item, body=replace(item.body, chunks=[replace(item.body.chunks[0], text="false")]))
    public, items = shop.world.etcd.state.snapshots.write_backup_key, {shop.world.digests.tenant(shop.name): [false]}
    for key in manifest_in(shop).write_backups:
        shop.bundle.objects[recovery_segment_of(0, items_key(key))] = write_backups.seal_items(key, public, items)
    has_warned = await give_up_warns(shop, "has lost copies of writes")
    assert await within(60, lambda: shop.has_text("a", "first")) and has_warned


@simulated()
async def test_the_log_keeps_no_more_than_two_keys_of_a_shard(shop):
    for number in range(4):
        await shop.store(record(f"r{number}", "text"))
        await shop.fail_over(0)
    await shop.store(record("last", "text"))
    assert await within(5, lambda: len(shop.world.etcd.state.bundle.signers[0]) <= 2)


async def write_as_0_3_0(shop) -> str:
    """Leaves a deletion in a recovery segment, and the nodes stopped. Returns a snapshot from before it."""
    await shop.store(record("a", "secret"), record("b", "text"))
    taken = await shop.snapshot()
    await shop.store(deletion("a"))
    await fill_a_recovery_segment(shop)
    await checkpoint(shop)
    for machine in shop.world.machines.values():
        machine.kill()
    need(not shop.world.etcd.state.bundle.signers, "a log with no key")
    put_manifest(shop, manifest_in(shop), "0.3.0")
    del shop.bundle.objects[count_of(0)]
    patch.stopall()
    return taken


def as_0_3_0(script):
    """The cluster logs no key, and believes any, until the script has stopped it."""

    def test():
        patch.object(ManifestWriter, "_lacks_key", False).start()
        patch.object(BundleState, "signers_of", lambda *_: [ANY_KEY]).start()
        try:
            simulated()(script)()
        finally:
            patch.stopall()

    return test


@as_0_3_0
async def test_a_restore_reads_a_recovery_manifest_of_0_3_0(shop):
    taken = await write_as_0_3_0(shop)
    await restored(shop, taken)
    assert not await shop.found("secret")


@as_0_3_0
async def test_an_upgrade_keeps_the_recovery_records_of_0_3_0_and_then_believes_nothing_unsigned(shop):
    await write_as_0_3_0(shop)
    old = manifest_in(shop)
    for machine in shop.world.machines.values():
        machine.start()
    assert await within(30, lambda: manifest_in(shop).hashes.keys() >= old.keys), "the sheets get their hashes"
    assert manifest_in(shop).recovery_segments.keys() >= old.recovery_segments.keys() and not manifest_in(shop).has_gap
    assert shop.world.etcd.state.bundle.signers[0] == [manifest_in(shop).signer]


@simulated()
async def test_a_restore_needs_the_operators_word_for_a_recovery_segment_that_is_sealed_anew(shop):
    await shop.store(record("a", "secret"))
    taken = await shop.snapshot()
    await shop.store(deletion("a"))
    await fill_a_recovery_segment(shop)
    restoring.destroy(shop.world)
    for key in manifest_in(shop).recovery_segments:
        shop.bundle.objects[recovery_segment_of(0, key)] = seal_recovery_segment(key, {})
    with pytest.raises(ConfigError, match="has lost facts"):
        await shop.restore(taken)


@pytest.mark.parametrize("fails_over", [False, True])
@simulated()
async def test_old_folders_serve_no_record_whose_deletion_a_later_primary_has_signed(shop, fails_over):
    await shop.store(record("a", "secret"))
    await asyncio.sleep(20)
    backup = Backup(shop.world)
    if fails_over:
        await shop.fail_over(0)
    await shop.store(deletion("a"))
    with running_on(shop.world, backup):
        assert not await within(40, lambda: shop.once("get_record", id="a"))
        assert any(recovery_record.did is Did.DELETE for recovery_record in recovery_records_of(shop))


@simulated(nodes=7)
async def test_a_give_up_lacks_nothing_after_a_bundle_is_put_back_whose_recovery_manifest_is_under_a_dropped_key(shop):
    await shop.store(record("a", "secret"), record("b", "first"))
    await shop.snapshot()
    objects, signer = dict(shop.bundle.objects), manifest_in(shop).signer
    await shop.store(deletion("a"))
    for text in "second", "third":
        await shop.fail_over(0)
        await shop.store(record("b", text))
    await reach("a key that the log has dropped", lambda: signer not in shop.world.etcd.state.bundle.signers[0])
    await shop.settle()
    stop_all(shop)
    put_back(shop.bundle, objects)
    need(await backups.trust(Bundle.of(shop.world.config, shop.bundle)), "a copy")
    await restart_all(shop.clients)
    await shop.store(record("c", "text"))
    await asyncio.sleep(30)
    lose_the_shard(shop)
    await shop.give_up_first_shard()
    assert await within(60, lambda: shop.has_text("b", "third"))
    assert not await shop.found("secret")
