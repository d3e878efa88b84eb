"""Acts an earlier release, by giving the entries of this one an earlier format and leaving out what it did not log."""

import contextlib
from collections.abc import Callable
from typing import Any
from unittest.mock import AsyncMock, Mock, patch

from msgspec.structs import replace

from efface.cluster.control import commands as c
from efface.cluster.control import model
from efface.cluster.control.log import Log
from efface.shard.jobs import refresh
from efface.shard.recovery.saving import Saving
from efface.shard.spread import linking
from efface.upgrade import passes
from tests.simulation.scripted import Tenant, reach, simulated

_LEFT_OUT = {1: (c.LogSubjects, c.LogReached), 2: (), 3: ()}
_FLAGS = {1: ("stray_key", "unvouched", "trusted"), 2: ("trusted",), 3: ()}
_acting = contextlib.ExitStack()

# Decorates a test in which the bundle knows nothing of the writes that a loss takes, as under an earlier release.
without_recovery_records = patch.multiple(
    Saving, admit=AsyncMock(), note=Mock(), prepare=Mock(), make_durable=AsyncMock()
)


def _only_on_the_first_shard(tenant: model.Tenant, shard: int, _: bytes) -> bool:
    return shard == tenant.shards[0]


def entries_of(format: int) -> contextlib.AbstractContextManager[object]:
    """Meanwhile the log gets its entries as the release with this format wrote them."""
    next_entry = Log.next_entry

    def as_then(command: c.Command) -> c.Command:
        return replace(command, **dict.fromkeys(_FLAGS[format], False)) if isinstance(command, c.Restarted) else command

    def earlier_entry(*arguments: Any) -> bytes:
        entry = c.decode(next_entry(*arguments))
        commands = [as_then(one) for one in entry.commands if not isinstance(one, _LEFT_OUT[format])]
        return c.encode(replace(entry, format=format, commands=commands))

    return patch.object(Log, "next_entry", earlier_entry)


def _cited_only_on_the_first_shard(tenant: model.Tenant, records: list[bytes]) -> dict[int, list[bytes]]:
    return {tenant.shards[0]: records} if records else {}


def founded_by(format: int, **shape: Any) -> Callable[[Callable[..., Any]], Callable[..., None]]:
    """As `simulated`. The release with this format of the log runs until the script calls `upgrade`."""

    def make_test(script: Callable[..., Any]) -> Callable[..., None]:
        run = simulated(**shape)(script)

        def test(**parameters: Any) -> None:
            with _acting:
                _acting.enter_context(entries_of(format))
                _acting.enter_context(patch.object(passes, "begin", AsyncMock()))
                _acting.enter_context(patch.object(model.Tenant, "keeps_remote_record", _only_on_the_first_shard))
                _acting.enter_context(patch.object(linking, "_tell_former_owners", AsyncMock()))
                _acting.enter_context(patch.object(refresh, "citers", _cited_only_on_the_first_shard))
                _acting.enter_context(without_recovery_records)
                run(**parameters)

        test.__signature__ = run.__signature__
        return test

    return make_test


def start_this_release(shop: Tenant) -> None:
    running = [machine for machine in shop.world.machines.values() if machine.running]
    for machine in running:
        machine.kill()
    _acting.close()
    for machine in running:
        machine.start()


async def upgrade(shop: Tenant) -> None:
    """The operator does nothing but start the nodes."""
    start_this_release(shop)
    await reach("the pass to end", lambda: shop.world.etcd.state.upgrade.ended_at)
