"""Forks a process that runs one coroutine, stops on SIGTERM, and never outlives its parent."""

import asyncio
import contextlib
import logging
import os
import signal
from collections.abc import Callable, Coroutine
from typing import Any

import uvloop

from efface.base import prctl
from efface.base.errors import LaterFormat
from efface.base.failures import Fatal
from efface.node import logs

Main = Callable[[], Coroutine[Any, Any, None]]

MET_LATER_FORMAT = os.EX_DATAERR  # a child's exit status, after which starting it again is of no use

logger = logging.getLogger(__name__)


def fork(node: str, name: str, main: Main) -> int:
    """Returns the child's pid. The caller has one thread and no event loop, and has blocked SIGTERM."""
    parent = os.getpid()
    if pid := os.fork():
        return pid
    status = 1
    try:
        logs.configure(node, name)
        prctl.die_with(parent)
        prctl.set_name(f"efface-{name}")
        # A terminal signals the whole process group, but it is the parent that stops its children, in order.
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        # Not asyncio.run: after a failure it would keep the process half alive until every thread had ended.
        uvloop.new_event_loop().run_until_complete(_run_until_told(main))
        status = 0
    except BaseException as error:
        logger.exception("the process failed")
        if BaseExceptionGroup("", [error]).subgroup(LaterFormat):
            status = MET_LATER_FORMAT
    finally:
        os._exit(status)


async def _run_until_told(main: Main) -> None:
    loop, task = asyncio.get_running_loop(), asyncio.create_task(main())
    loop.set_exception_handler(_on_loop_error)
    loop.add_signal_handler(signal.SIGTERM, lambda: task.cancelling() or task.cancel())
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    with contextlib.suppress(asyncio.CancelledError):
        await task


def _on_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """What lacked memory is not tried again: a listener that fails to accept one connection accepts no other."""
    try:
        logs.log_loop_error(loop, context)
    finally:
        if isinstance(context.get("exception"), MemoryError | Fatal):
            os._exit(1)
