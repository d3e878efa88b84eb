"""The workloads that can be run, and what differs between them."""

from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from efface.bench import recall, searching
from efface.bench.crew import Crew, Stop
from efface.bench.helpdesk import answers
from efface.bench.helpdesk import searching as helpdesk_searching
from efface.bench.helpdesk.tickets import HelpDesk
from efface.bench.history import History
from efface.bench.plan import Clock, Plan
from efface.bench.results import Evidence
from efface.bench.searching import Searched, Share
from efface.bench.victims import Victims
from efface.bench.workload import Workload


@dataclass(frozen=True)
class Profile:
    workload: type[Workload]
    search: Callable[[Plan, Share, Victims, Clock, Stop], Coroutine[Any, Any, Searched[Any]]]
    judge_samples: Callable[[Crew, Victims, list[Any], History], Awaitable[Evidence]]
    judged: tuple[str, ...]  # The kinds of search that each have a recall.
    searches_per_process_s: int  # What one of the generator's processes sends and checks with ease.
    chunk_writes_per_s: int
    searches_per_s: int | None = None  # None: it goes by the machine's cores.


PROFILES = {
    Workload.profile: Profile(
        Workload,
        searching.search,
        recall.measure,
        judged=("vector",),
        searches_per_process_s=6000,
        chunk_writes_per_s=2000,
    ),
    HelpDesk.profile: Profile(
        HelpDesk,
        helpdesk_searching.search,
        answers.measure,
        judged=("vector", "keyword", "hybrid", "filtered"),
        searches_per_process_s=750,
        chunk_writes_per_s=1200,
        searches_per_s=3000,
    ),
}


def profile_of(plan: Plan) -> Profile:
    return PROFILES[plan.workload.profile]
