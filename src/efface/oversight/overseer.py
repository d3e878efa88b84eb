"""Carries out the plan on whichever control node leads, and keeps every node's etcd and keys in step with the log."""

import logging

from efface.api import schemas as s
from efface.control import commands as c
from efface.control.mirror import Mirror
from efface.erasure.ledger import Ledger
from efface.etcd.calls import SetControl
from efface.gate.witness import Announcer
from efface.keys.vault import Vault
from efface.net.rpc import Address, Call
from efface.oversight import plan
from efface.oversight.health import Health
from efface.tasks import attempt, every, together

log = logging.getLogger(__name__)

STEP_S = 0.5
LEAST_OVERDUE_S = 120.0  # a pass or a catch-up takes time, however soon absent nodes are evicted


class GetCluster(Call[s.Cluster]):
    pass


class Overseer:
    def __init__(self, mirror: Mirror, health: Health, ledger: Ledger, vault: Vault) -> None:
        self._mirror, self._env, self._state = mirror, mirror.env, mirror.state
        self._health, self._ledger, self._vault = health, ledger, vault
        self._announcer = Announcer(self._env, self._state)
        self._owing_s: dict[tuple[str, int, int], float] = {}
        self._etcd_in_step = False
        self._env.net.handle(GetCluster, lambda _: self.describe())

    async def run(self) -> None:
        await together(every(STEP_S, self._oversee), every(1.0, self._look_after_node))

    def describe(self) -> s.Cluster:
        state, health, tls = self._state, self._health, self._env.settings.tls
        nodes = [
            s.Node(
                name,
                "away" if health.is_away(name) and not node.revoked_at else node.state,
                node.member.url(tls),
                node.member.zone,
                name in state.control,
            )
            for name, node in state.nodes.items()
            if node.state != "removed"
        ]
        problems = plan.problems(state, health.away_s) + health.problems
        if not health.in_touch or not self._mirror.booted:
            problems.append(f"{self._env.node} is not in touch with a majority of the control nodes")
        return s.Cluster(nodes, len(state.shards), not problems, problems)

    async def _look_after_node(self) -> None:
        state, me = self._state, self._env.node
        if self._mirror.booted:
            wanted = SetControl([state.nodes[name].member for name in state.control], state.position)
            self._etcd_in_step = bool(await attempt(self._env.net.call(Address(me, "supervisor"), wanted, 2.0)))
            if self._env.settings.encrypt:
                await attempt(self._vault.mend(everyones=self._health.leads))
        self._health.own_problems = [
            f"{keeper} has yet to be dealt its key shares" for keeper in self._vault.incomplete
        ]
        if not self._etcd_in_step:
            self._health.own_problems.append("the members of etcd are changing")

    async def _oversee(self) -> None:
        state, settings, away = self._state, self._env.settings, self._health.away_s
        if not self._health.leads or not self._mirror.booted:
            self._owing_s = {}
            return
        lost = {name for name, away_s in away.items() if away_s >= settings.evict_after_s} | self._overdue()
        commands: list[c.Command] = [*plan.replace_replicas(state, away, lost)]
        for revoke in plan.revocations(state, away, lost, settings.encrypt):
            log.warning("revoking %s", revoke.node)
            commands.append(revoke)
        if state.former_control:
            changed_at = state.control_changed_at
            await self._announcer.announce(changed_at)
            commands.append(c.SettleControl(changed_at))
        elif change := plan.choose_control(state, away, lost):
            commands.append(change)
        if commands:
            await self._mirror.propose(*commands)

    def _overdue(self) -> set[str]:
        """Nodes that have long owed a receipt that another holder of the same shard has given."""
        ledger, settings = self._ledger, self._env.settings
        oldest: dict[int, int] = {}
        for tenant, batches in ledger.tally.open.items():
            for shard in self._state.tenants[tenant].shards:
                oldest[shard] = min(oldest.get(shard, batches[0].position), batches[0].position)
        owing = []
        for shard, position in oldest.items():
            signed = {name: ledger.signed_through(name, shard) for name in self._state.shards[shard].holders}
            if max(signed.values()) >= position:
                owing += [(name, shard, through) for name, through in signed.items() if through < position]
        self._owing_s = {debt: self._owing_s.get(debt, 0) + STEP_S for debt in owing if self._state.usable(debt[0])}
        limit_s = max(settings.evict_after_s, LEAST_OVERDUE_S) + settings.purge_interval_s
        return {name for (name, _, _), owing_s in self._owing_s.items() if owing_s >= limit_s}
