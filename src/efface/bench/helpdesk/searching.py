"""One process's share of the help desk's searches. Every hit is checked against its filter as it arrives."""

import itertools
import time
from collections.abc import Iterator
from typing import cast

from efface.bench.connections import Call
from efface.bench.crew import Stop
from efface.bench.helpdesk import questions
from efface.bench.helpdesk.answers import Answered
from efface.bench.helpdesk.questions import Question
from efface.bench.helpdesk.tickets import HelpDesk, find_headings
from efface.bench.plan import Clock, Plan
from efface.bench.results import Fault
from efface.bench.searching import QUERIES_PER_BATCH, Searched, Searcher, Share
from efface.bench.victims import Victims

SAMPLES = 6000


async def search(plan: Plan, share: Share, victims: Victims, clock: Clock, stop: Stop) -> Searched[Answered]:
    return await _HelpDeskSearcher(plan, share, victims, clock).run(stop)


class _HelpDeskSearcher(Searcher[Answered]):
    in_flight_s = 0.1  # Its searches take longer, and an open loop must not wait for a connection.

    def calls(self, due: float) -> Iterator[Call]:
        plan, rng = self.plan, self.rng
        asked = questions.stream(cast(HelpDesk, plan.workload), rng)
        if self.share.repeats:
            asked = itertools.cycle([(question, False) for question, _ in itertools.islice(asked, QUERIES_PER_BATCH)])
        sampled_share = SAMPLES / (plan.rate * (plan.window_ends_s - plan.burst_at_s))
        for question, is_new in asked:
            due += rng.exponential(1 / self.rate)
            is_sample = is_new and plan.burst_at_s <= due - self.zero < plan.window_ends_s
            request = self.request(question.tenant, question.body())
            yield Call(request, question.tenant, due, (question, is_sample and rng.random() < sampled_share))

    def inspect(self, call: Call, reply: bytes) -> None:
        question, is_sample = cast(tuple[Question, bool], call.asked)
        if question.field:
            kept = question.keeps(cast(HelpDesk, self.plan.workload), *find_headings(reply))
            self.result.evidence.fault(Fault.WRONG_HIT, len(kept) - int(kept.sum()))
        if is_sample:
            self.result.samples.append(Answered(question, call.sent - self.zero, time.monotonic() - self.zero, reply))
