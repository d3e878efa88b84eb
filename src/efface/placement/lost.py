"""Brings a lost shard back if its writes are all on nodes that are up, or in a snapshot and the recovery bundle.

Any other is given up only when an operator asks.
"""

import logging
from collections.abc import Collection

from efface.api import schemas as s
from efface.api.limits import PROBE_TENANT
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.notices import Knock
from efface.base.tasks import attempt, attempt_all, every, now_s, together
from efface.cluster.control import commands as c
from efface.cluster.control import write_backups
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.holders import Doubt
from efface.cluster.control.merge_partial import have_all_writes
from efface.cluster.control.placement import REPLICAS, Pool
from efface.cluster.control.reloads import best_snapshot, is_lost, whole_number
from efface.cluster.keys.vault import Vault
from efface.cluster.recording.write_witness import recall
from efface.erasure.ledger import Ledger
from efface.gate.witness import Announcer
from efface.placement import plan
from efface.placement.balance import node_loads
from efface.placement.health import Health
from efface.proof.documents import rfc3339
from efface.shard.calls import Probe
from efface.shard.recovery import completeness
from efface.shard.replication.recruiting import RESTART_S

log = logging.getLogger(__name__)

LOOK_S = 1.0
PROBE_S = 2.0
TENANTS_NAMED = 100  # in a refusal
# Nodes that start together may be that far apart, and a merge of partial replicas copies the whole shard.
MERGE_PARTIAL_AFTER_S = 10.0
LEAST_LOST_S = MERGE_PARTIAL_AFTER_S + 2 * LOOK_S  # before a lossless give-up, which costs more
FIND_GAP_S = 900.0


class GiveUpShard(Call[s.GivenUp]):
    own_node_only = True

    position: int
    shard: int
    by: str
    request: str


class LostShards:
    def __init__(self, follower: StateFollower, health: Health, ledger: Ledger, vault: Vault) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._health, self._ledger, self._vault = health, ledger, vault
        self._announcer = Announcer(self._env, self._state)
        self._lost_s: dict[int, float] = {}  # by shard, in this process's own looks
        self._gaps: dict[int, tuple[str, float]] = {}  # by shard: what is missing, and when to look again
        self._env.net.handle(GiveUpShard, self._give_up)

    async def run(self) -> None:
        await together(every(LOOK_S, self._look), every(LOOK_S, self._give_up_the_long_lost))

    def has(self, number: int) -> bool:
        return self._health.in_touch and is_lost(self._state, number, self._down())

    def gauges(self) -> dict[str, float]:
        return {"efface_shards_lost": sum(map(self.has, range(len(self._state.shards))))}

    def _down(self) -> set[str]:
        """A sick node is up, and its disk with it."""
        return {name for name in self._health.away_s if not self._health.is_sick(name)}

    async def _look(self) -> None:
        state, health = self._state, self._health
        self._lost_s = {n: self._lost_s.get(n, 0) + LOOK_S for n in range(len(state.shards)) if self.has(n)}
        if health.leads and self._follower.booted:
            gone = {name for name in self._down() if health.away_s[name] >= MERGE_PARTIAL_AFTER_S}
            await attempt_all(map(self._recall_witnesses, sorted({*self._lost_s, *state.losses.unproven})))
            await attempt_all(self._merge_partial(n) for n in state.losses.write_sets if is_lost(state, n, gone))
            await attempt_all(
                self._reload_without(n, reload.snapshot, gone)
                for n, reload in state.snapshots.reloads.items()
                if is_lost(state, n, gone) and n not in state.losses.unproven
            )
            await attempt_all(self._follow_proof(n, gone) for n in state.losses.unproven)
            if not state.snapshots.restoring:
                await attempt_all(
                    self._merge_without(n, gone) for n in state.losses.reloading if is_lost(state, n, gone)
                )
            await self._end_reloads_from_nothing()

    async def _recall_witnesses(self, number: int) -> None:
        """At once, since they forget all if they restart. A primary that is up keeps its own."""
        state, down = self._state, self._down()
        await attempt_all(
            recall(self._follower, named)
            for named in state.bundle.witnesses.get(number, {}).values()
            if named.node and named.node not in down and (self.has(number) or named.term < state.shards[number].term)
        )

    async def _give_up_the_long_lost(self) -> None:
        """It waits as long as a restart may take, since a load from the snapshot takes longer still."""
        state, notices = self._state, self._env.notices
        wait_s = max(min(RESTART_S, self._env.settings.evict_after_s), LEAST_LOST_S)
        may_begin = self._health.leads and self._follower.booted and not state.snapshots.restoring
        due = [
            number
            for number, lost_s in (self._lost_s.items() if may_begin and write_backups.are_wanted(state) else ())
            if lost_s >= wait_s and number not in state.snapshots.reloads and number not in state.losses.unproven
        ]
        self._gaps = {number: gap for number, gap in self._gaps.items() if number in due}
        if self._gaps:
            gaps = (completeness.describe(number, gap) for number, (gap, _) in self._gaps.items())
            notices.problem("incomplete", "; ".join(gaps))
        else:
            notices.clear("incomplete")
        await attempt_all(self._give_up_if_complete(n) for n in due if now_s() >= self._gaps.get(n, ("", 0.0))[1])

    async def _give_up_if_complete(self, number: int) -> None:
        state, env, epoch = self._state, self._env, self._state.shards[number].epoch
        call = completeness.FindGap(number, state.position, self._whole_snapshot(number)[1])
        try:
            gap = await env.net.call(env.store_of(env.node, number), call, FIND_GAP_S)
        except Unavailable as failure:
            gap = str(failure)
        if gap:
            self._gaps[number] = gap, now_s() + completeness.AGAIN_S
        elif self.has(number) and epoch == state.shards[number].epoch:
            log.warning("shard %d is lost, and is made again from the snapshot and the recovery bundle", number)
            await self._give_up_losslessly(number)

    def _whole_snapshot(self, number: int) -> tuple[str, int]:
        """Its id and its number, or "" and 0."""
        name = best_snapshot(self._state, number)
        return (name, found) if (found := whole_number(self._state, number, name)) else ("", 0)

    async def _follow_proof(self, number: int, gone: Collection[str]) -> None:
        """It begins again if a node or its snapshot has gone, or a better source has come."""
        state = self._state
        if not (unproven := state.losses.unproven.get(number)):
            return
        in_sync, reload = state.shards[number].in_sync, state.snapshots.reloads.get(number)
        lacks_snapshot = reload and reload.snapshot and not state.snapshots.is_ready(reload.snapshot)
        back = [name for name in self._copies(number) if name in unproven.whole]
        has_better = back or unproven.snapshot < self._whole_snapshot(number)[1]
        if is_lost(state, number, gone) or lacks_snapshot or (has_better and set(unproven.whole).isdisjoint(in_sync)):
            await self._give_up_losslessly(number)

    async def _give_up_losslessly(self, number: int) -> None:
        """A replica that has every write needs no snapshot, whose place may be what holds the load up."""
        state, epoch, unproven = self._state, self._state.shards[number].epoch, self._state.losses.unproven.get(number)
        keyless = await self._keyless(number)
        homes, copies = self._homes(keyless), tuple(name for name in self._copies(number) if name not in keyless)
        if len(homes) >= state.min_disks:
            await self._require_up(sorted({*homes, *copies} - self._health.away_s.keys()))
            snapshot = "" if unproven and set(unproven.whole) & set(copies) else self._whole_snapshot(number)[0]
            await self._follower.propose(c.GiveUp(number, epoch, homes, snapshot, "cluster", copies, is_lossless=True))

    async def _reload_without(self, number: int, snapshot: str, gone: Collection[str]) -> None:
        """A reload waits for each of its nodes. So it begins again without those gone, and merges them late."""
        state, shard = self._state, self._state.shards[number]
        left, keyless = tuple(name for name in shard.members if name in gone), await self._keyless(number)
        if left and len(homes := self._homes(keyless)) >= state.min_disks:
            copies = tuple(name for name in self._copies(number) if name not in keyless)
            snapshot = snapshot if state.snapshots.is_ready(snapshot) else ""
            command = c.GiveUp(number, shard.epoch, homes, snapshot, "cluster", copies)
            await self._follower.propose(command, c.Uncompared(number, left + shard.unmerged))

    async def _merge_without(self, number: int, gone: Collection[str]) -> None:
        """A restored shard takes no write before its first merge. So any member that has lost nothing has all of it."""
        state, shard = self._state, self._state.shards[number]
        if state.losses.reloaded_at[number] != state.snapshots.restored_at:
            return
        members = [name for name in shard.members if name not in gone]
        spares = [name for name in self._homes() if name not in members][: max(state.min_disks - len(members), 0)]
        nodes = tuple(filter(None, await attempt_all(self._probe(number, name) for name in members + spares)))
        doubted = state.shards[number].doubted(Doubt.LACKING)
        if len(nodes) >= state.min_disks and any(name in members and name not in doubted for name in nodes):
            primary = min(nodes, key=lambda name: name == shard.primary)  # another, since a merge lasts for its term
            await self._follower.propose(c.Configure(number, shard.epoch, primary, nodes, (), nodes))

    async def _end_reloads_from_nothing(self) -> None:
        """Their snapshot has been abandoned since, and with no archive nobody would load it."""
        snapshots = self._state.snapshots
        for number, reload in list(snapshots.reloads.items()):
            if not (reload.unemptied or snapshots.is_ready(reload.snapshot) or number in self._state.losses.unproven):
                await self._follower.propose(c.Reloaded(number, reload.position))

    async def _probe(self, number: int, node: str) -> str:
        """A replica that answers has been loaded, and has told the log of any damage."""
        await self._env.net.call(self._env.store_of(node, number), Probe(number, self._state.position), PROBE_S)
        return node

    async def _merge_partial(self, number: int) -> None:
        state, epoch = self._state, self._state.shards[number].epoch
        copies, damaged = self._copies(number), state.shards[number].doubted(Doubt.INCOMPLETE)
        if not have_all_writes(state, number, set(copies).difference(damaged)):
            return
        others = [name for name in self._homes() if name not in copies][: max(state.min_disks - len(copies), 0)]
        nodes = tuple(filter(None, await attempt_all(self._probe(number, name) for name in [*copies, *others])))
        if len(nodes) >= state.min_disks and have_all_writes(state, number, set(nodes).difference(damaged)):
            log.warning("the replicas in sync of shard %d are away, and it is made whole from the others", number)
            await attempt(self._follower.propose(c.MergePartial(number, epoch, nodes)))

    def _copies(self, number: int) -> tuple[str, ...]:
        """The holders that are up, the earliest first."""
        down = self._down()
        return tuple(
            name for name in self._state.shards[number].holders if self._state.usable(name) and name not in down
        )

    async def _give_up(self, call: GiveUpShard) -> s.GivenUp:
        await self._follower.reach(call.position)
        state, number = self._state, call.shard
        earlier = state.snapshots.given_up.get(number)
        if earlier and call.request and call.request == earlier.request:
            return self._describe(number, earlier.snapshot)
        keyless = await self._keyless(number) if self._may_give_up(number) else []
        if not self._health.in_touch or state.snapshots.restoring:
            raise Unavailable("this node cannot tell now which nodes are up")
        if self._may_give_up(number):
            if len(homes := self._homes(keyless)) < state.min_disks:
                problem = f"a shard needs {state.min_disks} sound nodes; add or start one first"
                raise Refused(409, "too_few_nodes", problem)
            epoch, copies = state.shards[number].epoch, tuple(n for n in self._copies(number) if n not in keyless)
            await self._require_up(sorted({*homes, *copies} - self._health.away_s.keys()))
            await self._recall_witnesses(number)
            command = c.GiveUp(number, epoch, homes, best_snapshot(state, number), call.by, copies, call.request)
            position = await self._follower.propose(command)
            if state.losses.reloaded_at.get(number) != position:
                raise Unavailable(f"shard {number} or the snapshots changed meanwhile")
            await self._announcer.announce(position)
            await self._follower.published(position)
            return self._describe(number, command.snapshot)
        if reload := state.snapshots.reloads.get(number):  # a repeat
            return self._describe(number, reload.snapshot)
        up = [name for name in state.shards[number].in_sync if name not in self._down()]
        problem = f"shard {number} is not lost: it has a replica up, on {', '.join(up)}"
        if earlier:
            problem += f". {_reminder(self._describe(number, earlier.snapshot))}"
        raise Refused(409, "replica_up", problem)

    def _may_give_up(self, number: int) -> bool:
        """The cluster's own attempt may be waiting for what is lost."""
        return self.has(number) or number in self._state.losses.unproven

    async def _require_up(self, nodes: list[str]) -> None:
        """The reload waits for each, and one that has just died does not count as away yet."""
        answers = await attempt_all(self._env.net.call(Address(name, "log"), Knock(), PROBE_S) for name in nodes)
        if silent := [name for name, answer in zip(nodes, answers, strict=True) if not answer]:
            raise Unavailable(f"this node cannot tell now whether these nodes are up: {', '.join(silent)}")

    async def _keyless(self, number: int) -> list[str]:
        """The nodes that can open no replica until they are revoked, which waits for this shard to be whole."""
        state, down = self._state, self._down()

        async def is_keyless(name: str) -> bool:
            is_open = await attempt(self._probe(number, name))
            return not is_open and await self._vault.is_beyond_recall(state.nodes[name].secret)

        in_doubt = [
            name
            for name in state.members
            if name not in down
            and any(len(state.sound_keepers(one)) < one.threshold for one in state.living(state.nodes[name].secret))
        ]
        return [
            name for name, is_so in zip(in_doubt, await attempt_all(map(is_keyless, in_doubt)), strict=True) if is_so
        ]

    def _homes(self, but: Collection[str] = ()) -> tuple[str, ...]:
        state = self._state
        present = [state.nodes[name].member for name in plan.staying(state, {*self._health.away_s, *but})]
        pool, homes = Pool(present, node_loads(state, [1.0] * len(state.shards))), present[:0]
        while len(homes) < REPLICAS and (best := pool.best(homes)):
            homes.append(best)
        return tuple(member.name for member in homes)

    def _describe(self, number: int, source: str) -> s.GivenUp:
        state, snapshot = self._state, self._state.snapshots.by_id.get(source)
        held = {key: tenant for key, tenant in state.tenants.items() if number in tenant.shards}
        names = {key: self._env.sealer.open_name(tenant.sealed_name) for key, tenant in held.items() if not tenant.gone}
        names = {key: name for key, name in names.items() if name != PROBE_TENANT}
        return s.GivenUp(
            shard=number,
            snapshot=source or None,
            snapshot_at=rfc3339(snapshot.at_ms) if snapshot else None,
            tenants=sorted(names.values()),
            moved_tenants=sorted(name for key, name in names.items() if snapshot and key in snapshot.ranges),
            nodes=[name for name in state.shards[number].holders if name in self._down()],
            open_erasures=sum(len(batch.kinds) for key in held for batch in self._ledger.tally.open.get(key, ())),
            has_copies=number in state.snapshots.given_up and state.snapshots.given_up[number].has_write_backups,
        )


def _reminder(given: s.GivenUp) -> str:
    """For an operator who runs the command again, and never saw its first answer."""
    if given.has_copies:
        return "It was given up earlier, and the recovery bundle had copies of its writes"
    since = f" since {given.snapshot_at or f'the snapshot {given.snapshot}'}" if given.snapshot else ""
    names, more = ", ".join(given.tenants[:TENANTS_NAMED]) or "none", len(given.tenants) - TENANTS_NAMED
    rest = f" and {more:,} more" if more > 0 else ""
    return f"It was given up earlier, and may have lost the writes{since}. Its tenants are: {names}{rest}"
