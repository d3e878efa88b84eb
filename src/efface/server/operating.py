"""The cluster's members and its health."""

from efface.api import schemas as s
from efface.base.config.settings import Member
from efface.base.errors import Refused
from efface.cluster.control import commands as c
from efface.cluster.control.placement import REPLICAS
from efface.placement.overseer import GetCluster
from efface.server.front import Front, not_found


class Operating(Front):
    async def cluster(self) -> s.Cluster:
        return await self.ask_steward(GetCluster())

    async def add_node(self, grant: s.Grant, request: s.NewNode) -> s.Empty:
        member = Member(request.name, request.host, request.port, request.zone)
        if not self.env.settings.tls and not member.is_loopback and self.env.config.me.is_loopback:
            raise Refused(409, "loopback_cluster", "this cluster runs on loopback without TLS, so its nodes must too")
        if request.replaces and member.name not in self.state.nodes:
            self._check_replaceable(request.replaces)
        for name, node in self.state.nodes.items():
            if (
                name != member.name
                and node.state != "removed"
                and (node.member.host, node.member.port) == (member.host, member.port)
            ):
                raise Refused(409, "address_taken", f"{name} has that address")
        await self.decide(c.AddNode(member, grant.id, request.replaces))
        if (added := self.state.nodes.get(member.name)) is None or added.member != member or added.leaving:
            raise Refused(409, "name_taken", f"the name {member.name} has been used for another node")
        return s.Empty()

    def _check_replaceable(self, name: str) -> None:
        nodes = self.state.nodes
        if name not in nodes:
            raise not_found("node")
        if nodes[name].leaving or any(other.replaces == name and not other.leaving for other in nodes.values()):
            raise Refused(409, "node_leaving", f"{name} is being removed or replaced already")

    async def remove_node(self, grant: s.Grant, name: str) -> s.Empty:
        if (node := self.state.nodes.get(name)) is None:
            raise not_found("node")
        if node.started and not node.leaving and self.state.size <= REPLICAS:
            raise Refused(409, "too_few_nodes", "the nodes left could not hold every replica; add one first")
        await self.decide(c.Retire(name, grant.id))
        return s.Empty()
