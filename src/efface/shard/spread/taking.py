"""A shard's primary takes records that another shard has numbered. Each keeps its version, and is numbered anew."""

import asyncio
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Head, Item, Kind
from efface.engine.catalog import FORGOTTEN_KEY, SUMMARISED
from efface.engine.slice import steps
from efface.shard import calls
from efface.shard.jobs.watermarks import raise_watermark
from efface.shard.replication.primary import Primary
from efface.shard.spread.stubs import anonymised
from efface.shard.writes.pending import require_finished


class TakeMoved(calls.ToPrimary[None]):
    """For a shard that was given up: records that were still on another shard when its snapshot was taken."""

    given_up_at: int
    items: list[Item]


class TakeStrays(calls.ToPrimary[None]):
    """Records that another shard has on folders which were trusted at this position."""

    trusted_at: int
    items: list[Item]


def are_summarised(items: Sequence[Item], watermark: int) -> list[bool]:
    """Whether the nightly job has taken each, on the shard that numbered them."""
    return [not watermark < item.head.number < SUMMARISED for item in items]


async def take_records(primary: Primary, call: calls.TakeRecords) -> None:
    """Room is asked for before the range is frozen. Afterwards it may use the reserve, since its writers wait."""
    await primary.writable()
    tenant = primary.state.tenants[call.tenant]
    if not primary.has_room_to_spare and (tenant.move is None or primary.is_full):
        raise Unavailable(f"shard {call.shard} has no room for more records")
    if call.forgotten:  # or an id of the range that is used again could get a version that it has had
        raise_watermark(primary, primary.slice(call.tenant), FORGOTTEN_KEY, call.forgotten)
        await primary.committed()
    await _take(primary, call, lambda: tenant.move == call.move and not tenant.has_flipped)


async def take_moved(primary: Primary, call: TakeMoved) -> None:
    def is_wanted() -> bool:
        reload = primary.state.snapshots.reloads.get(call.shard)
        return reload is not None and reload.position == call.given_up_at

    await primary.writable(reloading=True)
    await _take(primary, call, is_wanted)


async def take_strays(primary: Primary, call: TakeStrays) -> None:
    """Those that it lacks, or has in an older version, as from a snapshot. What has died here stays dead."""

    def is_lacking(head: Head) -> bool:
        if (known := slice_.catalog.heads.get(head.key)) and known.kind is Kind.RECORD:
            return known.version < head.version and not slice_.is_erased(known)
        return True

    await primary.writable()
    state, slice_ = primary.state, primary.slice(call.tenant)
    tenant = state.tenants[call.tenant]
    lacking = [item for item in call.items if is_lacking(item.head)]
    if lacking and not primary.has_room_to_spare:
        raise Unavailable(f"shard {call.shard} has no room for more records")
    call = replace(call, items=lacking)
    await _take(primary, call, lambda: bool(tenant.handing_over) and state.losses.trusted_at == call.trusted_at)


async def _take(
    primary: Primary, call: calls.TakeRecords | TakeMoved | TakeStrays, is_wanted: Callable[[], bool]
) -> None:
    # After a loss no watermark is believed, and the nightly job asks about each record.
    flags = [False] * len(call.items)
    if isinstance(call, calls.TakeRecords) and not primary.state.losses.latest_at:
        flags = call.summarised
    for step in steps(call.items) if call.items else ():  # none, to ask for room
        if not is_wanted():
            raise Unavailable("these records are no longer being copied")
        slice_ = primary.slice(call.tenant)
        fresh, repeated = [], []
        seqno, numbers = (
            primary.last_seqno(slice_),
            [primary.last_number(slice_), slice_.catalog.last_summarised(primary.term)],
        )
        for item, summarised in zip(call.items[step], flags[step], strict=True):
            known = slice_.catalog.heads.get(item.head.key)
            if known and known.kind is Kind.RECORD and known.version >= item.head.version:
                repeated.append(known.key)
            else:
                seqno += 1
                numbers[summarised] += 1
                fresh.append(Item(replace(item.head, seqno=seqno, number=numbers[summarised]), item.body))
        if isinstance(call, calls.TakeRecords):  # a shard that is reloaded has yet to count and to sign
            fresh = anonymised(slice_, fresh)
        primary.put(slice_, fresh, slice_.copies(repeated))
        await asyncio.sleep(0)
    if call.items:
        await require_finished(primary, call.tenant, (item.head.key for item in call.items))
    await primary.committed()
    if call.items and not isinstance(call, TakeMoved):
        await primary.recovery_records.save_write_backups()
