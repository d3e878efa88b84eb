"""The steward's look at the processes of its own node."""

from efface.base.environment import Environment
from efface.base.net.rpc import Address
from efface.base.notices import Checkup, Notice
from efface.base.tasks import attempt_all, every

CHECKUP_S = 1.0


class Checkups:
    def __init__(self, env: Environment) -> None:
        self._env = env
        self._told: dict[Address, list[Notice]] = {}

    async def run(self) -> None:
        await every(CHECKUP_S, self._ask)

    @property
    def notices(self) -> tuple[Notice, ...]:
        """One of each name, however many processes have posted it."""
        return tuple(sorted({notice.name: notice for told in self._told.values() for notice in told}.values()))

    def gauges(self) -> dict[str, float]:
        return {
            f'{"efface_problems" if notice.is_problem else "efface_warnings"}{{name="{notice.name}"}}': 1.0
            for notice in self.notices
        }

    async def _ask(self) -> None:
        env = self._env
        processes = [Address(env.node, "supervisor"), *env.processes]
        answers = await attempt_all(env.net.call(process, Checkup(), CHECKUP_S) for process in processes)
        self._told |= {process: told for process, told in zip(processes, answers, strict=True) if told is not None}
