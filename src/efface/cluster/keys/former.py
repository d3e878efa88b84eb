"""Finds the shares that folders from a backup bring back. Their dealing was replaced since, but not their key."""

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt_all
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Follow
from efface.cluster.control.follower import StateFollower
from efface.cluster.keys.keeper import KEEPER_S, GetFormerShares, Share

PAGE_S = 10.0


class FormerShares:
    def __init__(self, mirror: StateFollower) -> None:
        self._env, self._state = mirror.env, mirror.state
        self._thresholds: dict[bytes, int] = {}  # by the hash of each share of a dealing that was looked up

    async def gather(self, secret: str) -> list[Share] | None:
        """Enough shares of one dealing, or None. Unavailable if silent keepers may have the rest."""
        keepers = dict.fromkeys(name for dealing in self._state.living(secret) for name in dealing.keepers)
        answers = await attempt_all(
            self._env.net.call(Address(name, "steward"), GetFormerShares(secret), KEEPER_S) for name in keepers
        )
        by_dealing: dict[int, dict[int, Share]] = {}
        for share in (share for answer in answers for share in answer or ()):
            if share.secret == secret and await self._threshold(share):
                by_dealing.setdefault(share.replaces, {})[share.index] = share
        found = [list(shares.values()) for shares in by_dealing.values()]
        lacking = [self._thresholds[shares[0].hash] - len(shares) for shares in found]
        if found and min(lacking) <= 0:
            return found[lacking.index(min(lacking))]
        if found and min(lacking) <= answers.count(None):
            raise Unavailable("too few keepers gave their share of a key")
        return None

    async def _threshold(self, share: Share) -> int:
        """The state has forgotten the dealing, so this reads the log. It is 0 for a share that is not in it."""
        position, wanted = share.replaces, share.hash
        while wanted not in self._thresholds:
            page = await self._env.net.call(Address(self._env.node, "log"), Follow(position, 0), PAGE_S)
            position += len(page)
            for command in (command for raw in page if wanted in raw for command in c.decode(raw).commands):
                if isinstance(command, c.OpenDealing | c.Deal):
                    self._thresholds |= dict.fromkeys(command.share_hashes, command.threshold)
            if not page:
                self._thresholds.setdefault(wanted, 0)
        return self._thresholds[wanted]
