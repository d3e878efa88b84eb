"""Background duties that guard no safety. One that fails is reported and begun again, and its process goes on."""

import asyncio
from collections.abc import Awaitable, Callable

import apsw

from efface.base.environment import Environment, Reboot
from efface.base.errors import Refused, Unavailable
from efface.base.failures import failure_of
from efface.base.tasks import now_s, together

Duty = Callable[[], Awaitable[object]]

FIRST_PAUSE_S, LONGEST_PAUSE_S = 1.0, 30.0
CALM_S = 30.0  # a duty that has run for so long has recovered

# After a failure of a database, its open transaction may have been rolled back under the state in memory.
_FATAL = (Reboot, MemoryError, apsw.Error)


async def keep_up(env: Environment, **duties: Duty) -> None:
    """Runs them side by side. Each must be safe to begin again at any point. The operator sees their names."""
    await together(*(_keep_up(env, name, duty) for name, duty in duties.items()))


async def _keep_up(env: Environment, name: str, duty: Duty) -> None:
    notice, failures = f"failed_{name}", 0
    clearing: asyncio.TimerHandle | None = None
    while True:
        began_s = now_s()
        try:
            await duty()
            return
        except Exception as error:
            group = ExceptionGroup(name, [error])
            if group.subgroup(_FATAL):
                raise
            failure = group.split(_is_passing)[1]
        failures = (failures if now_s() < began_s + CALM_S else 0) + bool(failure)
        pause_s = min(FIRST_PAUSE_S * 2 ** min(max(failures - 1, 0), 10), LONGEST_PAUSE_S)
        if failure:
            post = env.notices.problem if failures > 1 else env.notices.warning
            post(notice, f"{failure_of(failure, f'its duty `{name}`')}; it is begun again")
            if clearing:
                clearing.cancel()
            clearing = asyncio.get_running_loop().call_later(pause_s + CALM_S, env.notices.clear, notice)
        await asyncio.sleep(pause_s)


def _is_passing(error: BaseException) -> bool:
    """Every 503 is, such as that of a full disk. Whoever is the cause of it reports it."""
    return isinstance(error, Unavailable) or (isinstance(error, Refused) and error.status == 503)
