"""A RAG application in the random schedules: impersonal articles, and answers that name who asked.

The history judges each word by its origins. This adds what only an artifact's subjects promise: it goes with each of
them, whichever version a restore has brought back, as do its children, and with nobody else.
"""

import asyncio
import random
from dataclasses import dataclass, field

from efface.api import schemas as s
from efface.base.tasks import attempt, insist
from tests.simulation.clients import COMMON, Clients, vector_of
from tests.simulation.history import NEVER
from tests.simulation.loop import Violation
from tests.simulation.words import words_in

TENANT = "answers"


@dataclass
class Answer:
    name: str
    began: int
    origins: set[str] = field(default_factory=set)  # of all its posts
    named: set[str] = field(default_factory=set)  # by any of them
    ancestors: list["Answer"] = field(default_factory=list)  # of its first post, the parent first
    has_parent: bool = False  # until it is posted again
    subjects: set[str] = field(default_factory=set)  # of those that were acknowledged
    is_sure: bool = False  # every post was acknowledged, before any erasure or restore could come between

    @property
    def reached_by(self) -> set[str]:
        """A subject that an ancestor gains reaches it too."""
        return self.origins.union(*(each.named for each in self.ancestors))


class Answers:
    def __init__(self, clients: Clients) -> None:
        self._clients, self._history = clients, clients.history
        self._random = random.Random(f"answers {clients.world.seed}")
        self._articles, self._people, self._answers = list[str](), list[str](), list[Answer]()

    async def open(self) -> "Answers":
        await insist(
            lambda: self._clients.put_tenant(TENANT, self._random.randint(1, self._clients.world.shape.shards))
        )
        self._people += [self._history.word("u", TENANT) for _ in range(4)]
        return self

    async def run(self, duration_s: float) -> None:
        actions = {
            self._write: 1,
            self._post: 4,
            self._post_again: 3,
            self._gain: 1,
            self._look: 4,
            self._erase: 0.6,
            self._spread: 0.1,
        }
        clock, tasks = asyncio.get_running_loop().time, []
        end_s = clock() + duration_s
        while clock() < end_s:
            [action] = self._random.choices(list(actions), list(actions.values()))
            tasks.append(self._clients.world.spawn(attempt(action())))
            await asyncio.sleep(0.3 * self._random.expovariate(1))
        await asyncio.gather(*tasks)

    async def finish(self) -> None:
        """Everybody leaves, in two halves."""
        erasures = []
        for leaving in self._people[::2], self._people[1::2]:
            for answer in self._answers:
                await insist(lambda answer=answer: self._check(answer))
            erasures += [await insist(lambda who=who: self._clients.erase(who)) for who in leaving]
        for answer in self._answers:
            await insist(lambda answer=answer: self._check(answer))
        for erasure in erasures:
            await insist(lambda erasure=erasure: self._clients.wait_complete(erasure))

    async def _write(self) -> None:
        self._articles.append(name := self._history.word("r", TENANT))
        await self._clients.write([self._clients.draft(name, [], impersonal=True)])

    async def _spread(self) -> None:
        await self._clients.put_tenant(TENANT, self._clients.world.shape.shards)

    async def _post(self) -> None:
        answer = Answer(self._history.word("a", TENANT), self._history.tick())
        read = self._random.sample(self._answers[-4:], min(len(self._answers), self._random.randint(0, 1)))
        parents = [found for each in read if (found := await self._clients.get_artifact(each.name))]
        answer.ancestors = [*read, *read[0].ancestors] if parents else []
        self._answers.append(answer)
        await self._send(answer, parents)

    async def _post_again(self) -> None:
        if sure := [answer for answer in self._answers[-12:] if answer.is_sure and self._is_untouched(answer)]:
            await self._send(self._random.choice(sure), [])

    async def _gain(self) -> None:
        """A parent gains a stranger, for whose erasure alone its child must go."""
        heirs = [one for one in self._answers if one.has_parent and one.is_sure and self._is_untouched(one)]
        if heirs and (parent := heirs[-1].ancestors[0]).is_sure and self._is_untouched(parent):
            await self._send(parent, [], stranger := self._history.word("u", TENANT))
            await asyncio.sleep(self._random.uniform(0, 3))
            await self._clients.erase(stranger)
            await self._check(heirs[-1])

    async def _send(self, answer: Answer, artifacts: list[s.StoredArtifact], stranger: str = "") -> None:
        history, rng = self._history, self._random
        people = rng.sample(self._people[-5:], rng.randint(0 if answer.subjects or artifacts else 1, 2))
        people = [stranger] if stranger else people
        articles = [name for name in self._articles[-3:] if history.records[name].acknowledged and rng.random() < 0.5]
        if not (people or articles or artifacts):
            return
        read = [word for one in artifacts for word in (*words_in(one.text), *one.subjects)]
        origins = history.origins_of([*people, *articles, *read])
        text = f"{history.word('d', TENANT, origins)} {COMMON}"
        parents = [*map(s.Parent, articles), *(s.Parent(artifact=one.id, version=one.version) for one in artifacts)]
        post = s.Artifact(answer.name, "answer", parents, None, text, vector_of(text), subjects=people)
        answer.is_sure, began = False, history.tick()
        answer.origins |= origins
        answer.named.update(people)
        answer.has_parent = bool(artifacts)
        [result] = (await self._clients.read("write_artifacts", TENANT, s.WriteArtifacts([post]))).results
        if result.status == "erased" and not history.perhaps_erased(answer.reached_by):
            raise Violation(f"bystander: {answer.name} is refused as erased")
        if result.status == "stored":
            if history.blocked(text.split()[0]) < began:
                raise Violation(f"door: {answer.name} was stored for an erased person")
            self._clients.counts["answered"] += 1
            answer.subjects.update(people)
            answer.is_sure = self._is_untouched(answer)

    def _is_untouched(self, answer: Answer) -> bool:
        return self._history.restored_at < answer.began and not self._history.perhaps_erased(answer.reached_by)

    async def _erase(self) -> None:
        leaving = self._random.choice(self._people[-5:])
        self._people.append(self._history.word("u", TENANT))
        await self._clients.erase(leaving)
        await self._look()

    async def _look(self) -> None:
        await self._clients.search(TENANT)
        for answer in self._random.sample(self._answers, min(len(self._answers), 3)):
            await self._check(answer)

    async def _check(self, answer: Answer) -> None:
        history, subjects, was_sure = self._history, set(answer.subjects), answer.is_sure
        inherited = answer.ancestors[0].subjects if answer.has_parent else set()
        is_erased = any(history.blocked(who) != NEVER for who in subjects | inherited)
        found = await self._clients.get_artifact(answer.name)
        if was_sure and is_erased and found:
            raise Violation(f"leak: {answer.name} has outlived one of {sorted(subjects | inherited)}")
        if was_sure and self._is_untouched(answer) and not (found and subjects <= set(found.subjects)):
            raise Violation(f"lost write: {answer.name} is {found}, after it was posted for {sorted(subjects)}")
