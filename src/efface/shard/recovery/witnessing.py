"""Tells a node outside the shard how far the bundle has come, before any client is told (journal/write-witnesses.md).

The bundle cannot show that it has gone back to an older copy, and a lost shard has no replica to tell.
"""

import asyncio

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, now_s
from efface.cluster.control import commands as c
from efface.cluster.recording.write_witness import BeginWitnessing, WitnessWrites
from efface.shard.recovery.manifest_writer import ManifestWriter
from efface.shard.replica import Replica

LEAST_PATIENCE_S, MOST_PATIENCE_S = 0.1, 2.0
PATIENCE = 4  # times the last answer's time
IDLE_S = 30.0


class Witnessing:
    """Of one term."""

    def __init__(self, replica: Replica, manifest_writer: ManifestWriter) -> None:
        self._replica, self._env, self._state, self._manifest_writer = (
            replica,
            replica.env,
            replica.state,
            manifest_writer,
        )
        self._shard, self._term, self._generation = replica.number, replica.shard.term, replica.state.bundle.generation
        self._due = c.Saved()
        self._told: c.Saved | None = None
        self._told_s, self._patience_s = 0.0, LEAST_PATIENCE_S
        self._node, self._token = "", b""  # only while the log is known to name them
        self._choice = self._shard
        self._turn = asyncio.Lock()

    async def tell(self, number: int) -> None:
        """The bundle has all entries through this one, and the recovery manifest as it is held."""
        self._due = due = self._due.joined(c.Saved(number, self._manifest_writer.held.count))
        async with self._turn:
            if not (self._told and self._told.covers(due)):
                saved = self._due
                if not await self._tell_witness(saved):
                    await self._name_witness(saved)
                self._told, self._told_s = saved, now_s()

    async def tidy(self) -> None:
        """After a checkpoint that has all of earlier terms, and whose count is logged.

        An idle shard leaves the last word in the log, so that its witness may restart. Its next write then needs the
        log, but an outside etcd may be down while all nodes are up. So with that it keeps a witness, and checks on it.
        """
        async with self._turn:
            has_earlier = any(term < self._term for term in self._state.bundle.witnesses.get(self._shard, ()))
            is_idle = bool(self._node) and now_s() > self._told_s + IDLE_S
            if self._env.config.settings.etcd_endpoints:
                if self._told and not await self._tell_witness(self._due):
                    await self._name_witness(self._due)
                is_idle = False
            if self._told and (has_earlier or is_idle):
                await self._log(self._due, *(("", b"") if is_idle else (self._node, self._token)), forgets_earlier=True)

    def _candidates(self) -> list[str]:
        """A holder might be lost with the shard."""
        unwanted = {*self._replica.shard.holders, *self._env.notices.unfit, *self._env.notices.slow}
        return [node for node in self._state.members if node not in unwanted and self._state.usable(node)]

    async def _tell_witness(self, saved: c.Saved) -> bool:
        node, notices, began_s = self._node, self._env.notices, now_s()
        if not node or node in self._replica.shard.holders or node in notices.slow:
            return False
        call = WitnessWrites(self._shard, self._token, saved)
        is_noted = await attempt(self._env.net.call(Address(node, "log"), call, self._patience_s))
        self._note_time(began_s, is_noted is not None)
        return bool(is_noted)

    def _note_time(self, began_s: float, has_answered: bool) -> None:
        due_s = max(PATIENCE * (now_s() - began_s), 0.9 * self._patience_s) if has_answered else 2 * self._patience_s
        self._patience_s = min(max(due_s, LEAST_PATIENCE_S), MOST_PATIENCE_S)
        self._choice += not has_answered

    async def _name_witness(self, saved: c.Saved) -> None:
        """If none answers, the log alone is the witness of this much."""
        node, token, began_s = "", None, now_s()
        if nodes := self._candidates():
            node, call = nodes[self._choice % len(nodes)], BeginWitnessing(self._shard)
            token = await attempt(self._env.net.call(Address(node, "log"), call, self._patience_s))
            self._note_time(began_s, token is not None)
        await self._log(saved, node if token else "", token or b"")

    async def _log(self, saved: c.Saved, node: str, token: bytes, forgets_earlier: bool = False) -> None:
        """One that fails may still land, so no witness counts until the next has."""
        self._node, self._token = "", b""
        last = self._state.bundle.witnesses.get(self._shard, {}).get(self._term)
        revision = last.revision + 1 if last else 0
        command = c.SetWitness(self._shard, self._term, revision, saved, node, token, self._generation)
        await self._manifest_writer.propose(command, *[c.ForgetWitnesses(self._shard, self._term)] * forgets_earlier)
        if self._state.bundle.witnesses.get(self._shard, {}).get(self._term) != command:
            raise Unavailable(f"the witness of shard {self._shard} has changed meanwhile")
        self._node, self._token = node, token
