"""When another replica takes over from a shard's primary."""

import asyncio

from efface.base.tasks import TaskGroup, attempt, now_s, to_tick_s
from efface.cluster.control.model import Shard
from efface.shard import calls
from efface.shard.replica import Replica
from efface.shard.replication import recruiting
from efface.shard.replication.failure_detector import FRESH_S, FailureDetector
from efface.shard.replication.peer_stream import HEARTBEAT_S, SILENT_S, TICK_S
from efface.shard.replication.steering import Look, heirs, steer

HEIR_DELAY_S = 0.75
SLOW_LOOKS = 2
OVERDUE_S = HEARTBEAT_S + 0.05


class IsFollowed(calls.ToShard[bool]):
    """Asks a primary whether another member still answers it."""


async def stand_by(replica: Replica, failure_detector: FailureDetector) -> None:
    """Until the shard's members change, or the replica closes."""
    async with TaskGroup() as group:
        looking = group.start(_relieve_if_slow(replica)), group.start(_relieve_if_down(replica, failure_detector))
        await _relieve_if_silent(replica)
        for task in looking:
            task.cancel()


async def _relieve_if_down(replica: Replica, failure_detector: FailureDetector) -> None:
    """Only the first heir looks. The others are its witnesses, and take over from a silent primary in any case."""
    shard = replica.shard
    if replica.env.node in heirs(shard)[:1]:
        await asyncio.sleep(OVERDUE_S)
        while True:
            heard, is_overdue = replica.heard, now_s() >= replica.heard_s + OVERDUE_S
            is_down = is_overdue and await failure_detector.is_down(shard.primary, replica.number, shard.writers)
            if is_down and replica.heard == heard:
                await _take_over(replica, shard, is_silent=True)
            await asyncio.sleep(FRESH_S if is_overdue else replica.heard_s + OVERDUE_S - now_s() + 0.001)


async def _relieve_if_slow(replica: Replica) -> None:
    """A primary behind a slow link drops sound members, and can take none on. It is heard all the while, if late.

    So an heir takes over if it can reach a member that is missing, while nobody answers the primary in time.
    """
    env, state, shard, looks = replica.env, replica.state, replica.shard, 0
    while missing := [node for node in shard.wanted if node not in shard.members]:
        await asyncio.sleep(HEIR_DELAY_S)
        reached = await recruiting.probed(replica, list(filter(state.usable, missing)))
        is_stuck = reached and not await _is_followed(replica, SILENT_S / 2)
        if (looks := looks + 1 if is_stuck else 0) >= SLOW_LOOKS and env.node not in env.notices.unfit:
            await _take_over(replica, shard, is_silent=False)


async def _reaches_anybody(replica: Replica) -> bool:
    """Asked only while a member joins. An heir behind a slow link would depose the primary that is replacing it."""
    state, shard = replica.state, replica.shard
    if not shard.joining or await recruiting.probed(replica, list(shard.joining)):
        return True
    others = [node for node in state.nodes if state.usable(node) and node not in (replica.env.node, shard.primary)]
    return bool(await recruiting.probed(replica, others))


async def _is_followed(replica: Replica, timeout_s: float) -> bool | None:
    primary = replica.env.store_of(replica.shard.primary, replica.number)
    return await attempt(replica.env.net.call(primary, IsFollowed(replica.number, replica.state.position), timeout_s))


async def _take_over(replica: Replica, shard: Shard, is_silent: bool) -> None:
    me, silent = replica.env.node, [shard.primary] * is_silent
    claim = steer(replica.number, shard, me, replica.state.min_disks, Look(silent, slow=replica.env.notices.slow))
    replica.env.metrics["efface_failovers_total"] += 1
    await attempt(replica.follower.propose(*filter(None, [claim])))


async def _relieve_if_silent(replica: Replica) -> None:
    """Or if it is unfit or slow. Ticks are counted, so that our own pause does not blame it.

    An heir that hears nothing may itself be the one that cannot be dialled. So it first asks the primary, and leaves
    one that others follow the time to drop it.
    """
    shard = replica.shard
    heard, silent_s, unfit_s = replica.heard, 0.0, 0.0
    followed: asyncio.Future[bool | None] | None = None
    while True:
        await replica.changed.wait(to_tick_s(TICK_S))
        if not replica.open or replica.shard is not shard:
            return
        delay_s = HEIR_DELAY_S * heirs(shard, replica.env.notices.slow).index(replica.env.node)
        heard, silent_s = replica.heard, (silent_s + TICK_S if replica.heard == heard else 0.0)
        unfit_s = unfit_s + TICK_S if _should_relieve(replica) else 0.0
        if not silent_s:
            followed = None
        elif followed is None and silent_s >= SILENT_S * 3 / 4:
            followed = asyncio.ensure_future(_is_followed(replica, SILENT_S))
        is_followed = bool(followed and followed.done() and followed.result())
        is_silent = silent_s >= delay_s + SILENT_S * (2 if is_followed else 1)
        if (is_silent and await _reaches_anybody(replica)) or unfit_s > delay_s:
            await _take_over(replica, shard, is_silent)


def _should_relieve(replica: Replica) -> bool:
    """A primary that half works is still better than replicas that could not take a write without it."""
    unfit, shard = (*replica.env.notices.unfit, *replica.env.notices.slow), replica.shard
    if shard.primary not in unfit or replica.env.node in unfit:
        return False
    return sum(node not in unfit for node in shard.trusted) >= 2
