"""What the supervisor of etcd's leader does for all members, one step at a time.

It removes those that are not wanted, and those whose values have rotted (they join again), and keeps the files small.
"""

import asyncio
import logging
from collections.abc import Collection

from msgspec import Struct, field

from efface.base.errors import Unavailable
from efface.cluster.etcd.gateway import Answer, Gateway
from efface.cluster.etcd.keys import Damaged, Keys, Ranged, read_page, unpack
from efface.cluster.etcd.roster import ASK_TIMEOUT_S, Enrolled, Registrar, Roster, Status, next_removal

log = logging.getLogger(__name__)

LEARNER_PATIENCE_S = 30.0
SLACK_BYTES = 32 << 20
INSPECT_EVERY_S = 30.0
ENTRIES_PER_AUDIT = 32
SHRINK_TIMEOUT_S = 60.0
NO_SPACE = "NOSPACE"


class _Alarm(Struct):
    member_id: str = field(name="memberID", default="0")
    alarm: str = ""


class _Alarms(Struct):
    alarms: list[_Alarm] = field(default_factory=list)


class Upkeep:
    def __init__(self, gateway: Gateway, cluster_id: str) -> None:
        self._keys = Keys(cluster_id)
        self._gateway = gateway
        self._registrar = Registrar(gateway)
        self._learner_since: dict[str, float] = {}
        self._damaged: set[str] = set()  # ids
        self._audited_through = 0
        self._inspect_at = 0.0
        self._rest_until = 0.0

    async def step(self, own: Status, roster: Roster, wanted: Collection[str]) -> None:
        """`own` and `roster` come from the leader. `wanted` holds peer URLs."""
        now = asyncio.get_running_loop().time()
        learners = [member.id for member in roster.members if member.is_learner]
        self._learner_since = {learner: self._learner_since.get(learner, now) for learner in learners}
        wanted = set(wanted) - {member.peer_url for member in roster.members if member.id in self._damaged}
        if learners or any(member.peer_url not in wanted for member in roster.members):
            await self._remove_one(own, roster.url, wanted, now)
        is_full = any(NO_SPACE in error for error in own.errors)
        if now >= (self._rest_until if is_full else self._inspect_at):
            self._inspect_at = now + INSPECT_EVERY_S
            await self._audit(roster)
            await self._shrink(own, roster, is_full)
            took_s = asyncio.get_running_loop().time() - now
            self._rest_until = now + 10 * took_s  # a store that is full of live entries must not be kept busy

    async def _remove_one(self, own: Status, url: str, wanted: Collection[str], now: float) -> None:
        members = (await self._registrar.current([url])).members
        alive = await self._statuses(members)
        stuck = [learner for learner, since in self._learner_since.items() if now - since > LEARNER_PATIENCE_S]
        leaving = next_removal(members, wanted, alive, stuck)
        if leaving is None:
            return
        if leaving.id != own.header.member_id:
            log.info("removing the etcd member at %s", leaving.peer_url)
            await self._registrar.remove(url, leaving.id)
            return
        # A leader that removed itself would leave the rest to wait for an election.
        heirs = [one for one in members if one.id in alive and one.peer_url in wanted and not one.is_learner]
        if heirs:
            await self._registrar.hand_over(url, heirs[0].id)

    async def _audit(self, roster: Roster) -> None:
        """Checks the tip and the next few entries on every voter."""
        voters = [member for member in roster.members if member.client_urls and not member.is_learner]
        asked = (self._read_back(voter.client_urls[0]) for voter in voters)
        results = await asyncio.gather(*asked, return_exceptions=True)
        if sound := [result for result in results if isinstance(result, int)]:  # else nobody has a better copy
            self._damaged = {one.id for one, result in zip(voters, results, strict=True) if isinstance(result, Damaged)}
            if self._damaged:
                log.warning("etcd members hold damaged values, and will be made anew: %d", len(self._damaged))
            else:
                self._audited_through = min(sound)
        else:
            self._audited_through = 0

    async def _read_back(self, url: str) -> int:
        """Returns the position to go on from, or raises Damaged."""
        keys = self._keys
        tip = await self._gateway.post(url, "kv/range", {"key": keys.tip, "serializable": True}, Ranged, ASK_TIMEOUT_S)
        if not tip.kvs and tip.header.revision > 1:  # the first write made it
            raise Damaged("an etcd member has lost the tip")
        page = await read_page(self._gateway, keys, url, self._audited_through, ENTRIES_PER_AUDIT, 5 * ASK_TIMEOUT_S)
        positions = [unpack(pair.value).tip.position for pair in (*tip.kvs, *page.kvs)]
        return positions[-1] if page.more else 0

    async def _shrink(self, own: Status, roster: Roster, is_full: bool) -> None:
        voters = [member for member in roster.members if not member.is_learner]
        if is_full:
            log.warning("etcd has reached its quota: compacting and defragmenting it")
            await self._compact(roster.url, own.header.revision)
        statuses = await self._statuses(voters)
        if len(statuses) < len(voters) and not is_full:
            return  # defragmenting stalls a member, and the cluster has none to spare
        for voter in voters:
            status = statuses.get(voter.id)
            if status and (is_full or status.file_bytes > 2 * status.used_bytes + SLACK_BYTES):
                await self._gateway.post(voter.client_urls[0], "maintenance/defragment", {}, dict, SHRINK_TIMEOUT_S)
        if is_full:
            await self._disarm(roster.url)

    async def _compact(self, url: str, revision: int) -> None:
        request = {"revision": revision, "physical": True}
        try:
            await self._gateway.post(url, "kv/compaction", request, Answer, SHRINK_TIMEOUT_S)
        except Unavailable as error:  # an earlier pass may have compacted this far
            log.info("etcd did not compact: %s", error)

    async def _disarm(self, url: str) -> None:
        raised = await self._gateway.post(url, "maintenance/alarm", {"action": "GET"}, _Alarms, SHRINK_TIMEOUT_S)
        for alarm in raised.alarms:
            if alarm.alarm == NO_SPACE:
                request = {"action": "DEACTIVATE", "memberID": alarm.member_id, "alarm": NO_SPACE}
                await self._gateway.post(url, "maintenance/alarm", request, _Alarms, SHRINK_TIMEOUT_S)

    async def _statuses(self, members: Collection[Enrolled]) -> dict[str, Status]:
        """By id, of the members that answer and follow a leader."""
        asked = (self._registrar.status(member.client_urls[0]) for member in members if member.client_urls)
        answers = await asyncio.gather(*asked, return_exceptions=True)
        return {one.header.member_id: one for one in answers if isinstance(one, Status) and one.leader}
