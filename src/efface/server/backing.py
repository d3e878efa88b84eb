"""Ends the guards that no held record backs (shard/writes/backing.py).

    a deferral puts its targets' guards in doubt -> every primary is asked -> the verdict is logged

The log ends a guard only if the doubt is older than the question, and no write has renewed the guard since.
"""

from efface.base.errors import Unavailable
from efface.base.tasks import attempt_all_for_client, paced
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.shard.routing import across_moves, ask_primary
from efface.shard.writes.backing import Backing, FindBacked, Guard

GUARDS_A_STEP = 1024


async def ask_primaries(follower: StateFollower, key: bytes, guards: list[Guard]) -> tuple[set[Guard], set[Guard]]:
    """Those that a shard backs, and those that surely none does. A shard that is silent may back any."""
    known = follower.state.tenants[key]

    async def ask() -> list[Backing | None]:
        shards = () if known.gone else known.shards
        return await attempt_all_for_client(ask_primary(follower, n, FindBacked, key, guards) for n in shards)

    try:
        answers = [each or Backing(set(), set(guards)) for each in await across_moves(follower, known, ask)]
    except Unavailable:
        return set(), set()
    backed = set[Guard]().union(*(each.backed for each in answers))
    return backed, set(guards).difference(backed, *(each.unsure for each in answers))


async def judge_guards(follower: StateFollower, key: bytes, guards: list[Guard]) -> bool:
    """Returns whether any had no backing. One that was not in doubt, or has been renewed, is in doubt afterwards."""
    is_any_unbacked = False
    async for some in paced(guards, GUARDS_A_STEP):
        seen = follower.state.position
        backed, unbacked = await ask_primaries(follower, key, some)
        if backed or unbacked:
            await follower.propose(c.JudgeGuards(key, seen, sorted(backed), sorted(unbacked)))
        is_any_unbacked |= bool(unbacked)
    return is_any_unbacked
