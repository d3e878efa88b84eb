"""Which workers a primary knows to exist, so that a build waits only for what one of them will make."""

from collections.abc import Callable, Iterator
from typing import NoReturn

from efface.base.items import EMBED
from efface.base.tasks import Signal, attempt, now_s
from efface.cluster.control import commands as c
from efface.shard.replication.primary import Primary

ASKED_S = 300.0  # for how long after a worker has asked for a recipe one is taken to be there
FIRST_CALL_S = 10.0  # for a worker that is running to find a new primary that has taken over waiting artifacts
NOTES_AN_ENTRY = 1000


class Workers:
    def __init__(self, primary: Primary, model_of: Callable[[bytes], str | None]) -> None:
        self._model_of = model_of
        self._follower, self._tenants, self._began_s = primary.control, primary.state.tenants, now_s()
        self._asked_s: dict[tuple[bytes | None, str, str | None], float] = {}  # by its tenant, recipe and model
        self._unlogged: dict[bytes, int] = {}  # tenants with an embedder, and their `model_at`
        self._inherited = {slice_.tenant for slice_ in primary.replica.slices() if slice_.catalog.waiting.by_key}
        self._stirred = Signal()

    def note_ask(self, tenant: bytes | None, recipes: list[str], model: str | None) -> None:
        self._asked_s |= {(tenant, recipe, model): now_s() for recipe in recipes}

    def note_embedder(self, tenant: bytes) -> None:
        """An outside worker has leased one of the tenant's `embed` jobs."""
        if not (known := self._tenants[tenant]).has_embedder:
            self._unlogged[tenant] = known.model_at
            self._stirred.notify()

    def forget_expired(self) -> None:
        self._asked_s = {ask: at_s for ask, at_s in self._asked_s.items() if now_s() < at_s + ASKED_S}

    def is_served(self, tenant: bytes, recipe: str) -> bool:
        """Whether a worker that could do such a job has asked for one lately."""
        model = self._model_of(tenant)
        return (None, recipe, model) in self._asked_s or (tenant, recipe, model) in self._asked_s

    def will_embed(self, tenant: bytes) -> bool:
        """A tenant that has had an embedder is taken to have one, however long that is away."""
        has_had_one = self._tenants[tenant].has_embedder or tenant in self._unlogged
        may_call = tenant in self._inherited and now_s() < self._began_s + FIRST_CALL_S
        return has_had_one or may_call or self.is_served(tenant, EMBED)

    async def log_embedders(self) -> NoReturn:
        while True:
            if not (some := list(self._unlogged.items())[:NOTES_AN_ENTRY]):
                await self._stirred.wait(60)
            elif await attempt(self._follower.propose(*(each for one in some for each in self._notes(*one)))):
                logged = set(some)
                self._unlogged = {tenant: at for tenant, at in self._unlogged.items() if (tenant, at) not in logged}
            else:
                await self._stirred.wait(1.0)

    def _notes(self, tenant: bytes, model_at: int) -> Iterator[c.Command]:
        """A change of model that has ended for want of an embedder has yet to wait for the text that had no vector."""
        yield c.HasEmbedder(tenant, model_at)
        known = self._tenants[tenant]
        if model_at and not (known.promoted or known.has_embedder) and self._follower.state.version >= 8:
            yield from (c.Reembedded(tenant, shard, 0, is_behind=True) for shard in known.shards)
