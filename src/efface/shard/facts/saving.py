"""Puts the facts of a primary's commits into the bundle, before clients are told of them.

Only committed facts are saved, so a restore never deletes a record, or gives it to a person, for a write that failed.
Those that come during one write share the next.
"""

from collections import deque
from collections.abc import Iterable
from typing import NoReturn

from efface.base.errors import Overloaded, Unavailable
from efface.base.tasks import Signal, insist
from efface.bundle.facts import Fact, Facts
from efface.cluster.control.model import majority
from efface.shard.facts.access import Access
from efface.shard.facts.binding import Binding
from efface.shard.facts.carbons import Carbons, Leader
from efface.shard.facts.sheets import Sheets, weight_of
from efface.shard.replica import Replica

SAVE_S = 6.0
UNSAVED_BYTES = 8 << 20


class Saving:
    def __init__(self, replica: Replica, access: Access, primary: Leader) -> None:
        self._replica, self._state, self.binding = replica, replica.state, Binding(replica, access, primary.propose)
        self.sheets, self.carbons = Sheets(replica, self.binding), Carbons(replica, self.binding, primary)
        self.purged_through = 0  # a position of the log
        self._noted = 0  # counts the calls of `note`
        self._committed = self._saved = 0
        self._unsaved: deque[tuple[int, bytes, list[Fact]]] = deque()
        self._unsaved_keys: dict[bytes, int] = {}
        self._unsaved_bytes = 0
        self._wanted = self._begun = self._ended = 0  # rounds of writing
        self._due, self._progress, self.untidy = Signal(), Signal(), Signal()
        self.obstacle, self._admitted = "", set[bytes]()

    def note(self, tenant: bytes, facts: list[Fact]) -> None:
        """In the step in which their items are put."""
        if facts and self._state.bundle.shared:
            self._noted += 1
            self._unsaved.append((self._noted, tenant, facts))
            self._unsaved_keys |= {fact.key: self._noted for fact in facts}
            self._unsaved_bytes += sum(map(weight_of, facts))

    def note_changes(self, tenant: bytes, keys: Iterable[bytes]) -> None:
        """In the step in which any items are put."""
        if self.carbons.note(tenant, keys):
            self.want_carbons()

    def want_carbons(self) -> None:
        """Of all that has been put. A round that is under way may have taken that already."""
        if self._ended >= self._wanted or self.carbons.have_changes:
            self._wanted = self._begun + 1
            self._due.notify()

    async def save_carbons(self) -> None:
        """Of all that has been put, before the only other copy of an item goes."""
        if self.carbons.are_in_use:
            await self.save(0, even_if_saved=True)

    async def admit(self, tenant: bytes) -> None:
        """Before records are written. A restore looks for their facts only in the shards that its log gives them."""
        if tenant not in self._admitted and self._state.bundle.shared:
            await self._replica.follower.bundled(self._state.tenants[tenant].shaped_at)
            self._admitted.add(tenant)
        if self._unsaved_bytes > UNSAVED_BYTES:
            raise Overloaded(f"too many writes to shard {self._replica.number} wait for the recovery bundle")

    def last_of(self, keys: Iterable[bytes] | None = None) -> int:
        """The count of the last unsaved note of these items, or of any. 0 if there is none."""
        if keys is None or not self._unsaved:
            return self._noted if self._unsaved else 0
        return max([self._unsaved_keys.get(key, 0) for key in keys], default=0)

    async def vouch(self, noted: int, tenant: bytes, seqno: int, ticket: int) -> None:
        """As `save`, before a client is told of a commit.

        If the nodes that it has not reached are a majority with just one that it has, that one's disk could go back
        unnoticed. Then its seqno must be in the bundle too.
        """
        self.sheets.note_committed(tenant, seqno, ticket)
        size = self._state.size
        is_exposed = size - len(self._replica.shard.writers) + 1 >= majority(size)
        await self.save(noted, even_if_saved=is_exposed or self.carbons.are_in_use)

    async def save(self, noted: int, even_if_saved: bool = False) -> None:
        """Returns once the bundle has the facts of so many notes, which are committed."""
        self._committed = max(self._committed, noted)
        if not self._state.bundle.shared or (noted <= self._saved and not even_if_saved):
            return
        self._wanted = wanted = self._begun + 1
        self._due.notify()
        try:
            await self._progress.until(lambda: self._ended >= wanted, SAVE_S, "the recovery bundle does not answer")
        except Unavailable as failure:
            raise Unavailable(self.obstacle or str(failure)) from None

    async def run(self) -> NoReturn:
        while True:
            while self._ended >= self._wanted:
                await self._due.wait()
            await insist(self._write)
            self._progress.notify()

    async def _write(self) -> None:
        self._begun += 1
        through, due = self._committed, Facts()
        for _, tenant, facts in (each for each in self._unsaved if each[0] <= through):
            due.setdefault(tenant, []).extend(facts)
        try:
            async with self.carbons.saving() as listing:
                await self.sheets.add(due, listing)
        except Unavailable as failure:
            self.obstacle = str(failure)
            raise
        self._saved, self._ended, self.obstacle = through, self._begun, ""
        while self._unsaved and self._unsaved[0][0] <= through:
            self._unsaved_bytes -= sum(map(weight_of, self._unsaved.popleft()[2]))
        self._unsaved_keys = {key: noted for key, noted in self._unsaved_keys.items() if noted > through}
