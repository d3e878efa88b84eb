"""The public API of one serving process, put together from its parts."""

from efface.control.mirror import Mirror
from efface.gate.rounds import Rounds
from efface.index.reader import IndexReader
from efface.serving import metrics
from efface.serving.access import Access
from efface.serving.erasing import Erasing
from efface.serving.operating import Operating
from efface.serving.reading import Reading
from efface.serving.search import Searcher
from efface.serving.snapshotting import Snapshotting
from efface.serving.working import Working
from efface.serving.writing import Writing
from efface.tasks import every, now_s

READY_ROUND_S = 1.0


class NodeService(Access, Writing, Reading, Working, Erasing, Operating, Snapshotting):
    def __init__(self, mirror: Mirror, index: IndexReader) -> None:
        super().__init__(mirror)
        self.rounds, self.searcher = Rounds(mirror), Searcher(self, index)
        self.when_fresh, self.search = self.rounds.when_fresh, self.searcher.search

    async def run(self) -> None:
        """An idle process still runs a round now and then, so that it knows whether it is ready."""

        async def probe() -> None:
            if not self._round_succeeded_within(READY_ROUND_S):
                self.when_fresh(lambda _: None)

        await every(0.25, probe)

    def _round_succeeded_within(self, age_s: float) -> bool:
        return self.rounds.succeeded_s is not None and now_s() - self.rounds.succeeded_s < age_s

    def ready(self) -> bool:
        """Whether it reaches a majority, and each of its replicas in sync has loaded."""
        me, board = self.env.node, self.env.board
        loaded = all(board.serving(n) & 1 for n, shard in enumerate(self.state.shards) if me in shard.trusted)
        return loaded and not self.state.snapshots.restoring and self._round_succeeded_within(3 * READY_ROUND_S)

    async def metrics(self) -> str:
        return metrics.render(await metrics.collect(self.env))

    def gauges(self) -> dict[str, float]:
        applied = min(map(self.env.board.applied, range(self.env.settings.stores)))
        return {"efface_gate_lag_entries": max(self.rounds.head - applied, 0)}
