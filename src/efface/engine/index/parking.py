"""Runs the event loop's searches that read rows from the disk, many at a time.

What the page cache has for all of them is taken in one call. Those that need more are parked, and a thread makes their
reads in one call, with the interpreter's lock released. They go on when it returns, so nothing polls, and the loop
never waits for the disk. Tenants take turns at the threads.

The process's queue sees none of that wait, so the same rule bounds it here: once the backlog stands, late searches are
refused. Those that have had a turn go first, and are never refused, or their reads would be wasted.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, TypeVar

from msgspec import Struct

from efface.base.backlog import LATE_S, Backlog
from efface.base.disk import Disk
from efface.base.errors import Overloaded
from efface.base.tasks import now_s
from efface.engine.index.on_disk import Chunks, Steps
from efface.engine.query import TooLong
from efface.engine.storage.reader import Reads

T = TypeVar("T")

MOST_PARKED, WAITING_A_TENANT = 1024, 256
_THREADS = 4
_READS_A_CALL = 400  # and those of one more search. Their rows then take the loop about two milliseconds
_TOO_MANY = "too many searches wait for this node's disk"


class _Search(Struct, eq=False):
    tenant: bytes
    steps: Steps[Any]
    outcome: asyncio.Future[Any]
    asked: list[Reads]
    number: int = 0  # from when it is first parked
    since_s: float = 0.0


class Parking:
    def __init__(self, chunks: Chunks, disk: Disk, has_help: Callable[[], bool] = bool) -> None:
        self._chunks, self._disk = chunks, disk
        self._parked: dict[_Search, None] = {}  # until they hold nothing, even if they are cancelled
        self._waiting: dict[bytes, deque[_Search]] = {}  # those of them that have had no turn
        self._begun: deque[_Search] = deque()  # and those that need another
        self._backlog = Backlog(lambda: sum(map(len, self._waiting.values())), has_help)
        self._readers: set[asyncio.Task[None]] = set()
        self._is_starting = False
        self._progress = asyncio.Event()
        self.count = 0  # of the searches that have ever been parked

    def run(self, searches: Iterable[tuple[bytes, Steps[T]]]) -> list[asyncio.Future[T]]:
        """Each one's outcome, which is done already unless it is parked. That is `TooLong` if there is no room."""
        new = asyncio.get_running_loop().create_future
        begun = [_Search(tenant, steps, new(), []) for tenant, steps in searches]
        self._advance(begun)
        return [search.outcome for search in begun]

    def holding(self, is_meant: Callable[[bytes], bool], count: int) -> int:
        """How many searches of such tenants are still parked, of the first `count`."""
        return sum(search.number <= count and is_meant(search.tenant) for search in self._parked)

    async def outlast(self, is_meant: Callable[[bytes], bool]) -> None:
        """Waits for the searches of such tenants that are parked now."""
        count = self.count
        while self.holding(is_meant, count):
            self._progress.clear()
            await self._progress.wait()

    def _advance(self, searches: list[_Search]) -> None:
        """Each has got all that it has asked for."""
        while searches := [search for search in searches if self._step(search)]:
            self._chunks.fetch([reads for search in searches for reads in search.asked], False)
            ready = []
            for search in searches:
                if all(reads.is_done for reads in search.asked):
                    ready.append(search)
                else:
                    self._park(search)
            searches = ready

    def _step(self, search: _Search) -> bool:
        """Whether it has asked for more."""
        try:
            if not search.outcome.done():
                search.asked = next(search.steps)
                return True
        except StopIteration as end:
            search.outcome.set_result(end.value)
        except Exception as error:
            return self._end(search, error)
        return self._end(search)

    def _end(self, search: _Search, error: Exception | None = None) -> bool:
        search.steps.close()
        search.asked = []
        self._parked.pop(search, None)
        if error and not search.outcome.done():
            search.outcome.set_exception(error)
        return False

    def _park(self, search: _Search) -> None:
        if search.number:
            self._begun.append(search)
        elif len(self._parked) >= MOST_PARKED or len(self._waiting.get(search.tenant, ())) >= WAITING_A_TENANT:
            self._end(search, TooLong())
        else:
            search.number = self.count = self.count + 1
            search.since_s, self._parked[search] = now_s(), None
            self._waiting.setdefault(search.tenant, deque()).append(search)
        self._start_reader()

    def _start_reader(self) -> None:
        """It begins in the loop's next turn, with all that has been parked by then."""
        if (self._waiting or self._begun) and not self._is_starting and len(self._readers) < _THREADS:
            self._is_starting = True
            self._readers.add(asyncio.create_task(self._read()))

    async def _read(self) -> None:
        self._is_starting, searches = False, self._take_turns()
        self._refuse_late()
        self._start_reader()
        try:
            if asked := [reads for search in searches if not search.outcome.done() for reads in search.asked]:
                await self._disk.run(partial(self._chunks.fetch, asked, True))
            self._advance(searches)
        except Exception as error:
            for search in searches:
                self._end(search, error)
        finally:
            self._readers.discard(asyncio.current_task())
        self._progress.set()
        self._start_reader()

    def _take_turns(self) -> list[_Search]:
        searches, reads = [], 0
        while (self._begun or self._waiting) and reads < _READS_A_CALL:
            searches.append(search := self._begun.popleft() if self._begun else self._next_in_turn())
            reads += sum([len(each.locators) for each in search.asked])
        return searches

    def _next_in_turn(self) -> _Search:
        own = self._waiting.pop(tenant := next(iter(self._waiting)))
        if len(own) > 1:
            self._waiting[tenant] = own
        return own.popleft()

    def _refuse_late(self) -> None:
        now, waiting = now_s(), self._waiting
        if self._backlog.must_be_cut(now, min([own[0].since_s for own in waiting.values()], default=now)):
            for tenant, own in list(waiting.items()):
                while own and own[0].since_s <= now - LATE_S:
                    self._end(own.popleft(), Overloaded(_TOO_MANY))
                if not own:
                    del waiting[tenant]
