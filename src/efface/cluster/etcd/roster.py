"""etcd's own list of members: how to read and change it, and which change is safe.

etcd's strict reconfiguration check is off, because it refuses to add even a learner while any voter is down, so one
dead node would keep an emptied one out. These rules stand in for it: a node joins as a learner and asks for its vote
only once it has caught up; it removes its own old identity only while that is not running; and `next_removal`.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec import Struct, field

from efface.base.config.settings import ETCD_CLIENT_PORT, ETCD_PEER_PORT, Member
from efface.cluster.etcd.gateway import Answer, Gateway, Hedging

ASK_TIMEOUT_S = 1.0
CHANGE_TIMEOUT_S = 2.0
HEDGE_S = 0.2


def client_url(member: Member) -> str:
    return member.url(True, ETCD_CLIENT_PORT)


def peer_url(member: Member) -> str:
    return member.url(True, ETCD_PEER_PORT)


class Enrolled(Struct):
    """One identity in etcd. A node gets a new one each time that it joins."""

    id: str = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    name: str = ""  # its node's, once it has started
    client_urls: list[str] = field(name="clientURLs", default_factory=list)  # none until it has started
    is_learner: bool = field(name="isLearner", default=False)

    @property
    def peer_url(self) -> str:
        return self.peer_urls[0]


class Status(Answer):
    leader: str = ""
    is_learner: bool = field(name="isLearner", default=False)
    file_bytes: int = field(name="dbSize", default=0)
    used_bytes: int = field(name="dbSizeInUse", default=0)
    errors: list[str] = field(default_factory=list)

    @property
    def is_leader(self) -> bool:
        return self.leader == self.header.member_id


class _Listed(Struct):
    members: list[Enrolled]


class Roster(NamedTuple):
    """The members, and the URL of one that is in touch with a majority."""

    url: str
    members: list[Enrolled]

    def find(self, node: Member) -> Enrolled | None:
        return next((member for member in self.members if member.peer_url == peer_url(node)), None)


class Registrar:
    """The membership calls. Each raises Unavailable; a change may then have happened."""

    def __init__(self, gateway: Gateway) -> None:
        self._gateway, self._hedging = gateway, Hedging()

    async def status(self, url: str) -> Status:
        return await self._gateway.post(url, "maintenance/status", {}, Status, ASK_TIMEOUT_S)

    async def glance(self, urls: Sequence[str]) -> Roster:
        """Some member's list, which may be stale."""
        return Roster(*await self._hedging.first_answer(urls, self._list, HEDGE_S, ASK_TIMEOUT_S))

    async def current(self, urls: Sequence[str]) -> Roster:
        """The list with every change that was committed before this call. It also shows that a majority is up."""

        async def list_after_write(url: str) -> list[Enrolled]:
            # A member lists from its own memory. Deleting a key that never exists makes it catch up first.
            await self._gateway.post(url, "kv/deleterange", {"key": b"/efface/barrier"}, Answer, CHANGE_TIMEOUT_S)
            return await self._list(url)

        # Each member is asked more than once: a proposal that meets a change of leader is lost without a word.
        return Roster(*await self._hedging.first_answer([*urls] * 4, list_after_write, HEDGE_S, CHANGE_TIMEOUT_S))

    async def add_learner(self, url: str, node: Member) -> Roster:
        request = {"peerURLs": [peer_url(node)], "isLearner": True}
        listed = await self._gateway.post(url, "cluster/member/add", request, _Listed, CHANGE_TIMEOUT_S)
        return Roster(url, listed.members)

    async def promote(self, url: str, member_id: str) -> None:
        await self._gateway.post(url, "cluster/member/promote", {"ID": member_id}, Answer, CHANGE_TIMEOUT_S)

    async def remove(self, url: str, member_id: str) -> None:
        await self._gateway.post(url, "cluster/member/remove", {"ID": member_id}, Answer, CHANGE_TIMEOUT_S)

    async def hand_over(self, leader_url: str, member_id: str) -> None:
        request = {"targetID": member_id}
        await self._gateway.post(leader_url, "maintenance/transfer-leadership", request, dict, CHANGE_TIMEOUT_S)

    async def _list(self, url: str) -> list[Enrolled]:
        return (await self._gateway.post(url, "cluster/member/list", {}, _Listed, ASK_TIMEOUT_S)).members


def next_removal(
    members: Sequence[Enrolled], wanted: Collection[str], alive: Collection[str], stuck: Collection[str]
) -> Enrolled | None:
    """The member to remove next, if any. `wanted` holds peer URLs; `alive` and `stuck` hold ids."""
    listed = {member.peer_url for member in members}
    voters = [member for member in members if not member.is_learner]
    for learner in (member for member in members if member.is_learner):
        # etcd admits one learner at a time, so one that is stuck must make way.
        if learner.peer_url not in wanted or (learner.id in stuck and not listed.issuperset(wanted)):
            return learner
    all_wanted_vote = {voter.peer_url for voter in voters}.issuperset(wanted)
    for voter in sorted(voters, key=lambda voter: voter.id in alive):
        rest = [other for other in voters if other is not voter]
        rest_has_majority = 2 * sum(other.id in alive for other in rest) > len(rest)
        # A dead voter only raises the quorum. A live one stays until its successors vote.
        if voter.peer_url not in wanted and rest_has_majority and (all_wanted_vote or voter.id not in alive):
            return voter
    return None
