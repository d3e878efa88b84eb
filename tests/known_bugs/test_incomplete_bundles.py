"""A restore takes a bundle that lacks something acknowledged, or two clusters own one bundle."""

import asyncio
import contextlib
import json
from unittest.mock import AsyncMock

import pytest
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from efface.api import schemas as s
from efface.base.config import layout
from efface.base.config.settings import ConfigError
from efface.base.tasks import attempt
from efface.bundle import succession
from efface.bundle.tail import TAIL
from efface.cluster.control import commands as c
from efface.snapshots import liveness, restore
from tests.known_bugs.live import efface, own_cluster, ticket
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import SlowLog, reach, simulated
from tests.simulation.archive_faults import move, unmounted
from tests.simulation.plain import record
from tests.snapshots.test_restore import restored
from tests.upgrade import sample


@known_bug("move_forgets_erasures")
@simulated()
async def test_a_cluster_that_is_lost_during_a_move_of_its_bundle_keeps_every_erasure(shop):
    world, old, blocked = shop.world, shop.bundle.place, []

    async def keep_erasing():
        for number in range(200):
            if await attempt(shop.try_to_erase(f"of r{number}")):
                blocked.append(f"r{number}")
            await asyncio.sleep(0.1)

    await shop.store(*(record(f"r{n}", "canary") for n in range(200)))
    taken = await shop.snapshot()
    world.stores["/second"] = new = SlowLog("/second", world.random)
    erasing = world.spawn(keep_erasing())
    await shop.ask("move_snapshots", s.Places(bundle_path=new.place))
    await reach("the log to be copied", lambda: TAIL in new.objects, 0.001)
    erasing.cancel()
    shop.configure(bundle_path=new.place)
    if not await shop.try_to_restore(taken):
        shop.configure(bundle_path=old)
        await shop.restore(taken)
    await shop.settle()
    assert not set(await shop.found("canary")) & set(blocked)


@known_bug("abandoned_bundle_restores")
@simulated()
async def test_an_abandoned_bundle_brings_back_nobody_who_was_erased_since(shop):
    await shop.store(record("a", "text"), record("l", "canary", who="lin"))
    taken = await shop.snapshot()
    await asyncio.sleep(5)
    with unmounted(shop.world, shop.bundle.place):
        need(await move(shop.world, snapshots=False, abandon=True), "a move")
        await shop.certificate(await shop.erase("lin"))
        await asyncio.sleep(6)
    assert not await shop.try_to_restore(taken) or not await shop.text("l")


@known_bug("two_restores_both_own_bundle")
@simulated()
async def test_a_restore_that_is_overtaken_does_not_share_the_bundle(shop):
    claim, rivals = succession.claim, []

    async def claim_and_be_overtaken(*arguments, **options):
        own = await claim(*arguments, **options)
        rivals.append(await claim(*arguments, **options))
        return own

    await shop.store(record("a", "text"))
    taken = await shop.snapshot()
    succession.claim = claim_and_be_overtaken
    if await shop.try_to_restore(taken):
        assert shop.world.etcd.state.bundle.generation != rivals[0].generation


@known_bug("restore_forgets_tokens")
@simulated()
async def test_a_restore_keeps_the_tokens_and_settings_that_were_acknowledged(shop):
    await shop.store(record("a", "text"))
    taken = await shop.snapshot()
    issued = {(await shop.ask("create_token", s.NewToken("erase"))).id for _ in range(5)}
    await shop.ask("put_settings", {"snapshot_keep": 30})
    await shop.restore(taken)
    lost = issued - {token.id for token in (await shop.ask("list_tokens")).tokens}
    assert (lost, (await shop.ask("get_settings"))["snapshot_keep"]) == (set(), 30)


def places(folder):
    return "--snapshots", folder / "snapshots", "--bundle", folder / "recovery/bundle", "--key", folder / "recovery.key"


@known_bug("restore_breaks_cluster_pub", strict=False)
def test_a_restored_cluster_pub_verifies_certificates_from_before_a_change_of_keys(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, client):
        client.put_records("shop", [ticket("a", "ann"), ticket("b", "bob")])
        [erasure] = client.erase("shop", "ann").wait(60)
        (certificate := tmp_path / "certificate.json").write_text(json.dumps(client.certificate(erasure.id)))
        need(efface(nodes, "cluster", "rotate-keys", nodes.folder).exit_code == 0, "new keys")
        client.create_snapshot()
        nodes.stop()
        with restored(tmp_path / "new", *places(nodes.folder)) as new:
            verified = efface(new, "verify", certificate, "--key", new.folder / "cluster.pub")
    assert verified.exit_code == 0, verified.output


@pytest.fixture
def earlier_release(tmp_path):
    """The places of a cluster whose bundle has no tail yet, and holds the log in its head."""
    sample.unpack("e2178d0", tmp_path)
    key = load_pem_private_key((tmp_path / "recovery.key").read_bytes(), None)
    return restore.Source(str(tmp_path / "snapshots"), str(tmp_path / "recovery/bundle"), key)


@known_bug("upgrade_hides_old_log")
async def test_a_half_copied_tail_does_not_hide_the_log_of_an_earlier_release(earlier_release):
    before = (await restore.survey(earlier_release)).remains
    entries = [raw async for page in before.pages() for raw in page]

    async def all_but_the_last_erasure():
        yield entries[: max(at for at, raw in enumerate(entries) if c.Erase in map(type, c.decode(raw).commands))]

    await succession.begin(before.log, all_but_the_last_erasure())  # as the first step of the upgrade's copy leaves it
    assert (await restore.survey(earlier_release)).remains.state.position == len(entries)


@known_bug("takeover_of_old_release")
async def test_a_living_cluster_of_an_earlier_release_is_not_taken_over(earlier_release, tmp_path, monkeypatch):
    """That release reads no tail, so a claim does not shut it out."""
    monkeypatch.setattr(liveness, "_answers", AsyncMock(return_value=True))
    monkeypatch.setattr(succession, "WATCH_S", 0.5)
    monkeypatch.setattr(succession, "LOOK_LASTS_S", 0.5)
    with contextlib.suppress(ConfigError):
        await restore.restore(tmp_path / "new", ["127.0.0.1:7700"], {}, earlier_release, "take over")
    assert not (tmp_path / "new" / layout.CLIENT_FILE).exists()
