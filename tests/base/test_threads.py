import asyncio
import gc
import threading
import weakref

import pytest

from efface.base.threads import Threads


def running(name):
    return [thread for thread in threading.enumerate() if thread.name == name]


async def test_results_and_errors_come_back_and_one_thread_serves_calls_that_do_not_overlap():
    threads = Threads(4, "one")
    assert [await threads.start(lambda n=n: n) for n in range(5)] == list(range(5))
    with pytest.raises(ZeroDivisionError):
        await threads.start(lambda: 1 / 0)
    assert len(running("one")) == 1


async def test_a_call_that_blocks_holds_up_no_other_until_all_threads_do_and_a_cancelled_one_is_dropped():
    threads, gate, done = Threads(2, "two"), threading.Event(), []
    first = threads.start(gate.wait)
    await threads.start(int)
    second, dropped, last = threads.start(gate.wait), threads.start(lambda: done.append(1)), threads.start(int)
    dropped.cancel()
    gate.set()
    await asyncio.gather(first, second, last)
    assert not done and len(running("two")) == 2


async def test_the_threads_end_with_their_owner_and_keep_no_result():
    threads = Threads(3, "ending")
    kept = weakref.ref((await asyncio.gather(*(threads.start(threading.Event) for _ in range(3))))[0])
    started = running("ending")
    del threads
    gc.collect()
    for thread in started:
        thread.join(30)
    await asyncio.sleep(0)
    assert not running("ending") and kept() is None
