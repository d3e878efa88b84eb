"""Begins and ends the pass. Every node does so, since each step's command is harmless to repeat."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from efface.base.ages import Age
from efface.base.tasks import attempt, insist, together
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.succession import follow_moves
from efface.bundle.tail import Bundle
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.local_log import DATABASE, LocalLog
from efface.cluster.control.placement import REPLICAS
from efface.cluster.control.upgrade import awaited_keys, exposed_nodes
from efface.erasure.ledger_store import LedgerStore
from efface.upgrade.survey import has_all_rollback_counters, needs_pass, survey

log = logging.getLogger(__name__)

LOOK_S = 0.5
STRAGGLERS_S = 300.0
ROTATION_RETRY_S = 2.0


async def begin(follower: StateFollower, erasures: LedgerStore, open_store: Callable[[str], ObjectStore]) -> None:
    """Returns once the log says what is to be mended. The node must sign no receipt before that."""
    env, state = follower.env, follower.state
    own_log = LocalLog(env.open_database(DATABASE))
    if not state.upgrade.began_at and needs_pass(own_log):
        found = await survey(own_log, state, erasures.complete_through, env.wall_ms(), {})
        if found.unvouched_starts:  # the nodes that have yet to start may clear those
            await attempt(
                follower.changed.until(lambda: has_all_rollback_counters(state), STRAGGLERS_S, "a node is away")
            )
            heard = await insist(partial(_heard_rollback_counters, follower, open_store), LOOK_S)
            found = await survey(own_log, state, erasures.complete_through, env.wall_ms(), heard)
        if not state.upgrade.began_at:
            await insist(partial(follower.propose, found))


async def _heard_rollback_counters(follower: StateFollower, open_store: Callable[[str], ObjectStore]) -> dict[str, int]:
    """The bundle also has those of the nodes that are away, or have left."""
    env, state = follower.env, follower.state
    if not state.bundle.shared or state.upgrade.began_at or state.snapshots.moving:  # a move waits for the pass
        return {}
    bundle, _ = await follow_moves(Bundle.of(env.config, open_store(env.settings.bundle_path)), open_store)
    return (await bundle.require()).rollback_counters


async def finish(follower: StateFollower) -> None:
    await together(_see_to_the_end(follower), _rotate_own_key(follower))


async def _see_to_the_end(follower: StateFollower) -> None:
    env, state, upgrade, age = follower.env, follower.state, follower.state.upgrade, Age()
    if not upgrade.is_running:
        return
    while upgrade.is_running:
        if awaited_keys(state):
            if state.size < REPLICAS or age.seconds(upgrade.began_ms, env.wall_ms()) > env.settings.evict_after_s:
                await attempt(follower.propose(c.AbandonSwappedDisks()))
        elif not upgrade.unlogged_shards and not any(state.tenants[key].handing_over for key in state.spreading):
            await attempt(follower.propose(c.UpgradeEnded()))
        await asyncio.sleep(LOOK_S)
    log.info("the pass over the data of earlier releases has ended")


async def _rotate_own_key(follower: StateFollower) -> None:
    """Also after the pass has ended, if the cluster was too small or too ill for it before."""
    state, me = follower.state, follower.env.node
    node = state.nodes[me]
    while me in exposed_nodes(state) and not (node.is_rotating or node.leaving):
        if state.size >= REPLICAS and not any(state.nodes[name].is_rotating for name in state.members):
            await attempt(follower.propose(c.RotateKey(me, node.incarnation, me)))
        await asyncio.sleep(ROTATION_RETRY_S)
