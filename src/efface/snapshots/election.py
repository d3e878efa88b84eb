"""Which control node keeps the archive: the first that answers and sees it.

Two may both think so for a while. That costs time and no safety, because opening the archive shuts the other out.
"""

import secrets
from collections.abc import Callable

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, attempt_all, now_s
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import majority
from efface.snapshots import calls
from efface.snapshots.archive import Site

ASK_S = 2.0
TRUST_SIGHT_S = 10.0
MARKERS = "markers"


async def leave_marker(site: Site) -> str:
    """Writes an object of a new name into both stores. Whoever can read it there sees the same stores."""
    marker = f"{MARKERS}/{site.cluster}-{secrets.token_hex(8)}"
    for store in (site.content, site.bundle):
        await store.claim()
        await store.put(marker, b"efface-marker-1\n")
    return marker


class Election:
    def __init__(self, mirror: StateFollower, site: Callable[[], Site]) -> None:
        self._env, self._state, self._site = mirror.env, mirror.state, site
        self._seen, self._seen_s = "", 0.0
        self.leads = False
        self.lost = False  # every keeper answers, and none sees the archive
        self._env.net.handle(calls.SeesArchive, self._sees)

    async def hold(self) -> None:
        marker = self._state.snapshots.marker
        answers = await self._ask(marker)
        answering = [keeper for keeper, sees in answers.items() if sees is not None]
        seeing = [keeper for keeper, sees in answers.items() if sees]
        self.lost = bool(marker) and not seeing and len(answering) == len(answers)
        candidates = answering if self.lost or not marker else seeing
        self.leads = len(answering) >= majority(len(self._state.control)) and candidates[:1] == [self._env.node]

    async def prove_shared(self) -> str:
        """A marker that so many keepers see that every majority has one of them."""
        site = self._site()
        marker = await leave_marker(site)
        answers = await self._ask(marker)
        blind = [keeper for keeper, sees in answers.items() if sees is False]
        if not blind and sum(map(bool, answers.values())) >= majority(len(self._state.control)):
            return marker
        await site.content.delete([marker])
        await site.bundle.delete([marker])
        if not blind:
            raise Unavailable("too few control nodes answer")
        raise ArchiveError(
            f"{', '.join(blind)} cannot see what {self._env.node} wrote to snapshot_dir ({site.content.place}) and"
            f" bundle_path ({site.bundle.place}); every control node must share both"
        )

    async def forget_other_markers(self) -> None:
        site, marker = self._site(), self._state.snapshots.marker
        for store in (site.content, site.bundle):
            ours = (name for name in await store.names(MARKERS) if name.startswith(f"{MARKERS}/{site.cluster}-"))
            await store.delete([name for name in ours if marker and name != marker])

    async def _ask(self, marker: str) -> dict[str, bool | None]:
        keepers, call = self._state.keepers, calls.SeesArchive(marker)
        answers = await attempt_all(self._env.net.call(Address(keeper, "steward"), call, ASK_S) for keeper in keepers)
        return dict(zip(keepers, answers, strict=True))

    async def _sees(self, call: calls.SeesArchive) -> bool:
        if call.marker and (call.marker != self._seen or now_s() > self._seen_s + TRUST_SIGHT_S):
            if not await attempt(self._look(call.marker)):
                return False
            self._seen, self._seen_s = call.marker, now_s()
        return True

    async def _look(self, marker: str) -> bool:
        site = self._site()
        return bool(await site.content.get(marker) and await site.bundle.get(marker))
