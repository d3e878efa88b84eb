"""Withdraws the key of a node whose removal is over, shuts it out of etcd, and tells of any door that stands open."""

from efface.base.config.exposure import unencrypted
from efface.base.net.rpc import Address
from efface.base.tasks import every, now_s, together
from efface.cluster.control import commands as c
from efface.cluster.control import freshness
from efface.cluster.control.follower import StateFollower
from efface.cluster.etcd.calls import Bar, SetControl

STEP_S = 0.5
# In which a removed node that is running hears of it, and wipes its replicas and its shares. By its end, each log that
# still counts as fresh has the removal too.
GRACE_S = freshness.LASTS_S + 1.0
TURN_S = 10.0  # how long a voter waits for each one before it to start its etcd again
SHARED_KEY = (
    "the cluster's signing key is one that every node has held, so a removed node's folder can sign certificates"
    " and open ports; run `efface cluster rotate-keys DIR`"
)
OWN_KEYS_CERTIFY = (
    "some nodes sign certificates with the key in their folders, so two dead machines' disks could sign one;"
    " run `efface cluster rotate-keys DIR`"
)


class KeyWithdrawal:
    def __init__(self, follower: StateFollower) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._done_since_s: dict[str, float] = {}
        self._barred: dict[str, bytes] = {}  # the withdrawn nodes that have no connection to this node's etcd
        self._unbarred_since_s: float | None = None

    async def run(self) -> None:
        await together(every(STEP_S, self._step), every(STEP_S, self._bar))

    async def _step(self) -> None:
        self._warn()
        state, me = self._state, self._env.node
        self._done_since_s = {
            name: self._done_since_s.get(name, now_s()) for name in state.nodes if self._is_done(name)
        }
        due = [name for name, since_s in self._done_since_s.items() if now_s() >= since_s + GRACE_S]
        if due and me in state.control:
            # Its member of etcd may be needed for the vote that removes it.
            wanted = SetControl([state.nodes[name].member for name in state.control], state.position)
            if await self._env.net.call(Address(me, "supervisor"), wanted, 2.0):
                await self._follower.propose(*(c.Withdraw(name, state.control) for name in due))

    async def _bar(self) -> None:
        """Etcd checks a connection only when it is made. So the voters start it again, one at a time."""
        state, me = self._state, self._env.node
        withdrawn = state.admissions.allow_list.withdrawn
        if me not in state.control or withdrawn == self._barred:
            self._unbarred_since_s = None
            return
        self._unbarred_since_s = self._unbarred_since_s or now_s()
        owing = {voter for voters in state.admissions.lingering.values() for voter in voters}
        before = [voter for voter in state.control[: state.control.index(me)] if voter in owing or me not in owing]
        is_due = now_s() >= self._unbarred_since_s + TURN_S * len(before)
        if is_due and await self._env.net.call(Address(me, "supervisor"), Bar(withdrawn), 2.0):
            if me in owing:
                await self._follower.propose(c.Barred(me, len(withdrawn)))
            self._barred, self._unbarred_since_s = withdrawn, None

    def _is_done(self, name: str) -> bool:
        state = self._state
        if not state.has_left(name) or name in state.admissions.withdrawn:
            return False
        return state.is_destroyed(state.nodes[name].secret)

    def _warn(self) -> None:
        authority, notices = self._state.admissions.authority, self._env.notices
        members = [node.member for node in self._state.nodes.values() if node.state != "removed"]
        own_keys_certify = not all(one.certificate_key for one in self._state.admissions.members.values())
        for name, text in (
            ("own_keys_certify", OWN_KEYS_CERTIFY if own_keys_certify and self._env.settings.encrypt else ""),
            ("shared_signing_key", SHARED_KEY if authority is None or authority.was_shared else ""),
            ("unencrypted_traffic", "; ".join(unencrypted(self._env.settings, members))),
        ):
            if text:
                notices.warning(name, text)
            else:
                notices.clear(name)
