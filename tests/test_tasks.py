import asyncio
import inspect
from pathlib import Path
from unittest.mock import Mock

import pytest

import efface
from efface.base.duties import keep_up
from efface.base.environment import Reboot
from efface.base.errors import Internal, Unavailable
from efface.base.failures import Fatal
from efface.base.tasks import TaskGroup, attempt, attempt_all, attempt_all_for_client, every, insist, lasting, together
from efface.server.long_searches import LongSearches


async def fail_when(moment):
    await moment
    raise Unavailable("a part failed")


async def test_a_failure_at_the_moment_of_a_cancellation_does_not_hide_it():
    moment = asyncio.get_running_loop().create_future()
    task = asyncio.ensure_future(attempt(together(fail_when(moment), asyncio.sleep(60))))
    for _ in range(3):
        await asyncio.sleep(0)
    moment.set_result(None)
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()


async def test_a_failure_alone_is_raised_as_it_is_every_time():
    for _ in range(2):
        with pytest.raises(Unavailable, match="a part failed"):
            await together(fail_when(asyncio.sleep(0)), asyncio.sleep(60))


@pytest.mark.parametrize("side_by_side", [attempt_all, attempt_all_for_client])
async def test_work_that_is_cancelled_before_it_begins_is_not_left_unawaited(side_by_side):
    coroutine, future = asyncio.sleep(60), asyncio.get_running_loop().create_future()
    task = asyncio.ensure_future(side_by_side([coroutine, future]))
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    assert inspect.getcoroutinestate(coroutine) == inspect.CORO_CLOSED and future.cancelled()


async def fail_when_cancelled(begun, failure):
    assert not begun.is_set(), "it was tried again after the cancellation"
    begun.set()
    try:
        await asyncio.Event().wait()
    except asyncio.CancelledError:
        raise failure from None


async def end_of(repeat, failure):
    begun = asyncio.Event()
    task = asyncio.ensure_future(repeat(lambda: fail_when_cancelled(begun, failure)))
    await begun.wait()
    task.cancel()
    for _ in range(20):
        await asyncio.sleep(0)
    return task


@pytest.mark.parametrize("repeat", [lambda step: every(0, step), insist, lambda step: keep_up(Mock(), duty=step)])
async def test_whatever_repeats_a_step_ends_though_the_step_hides_the_cancellation(repeat):
    assert (await end_of(repeat, Unavailable())).cancelled()


async def test_only_a_fatal_error_wins_over_a_cancellation():
    assert (await end_of(lambda step: together(step()), KeyError())).cancelled()
    assert isinstance((await end_of(lambda step: together(step()), Reboot("now"))).exception(), Reboot)


async def test_a_failure_after_the_block_leaves_the_caller_uncancelled():
    with pytest.raises(Unavailable):
        async with TaskGroup() as group:
            group.start(fail_when(asyncio.sleep(0)))
    assert not asyncio.current_task().cancelling()


def test_a_node_uses_no_other_group():
    root = Path(efface.__file__).parent
    users = {str(path.relative_to(root)) for path in root.rglob("*.py") if "asyncio.TaskGroup" in path.read_text()}
    assert {user for user in users if not user.startswith(("bench/", "chaos/", "client/"))} == {"base/tasks.py"}


async def a_bug():
    raise Internal("an entry does not fit")


@pytest.mark.parametrize("duty", [lambda: every(0, a_bug), lambda: insist(a_bug), a_bug, lambda: asyncio.sleep(0)])
async def test_a_duty_that_meets_a_bug_or_ends_unasked_is_shown(duty):
    env, posted = Mock(), asyncio.Queue()
    env.notices.warning = lambda name, _: posted.put_nowait(name)
    task = asyncio.ensure_future(keep_up(env, signing=duty))
    assert await asyncio.wait_for(posted.get(), 30) == "failed_signing"
    task.cancel()


async def test_a_lasting_task_that_ends_is_fatal():
    told = asyncio.Queue()
    asyncio.get_running_loop().set_exception_handler(lambda _, context: told.put_nowait(context["exception"]))
    lasting(a_bug())
    assert isinstance(error := await told.get(), Fatal) and isinstance(error.__cause__, Internal)


async def test_a_cancellation_inside_one_long_search_stops_no_other():
    async def cancelled():
        raise asyncio.CancelledError

    searches = LongSearches()
    first, second = searches.run(b"a", cancelled, 60), searches.run(b"b", lambda: asyncio.sleep(0, "hit"), 60)
    assert await asyncio.wait_for(second, 30) == "hit" and first.cancelled()
