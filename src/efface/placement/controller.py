"""Carries out the plan on whichever control node leads, and keeps every node's etcd in step with the log."""

import asyncio
import logging
from collections import Counter
from collections.abc import Collection

from efface.api import schemas as s
from efface.base.config.voters import TWO_NODES
from efface.base.duties import keep_up
from efface.base.net.rpc import Address, Call
from efface.base.parts import in_parts
from efface.base.tasks import attempt, every, now_s, to_tick_s
from efface.cluster.control import after_losses
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.local_log import Tombstones
from efface.cluster.etcd.calls import SetControl
from efface.cluster.keys import replica_keys
from efface.cluster.keys.vault import Vault
from efface.erasure.custodian import LEAST_OVERDUE_S
from efface.erasure.ledger import Ledger
from efface.gate.witness import Announcer
from efface.placement import balance, plan, voters
from efface.placement.absences import AbsenceNotes
from efface.placement.checkup import MUST_STAY
from efface.placement.health import ETCD_MEMBERS, Health
from efface.placement.load import Meter, Survey
from efface.shard.intake import NO_ROOM
from efface.shard.replication.crowding import CountTurns, batches_at_once, turns_at
from efface.shard.replication.recruiting import RESTART_S, restart_s

log = logging.getLogger(__name__)

STEP_S = 0.5
BALANCE_S = 1.0
AVOID_S = 30.0  # between changes to the shards that new tenants avoid
REJOIN_S = 5.0  # how long a revoked node that is up keeps its places, while it wipes itself
LEAST_CATCH_UP_S = 3600.0  # and so does the copy of a large replica
YIELD_S = 600.0  # how long balancing gives way to erasures that never stop coming
SPREADS_BYTES = 256 << 10  # in one step; the other tenants come in later ones


class GetCluster(Call[s.Cluster]):
    pass


class Controller:
    def __init__(self, follower: StateFollower, health: Health, ledger: Ledger, vault: Vault) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._health, self._ledger, self._vault = health, ledger, vault
        self._announcer, self._logged = Announcer(self._env, self._state), Tombstones.of(self._env)
        self._owing_s: dict[tuple[str, tuple[int, ...]], float] = {}  # by node and case
        self._unswept_since_s: dict[str, float] = {}
        self._etcd_in_step = False
        self._meter = Meter(follower, health)
        self._weights: list[float] = []  # of the shards, at the last survey
        self._stirred_at = 0
        self._avoided_s = -AVOID_S
        self._yielded_s = self._rejoin_by_s = 0.0
        self._moved_at = 0  # the position of the latest change to where replicas should be
        follower.on_command.append(self._on_command)
        self._env.net.handle(GetCluster, lambda _: self.describe())
        self._env.net.handle(CountTurns, self._count_turns)

    async def run(self) -> None:
        await keep_up(
            self._env,
            overseeing=lambda: every(STEP_S, self._control),
            voting=lambda: every(1.0, self._look_after_node),
            noting=AbsenceNotes(self._follower, self._health, self._longest_purge_tasks).run,
            outwaiting=lambda: every(STEP_S, self._end_leases),
            abandoning=lambda: every(STEP_S, self._abandon_shares),
            metering=self._meter.run,
            balancing=lambda: every(BALANCE_S, self._balance),
        )

    def _on_command(self, entry: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Want | c.Configure | c.Restarted | c.Retire):
            self._stirred_at = entry.position
        if isinstance(command, c.Want):
            self._moved_at = entry.position
        if isinstance(command, c.Restarted) and command.stray_key:  # it may revoke itself before its first heartbeat
            self._rejoin_by_s = now_s() + REJOIN_S
        if isinstance(command, c.Revoke) and not self._health.is_away(command.node):
            self._rejoin_by_s = now_s() + REJOIN_S

    def _awaits_rejoin(self) -> bool:
        return now_s() < self._rejoin_by_s and any(node.state == "revoked" for node in self._state.nodes.values())

    def describe(self) -> s.Cluster:
        state, health, tls = self._state, self._health, self._env.settings.tls
        held = Counter(name for shard in state.shards for name in shard.trusted)
        wanted = Counter(name for shard in state.shards for name in shard.wanted)
        sick = [*filter(health.is_sick, state.nodes), *health.slow]
        # A slow node that hears nobody has only itself to blame.
        away = health.away_s if health.in_touch or self._env.node not in health.slow else {}
        nodes = [
            s.Node(
                name,
                plan.shown_state(node, name in away, name in sick),
                node.member.url(tls),
                node.member.zone,
                name in state.control,
                held[name],
                wanted[name],
                node.incarnation,
                node.release or None,
            )
            for name, node in state.nodes.items()
            if not plan.is_shut_out(state, name, health.away_s)
        ]
        problems = health.notices(problems=True) + plan.problems(state, away, sick) + health.memory_problems()
        if not health.in_touch or not self._follower.booted:
            problems.append(f"{self._env.node} is not in touch with a majority of the control nodes")
        elif not problems and state.bundle.shared and self._env.uptime_s() >= self._env.counters.look_ends_s():
            problems.append(f"{self._env.node} has yet to see that no restore has replaced the cluster")
        changes = plan.changes(state, health.away_s)
        changes = changes or [plan.COMPARING] * (health.balanced_at < self._stirred_at)
        warnings = health.notices(problems=False) + self._ledger.outside.warnings(self._env.wall_ms())
        warnings += state.retention.warnings(self._env.settings.nightly_at) + after_losses.warnings(state)
        warnings += self._logged.guards.warnings(state) if state.holds.active else []
        if state.size == 2 and not changes:
            warnings.append(f"{TWO_NODES}: add a third node")
        return s.Cluster(nodes, len(state.shards), not problems, problems, changes, warnings)

    async def left_etcd(self) -> None:
        """A removed node's member of etcd may be needed for the vote that removes it."""
        while not self._etcd_in_step:
            await asyncio.sleep(to_tick_s(STEP_S))

    async def _look_after_node(self) -> None:
        state, me = self._state, self._env.node
        if self._follower.booted:
            wanted = SetControl([state.nodes[name].member for name in state.control], state.position)
            self._etcd_in_step = bool(await attempt(self._env.net.call(Address(me, "supervisor"), wanted, 2.0)))
        notices = self._env.notices
        if self._etcd_in_step or not self._follower.booted or me not in state.control:
            notices.clear(ETCD_MEMBERS)
        else:
            notices.problem(ETCD_MEMBERS, "the members of etcd are changing")

    async def _control(self) -> None:
        state, settings, away = self._state, self._env.settings, self._health.away_s
        if not self._health.leads or not self._follower.booted:
            self._owing_s = {}
            self._env.notices.clear("stuck_vote")
            return
        if self._awaits_rejoin():
            return
        # An overdue node that has fallen silent would not hear of its revocation, so its lease must run out.
        lost = set(filter(self._health.is_lost, away)) | self._overdue().difference(self._health.silent)
        commands: list[c.Command] = [*plan.replace_replicas(state, away, lost, self._weights)]
        lapsed = list(filter(self._health.has_dropped_key, away))
        restarting = [name for name, away_s in away.items() if away_s < restart_s(settings.evict_after_s)]
        for revoke in plan.revocations(state, away, lost, settings.encrypt, lapsed, restarting):
            log.warning("revoking %s", revoke.node)
            commands.append(revoke)
        self._tell_of_stuck_vote(lost)
        if state.former_control:
            changed_at = state.control_changed_at
            await self._announcer.announce(changed_at)
            commands.append(c.SettleControl(changed_at))
        elif change := voters.next_change(state, away, lost, self._health.sick_s, self._meter.unclaimed_bytes):
            commands.append(change)
        await self._follower.propose_each(commands)
        keyless = [name for name in lost if not state.nodes[name].leaving or name in lapsed]
        for some in (
            plan.replica_revocations(state, away, keyless, self._oldest_open()) if settings.encrypt and keyless else ()
        ):
            log.warning("revoking the replicas of %s, except those that may still be needed", some.node)
            await replica_keys.set_aside(self._vault, state.nodes[some.node], some.kept)
            await self._follower.propose(some)

    async def _end_leases(self) -> None:
        """A removed node is revoked at once, but may run on with its key in memory until its lease ends (lease.py).

        Only its own word or that much silence shows the end. Closed ports do not, since a firewall can close them.
        """
        state, health = self._state, self._health
        nodes = state.nodes.items() if health.leads and self._follower.booted else ()
        held = [name for name, node in nodes if node.has_lease and state.is_destroyed(node.secret)]
        if lapsed := list(filter(health.has_dropped_key, held)):
            await self._follower.propose(*map(c.Lapsed, lapsed))

    async def _abandon_shares(self) -> None:
        """Half of the keepers may be removed while they are dead. One that only restarts gets time to sweep."""
        state, health = self._state, self._health
        names = state.removed_unswept() if state.obsolete and health.leads and self._follower.booted else []
        self._unswept_since_s = since_s = {name: self._unswept_since_s.get(name, now_s()) for name in names}
        due_s = now_s() - min(RESTART_S, self._env.settings.evict_after_s)
        are_gone = all(health.has_dropped_key(name) for name in names if state.nodes[name].has_lease)
        if names and are_gone and max(since_s.values()) <= due_s:
            log.error("destroy the disks of %s: their key shares are abandoned, as certificates say", ", ".join(names))
            await self._follower.propose(*map(c.AbandonShares, names))

    def _tell_of_stuck_vote(self, lost: Collection[str]) -> None:
        health, notices, spare = self._health, self._env.notices, self._meter.unclaimed_bytes
        if voter := voters.kept_for_lack_of_room(self._state, health.away_s, lost, health.sick_s, spare):
            notices.problem("stuck_vote", f"the vote of {voter} cannot pass on, since no other disk has room for etcd")
        else:
            notices.clear("stuck_vote")

    async def _balance(self) -> None:
        state, health, position = self._state, self._health, self._state.position
        busy = state.snapshots.rebuilding or state.snapshots.restoring or self._awaits_rejoin()
        if not health.leads or not self._follower.booted or busy or (survey := self._meter.survey()) is None:
            return
        self._weights = weights = balance.weights(survey)
        present = [name for name in plan.staying(state, health.away_s) if not state.nodes[name].stopping]
        wants = self._moves(present, survey, ())
        spreads = balance.spread_tenants(state, survey, self._env.settings)
        commands: list[c.Command] = [
            *self._giving_way(wants, present, survey),
            *next(in_parts(spreads, SPREADS_BYTES), ()),
        ]
        commands += balance.pass_over_full(state, present, survey, health.saying(NO_ROOM))
        commands += balance.unload_full(state, present, survey, health.saying(MUST_STAY.name))
        # A node that has just started may still count as away, and is then yet to be given its share.
        if not wants and not spreads and len(present) == len(plan.staying(state, ())):
            health.balanced_at = position
        if (
            avoided := balance.shards_to_avoid(weights)
        ) != state.avoided_shards and now_s() >= self._avoided_s + AVOID_S:
            self._avoided_s = now_s()
            commands.append(c.AvoidShards(avoided))
        await self._follower.propose_each(commands)

    def _moves(self, present: list[str], survey: Survey, spared: Collection[int]) -> list[c.Want]:
        def can_take(node: str, shard: int, times: int) -> bool:
            return node not in self._env.notices.slow and survey.has_room(node, shard, times)

        moves = balance.move_replicas(self._state, present, self._weights, spared, can_take)
        return moves or balance.even_primaries(self._state, set(present), spared)

    def _giving_way(self, wants: list[c.Want], present: list[str], survey: Survey) -> list[c.Want]:
        """Repairs come first. A new holder must sign for its shard's open erasures, so such shards wait too.

        They do not wait for ever, but no erasure sees moves begin on its shards more than once.
        """
        # While copies use up the budget, more moves may follow.
        if not wants and not plan.changes(self._state, self._health.away_s):
            self._yielded_s = 0.0
        if not wants or balance.is_repairing(self._state, set(present)):
            return []
        oldest = self._oldest_open()
        if self._yielded_s >= YIELD_S:
            oldest = {shard: position for shard, position in oldest.items() if position <= self._moved_at}
        if any(want.shard in oldest for want in wants):
            self._yielded_s += BALANCE_S
            return self._moves(present, survey, oldest)
        return wants

    def _oldest_open(self) -> dict[int, int]:
        """For each shard that has open erasures, the position of the first."""
        oldest: dict[int, int] = {}
        for tenant, batches in self._ledger.tally.open.items():
            for shard in self._state.tenants[tenant].shards:
                oldest[shard] = min(oldest.get(shard, batches[0].position), batches[0].position)
        return oldest

    def _count_turns(self, call: CountTurns) -> float:
        batches = batches_at_once(self._env.pace, self._env.settings.stores)
        return turns_at(self._state, self._env.node, call, batches, self._oldest_open())

    def _overdue(self) -> set[str]:
        """Nodes that have long owed a receipt that another holder of the same shard has given.

        While a replica is being copied, a holder that is not in sync can neither sign nor let go, and gets longer.
        """
        ledger, owing_s = self._ledger, dict[tuple[str, tuple[int, ...]], float]()

        def limit_s(name: str) -> float:
            return max(self._health.limit_s(name), LEAST_OVERDUE_S) + self._env.settings.purge_interval_s

        def is_uneven(number: int) -> bool:
            return len({ledger.signed_through(name, number) for name in self._state.shards[number].holders}) > 1

        may_owe = ledger.tally.open and any(map(is_uneven, range(len(self._state.shards))))
        for number, position in self._oldest_open().items() if may_owe else ():
            shard = self._state.shards[number]
            if self._health.is_away(shard.primary):  # no purge begins without it, and that is not the others' fault
                continue
            signed = {name: ledger.signed_through(name, number) for name in shard.holders}
            for name, through in signed.items():
                if through < position <= max(signed.values()) and self._state.usable(name):
                    is_copying = name not in shard.trusted and bool(shard.joining or shard.suspect)
                    step_s = STEP_S * min(1.0, limit_s(name) / LEAST_CATCH_UP_S) if is_copying else STEP_S
                    case = self._state.nodes[name].incarnation, number, through, position
                    logged_s = self._state.absences.waited_s(name, "owing", case)
                    owing_s[name, case] = max(self._owing_s.get((name, case), 0), logged_s) + step_s
        self._owing_s = owing_s
        return {name for (name, _), owed_s in owing_s.items() if owed_s >= limit_s(name)}

    def _longest_purge_tasks(self) -> list[c.Waited]:
        purge_tasks = sorted(self._owing_s.items(), key=lambda purge_task: purge_task[1])
        return list({name: c.Waited(name, "owing", case, owed_s) for (name, case), owed_s in purge_tasks}.values())
