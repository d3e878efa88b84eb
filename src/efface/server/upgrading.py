"""Tells which nodes an upgrade waits for, and finishes it."""

from collections.abc import Container

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.net.rpc import Address
from efface.base.tasks import attempt_all
from efface.cluster.control import commands as c
from efface.cluster.control.calls import CanSpeak
from efface.cluster.control.versioning import boots_of
from efface.server.front import Front

STATUS_S, FINISH_S = 0.5, 3.0  # for a node to say what it runs


class Upgrading(Front):
    async def finish_upgrade(self, grant: s.Grant, request: s.NewVersion) -> s.Empty:
        state, version = self.state, request.version
        if version < state.version:
            raise Refused(409, "version_passed", f"the cluster has version {state.version}, and cannot go back")
        if version > state.version:
            boots = boots_of(state)
            if behind := await self._behind(version, boots, FINISH_S):
                raise Refused(
                    409,
                    "nodes_behind",
                    f"version {version} waits for {', '.join(behind)}:"
                    " start each on a release that has that version, or remove it",
                )
            await self.decide(c.SetVersion(version, boots, grant.id))
        elif version >= c.SetVersion.since:  # an earlier try may have ended before all nodes and the bundle had it
            await self.decide(c.SetVersion(version))
        return s.Empty()

    async def with_upgrade(self, cluster: s.Cluster) -> s.Cluster:
        """Nodes of the earlier release keep no note of what the others run, so each is asked."""
        (oldest, newest), cluster.version = self.env.speaks, self.state.version
        if oldest <= self.state.version < newest:
            away = {node.name for node in cluster.nodes if node.state == "away"}
            cluster.behind = await self._behind(newest, boots_of(self.state), STATUS_S, away)
            waiting = f"upgrade or start {', '.join(cluster.behind)}, and then " if cluster.behind else ""
            cluster.warnings.append(
                f"the upgrade to version {newest} is not finished, so what it adds is off and nodes can be put back:"
                f" {waiting}run `efface cluster finish-upgrade`"
            )
        return cluster

    async def _behind(
        self, version: int, boots: dict[str, int], timeout_s: float, away: Container[str] = ()
    ) -> list[str]:
        """A node that is down or stopping may be about to start on the earlier release."""
        asked = [name for name in boots if name not in away and not self.state.nodes[name].stopping]
        call = self.env.net.call
        answers = await attempt_all(
            call(Address(name, "log"), CanSpeak(version, boots[name]), timeout_s) for name in asked
        )
        ready = {name for name, answer in zip(asked, answers, strict=True) if answer}
        return [name for name in boots if name not in ready]
