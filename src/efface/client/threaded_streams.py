"""The blocking client's streams: those of the asynchronous client, on an event loop in a thread of its own.

A caller only hands its search to that thread and waits on a lock. So an exception from a signal handler, wherever it
lands, leaves the stream in step for the other callers.
"""

import asyncio
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from efface.client.response import Response
from efface.client.searches import Search
from efface.client.stream import Stream, required
from efface.client.streams import Streams
from efface.client.waiting import Chore, ReplyWatcher, timed_out


class _Waiter:
    __slots__ = ("has_gone", "number", "ready", "response")

    def __init__(self) -> None:
        self.has_gone, self.number, self.ready = False, 0, threading.Lock()
        self.response: Response | None = None
        self.ready.acquire()

    def done(self) -> bool:
        return self.has_gone

    def set_result(self, response: Response | None, /) -> None:
        self.response = response
        self.ready.release()


class _Shared:
    """A stream, as other threads use it."""

    def __init__(self, stream: Stream) -> None:
        self._stream, self._loop = stream, asyncio.get_running_loop()

    @property
    def is_open(self) -> bool:
        return self._stream.is_open

    @property
    def oldest_s(self) -> float:
        return self._stream.oldest_s

    async def search(self, search: Search, timeout_s: float, watcher: ReplyWatcher) -> Response:
        waiter, waited_s = _Waiter(), 0.0
        try:
            is_sent = self._soon(self._send, search, waiter)
            while is_sent and not waiter.ready.acquire(timeout=(tick_s := watcher.tick_s)):
                waited_s, is_sent = waited_s + tick_s, not self._stream.closed.is_set()
                if is_sent and (waited_s >= timeout_s or not watcher.is_worth_waiting()):
                    raise timed_out()
            return required(waiter.response)
        except BaseException:
            waiter.has_gone = True
            self._soon(lambda: self._stream.cancel(waiter.number))
            raise

    def retire(self) -> None:
        self._soon(self._stream.retire)

    def _send(self, search: Search, waiter: _Waiter) -> None:
        waiter.number = self._stream.send(search, waiter)

    def _soon(self, callback: Callable[..., None], *arguments: object) -> bool:
        with suppress(RuntimeError):  # the loop has ended with its last stream
            self._loop.call_soon_threadsafe(callback, *arguments)
            return True
        return False


class _Thread:
    """It runs while a stream is open or being opened."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._chores: deque[Chore] = deque()
        self._wake: Callable[[], object] | None = None  # None while no thread runs

    def start(self, chore: Chore) -> None:
        with self._lock:
            self._chores.append(chore)
            if self._wake:
                self._wake()
            else:
                threading.Thread(target=self._run, name="efface-streams", daemon=True).start()
                self._wake = lambda: None

    def adopt(self, stream: Stream) -> _Shared:
        async def outlast() -> None:
            await stream.closed.wait()

        self.start(outlast)
        return _Shared(stream)

    def _run(self) -> None:
        # Not the program's own kind of loop: a forked child that frees one of uvloop's can disturb the parent's.
        with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
            runner.run(self._serve())

    async def _serve(self) -> None:
        loop, changed, tasks = asyncio.get_running_loop(), asyncio.Event(), list[asyncio.Task[None]]()
        while True:
            with self._lock:
                tasks = [task for task in tasks if not task.done()]
                while self._chores:
                    tasks.append(asyncio.create_task(self._chores.popleft()()))
                    tasks[-1].add_done_callback(lambda _: changed.set())
                self._wake = (lambda: loop.call_soon_threadsafe(changed.set)) if tasks else None
            if not tasks:
                return
            await changed.wait()
            changed.clear()


def threaded_streams() -> Streams:
    thread = _Thread()
    return Streams(thread.start, thread.adopt)
