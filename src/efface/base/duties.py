"""Background duties that guard no safety. One that fails is reported and begun again, and its process goes on."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from efface.base.environment import Environment
from efface.base.errors import Internal, Refused, Unavailable
from efface.base.failures import failure_of, is_fatal
from efface.base.tasks import Cancellation, now_s, report_bug, together

Duty = Callable[[], Awaitable[object]]

FIRST_PAUSE_S, LONGEST_PAUSE_S = 1.0, 30.0
CALM_S = 30.0  # a duty that has run for so long has recovered


async def keep_up(env: Environment, **duties: Duty) -> None:
    """Runs them side by side. Each must be safe to begin again at any point. The operator sees their names."""
    await together(*(see_through(env, name, partial(_for_ever, duty)) for name, duty in duties.items()))


async def _for_ever(duty: Duty) -> None:
    await duty()
    raise RuntimeError("a lasting duty has ended unasked")


async def see_through(env: Environment, name: str, duty: Duty) -> None:
    """As `keep_up`, for a duty that has an end."""
    notice, failures, cancellation = f"failed_{name}", 0, Cancellation()
    clearing: asyncio.TimerHandle | None = None

    def report(failure: Exception, pause_s: float = 0.0, is_problem: bool = False) -> None:
        nonlocal clearing
        post = env.notices.problem if is_problem else env.notices.warning
        post(notice, f"{failure_of(failure, f'its duty `{name}`')}; it is begun again")
        if clearing:
            clearing.cancel()
        clearing = asyncio.get_running_loop().call_later(pause_s + CALM_S, env.notices.clear, notice)

    report_bug.set(report)
    while True:
        began_s = now_s()
        try:
            await duty()
            return
        except Exception as error:
            if is_fatal(error):
                raise
            failure = None if _is_passing(error) else error
        failures = (failures if now_s() < began_s + CALM_S else 0) + bool(failure)
        pause_s = min(FIRST_PAUSE_S * 2 ** min(max(failures - 1, 0), 10), LONGEST_PAUSE_S)
        if failure:
            report(failure, pause_s, is_problem=failures > 1)
        cancellation.check()
        await asyncio.sleep(pause_s)


def _is_passing(error: Exception) -> bool:
    """Every 503 is, such as that of a full disk. Whoever is the cause of it reports it."""
    if isinstance(error, Refused):
        return error.status == 503
    return isinstance(error, Unavailable) and not isinstance(error, Internal)
