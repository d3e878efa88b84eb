"""Runs the event loop's searches that read rows from the disk, many at a time.

What the page cache has for all of them is taken in one call. Those that need more are parked, and a thread makes their
reads in one call, with the interpreter's lock released. They go on when it returns, so nothing polls, and the loop
never waits for the disk. Tenants take turns at the threads.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, TypeVar

from msgspec import Struct

from efface.base.disk import Disk
from efface.engine.index.on_disk import Chunks, Steps
from efface.engine.query import TooLong
from efface.engine.storage.reader import Reads

T = TypeVar("T")

MOST_PARKED, WAITING_A_TENANT = 1024, 256
_THREADS = 4
_READS_A_CALL = 400  # and those of one more search. Their rows then take the loop about two milliseconds


class _Search(Struct, eq=False):
    tenant: bytes
    steps: Steps[Any]
    outcome: asyncio.Future[Any]
    asked: list[Reads]
    number: int = 0  # from when it is first parked


class Parking:
    def __init__(self, chunks: Chunks, disk: Disk) -> None:
        self._chunks, self._disk = chunks, disk
        self._parked: dict[_Search, None] = {}  # until they hold nothing, even if they are cancelled
        self._waiting: dict[bytes, deque[_Search]] = {}  # those of them that no thread has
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
        if not search.number:
            if len(self._parked) >= MOST_PARKED or len(self._waiting.get(search.tenant, ())) >= WAITING_A_TENANT:
                self._end(search, TooLong())
                return
            search.number = self.count = self.count + 1
            self._parked[search] = None
        self._waiting.setdefault(search.tenant, deque()).append(search)
        self._start_reader()

    def _start_reader(self) -> None:
        """It begins in the loop's next turn, with all that has been parked by then."""
        if self._waiting and not self._is_starting and len(self._readers) < _THREADS:
            self._is_starting = True
            self._readers.add(asyncio.create_task(self._read()))

    async def _read(self) -> None:
        self._is_starting, searches = False, self._take_turns()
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
        searches, reads, waiting = [], 0, self._waiting
        while waiting and reads < _READS_A_CALL:
            own = waiting.pop(tenant := next(iter(waiting)))
            searches.append(search := own.popleft())
            reads += sum([len(each.locators) for each in search.asked])
            if own:
                waiting[tenant] = own
        return searches
