"""A snapshot of a release that logged no subjects is restored with those that its records gained later.

Its data folders cannot be given them, so they are refused.
"""

import asyncio
import contextlib
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.cluster.control import commands as c
from efface.cluster.control.log import Log
from efface.shard.writes import subjects
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated

NAMES = [f"r{number}" for number in range(8)]


@contextlib.contextmanager
def earlier_release():
    def in_first_format(*arguments):
        return c.encode(replace(c.decode(next_entry(*arguments)), format=1))

    next_entry = Log.next_entry
    with patch.object(Log, "next_entry", in_first_format), patch.object(subjects, "in_commands", lambda _: ()):
        yield


async def gain_after_a_snapshot(shop):
    with earlier_release():
        await shop.ask("put_tenant", s.TenantSettings(1))
        await shop.store(record("other", "text", who="bob"), *(record(name, "secret", who="bob") for name in NAMES))
        earlier = await shop.snapshot()
        await shop.store(*(replace(record(name, "secret"), subjects=["bob", "lin"]) for name in NAMES))
    return earlier


@pytest.mark.parametrize("case", ["plain", "spread", "erased before the loss", "restored twice"])
@simulated(shards=2, encrypt=False)
async def test_an_erasure_reaches_a_record_that_gained_the_person_before_the_upgrade(shop, case):
    earlier = await gain_after_a_snapshot(shop)
    if case == "spread":
        await shop.spread(2)
    later = await shop.snapshot()
    if case == "erased before the loss":
        await shop.erase("lin")
    await shop.restore(earlier)
    await reach("the restored cluster", lambda: shop.has_text("other", "text"))
    if case == "restored twice":
        await shop.settle()
        await shop.ask("delete_snapshot", id=later)
        await asyncio.sleep(5)
        await shop.restore(earlier)
    assert await shop.found("secret") == ([] if case == "erased before the loss" else NAMES)
    assert ("snapshots", "verified") in await shop.outcomes(await shop.erase("lin"))
    assert not await shop.found("secret") and not shop.archive.holds("secret")
    assert await shop.has_text("other", "text")


@simulated()
async def test_a_copy_that_lacks_the_later_snapshots_is_refused(shop):
    earlier = await gain_after_a_snapshot(shop)
    copy = dict(shop.archive.objects)
    await shop.snapshot()
    shop.archive.objects = copy
    assert not await shop.try_to_restore(earlier)


@simulated()
async def test_folders_that_were_backed_up_for_the_upgrade_are_restored(shop):
    await gain_after_a_snapshot(shop)
    backup = Backup(shop.world)
    await shop.certificate(await shop.erase("lin"))
    await restore_folders(shop, backup)
    assert await shop.found("secret text") == ["other"]
