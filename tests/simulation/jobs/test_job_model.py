"""Random histories of jobs, against a model that knows nothing of their states.

Whenever the workers have run dry, each vector is the current model's, each artifact is made of its parents as they are
now, and just those items are set aside that no worker can do.
"""

import asyncio
import random

import numpy as np
import pytest

from efface.api import schemas as s
from tests.simulation.clients import vector_of
from tests.simulation.plain import Plain
from tests.simulation.scenarios import scenario

BAD = "bad"
RECORDS = [f"r{number}" for number in range(7)]
PARENTS = {
    "a": ["r0", "r1"],
    "b": ["r1", "r2", "r3"],
    "c": ["r4", "r5"],
    "ab": ["a", "b"],
    "only c": ["c"],
    "mixed": ["r6", "a"],
    "top": ["ab", "only c"],
}
LOST_LEASES = 2  # three in a row would rightly set a sound input aside


class History:
    def __init__(self, plain, seed):
        self.plain, self.random = plain, random.Random(seed)
        self.texts = {}  # of the living records
        self.model, self.refuses, self.lost, self.held = 0, True, 0, []

    def vector(self, text):
        return vector_of(f"{self.model} {text}")

    def fails(self, texts):
        return self.refuses and any(text.startswith(BAD) for text in texts)

    def has_future(self, name):
        return any(map(self.has_future, PARENTS[name])) if name in PARENTS else name in self.texts

    async def inputs(self, name):
        texts = [await self.plain.text(parent) for parent in PARENTS[name]]
        return list(filter(None, texts))

    async def put(self, name, text, **fields):
        self.texts[name] = text
        vector = self.random.choice([None, self.vector(text)])
        await self.plain.store(s.Record(name, [name], [s.Chunk(text, vector)], **fields))

    async def post(self, name, text=None):
        parents = []
        for parent in filter(self.has_future, PARENTS[name]):
            if parent in self.texts:
                parents.append(s.Parent(record=parent))
            elif found := await self.plain.ask("get_artifact", id=parent):
                parents.append(s.Parent(artifact=parent, version=found.version))
            else:
                return
        if parents:
            await self.plain.store(s.Artifact(name, "summary", parents, "join", text, text and self.vector(text)))

    # What may happen

    async def edit(self):
        kind = self.random.choice([BAD, "good", "good"])
        await self.put(self.random.choice(list(self.texts)), f"{kind} {self.random.randrange(10**6)}")

    async def change_meta(self):
        name = self.random.choice(list(self.texts))
        await self.put(name, self.texts[name], meta={"n": self.random.randrange(100)})

    async def post_again(self):
        name = self.random.choice(list(PARENTS))
        before, inputs = await self.plain.text(name), await self.inputs(name)
        gives_text = not before and not self.fails(inputs) and self.random.random() < 0.5
        await self.post(name, "/".join(["of", *inputs]) if gives_text else None)
        if before and set(PARENTS[name]) <= set(RECORDS):
            assert await self.plain.text(name) == before

    async def erase(self):
        if len(self.texts) > 4:
            del self.texts[name := self.random.choice(list(self.texts))]
            await self.plain.erase(name)

    async def reembed(self):
        self.model += 1
        await self.plain.reembed(rebuild=self.random.random() < 0.5)

    async def retry(self):
        await self.plain.ask("retry_jobs", s.RetryJobs())

    async def condense(self):
        await self.plain.ask("condense")

    async def fail_over(self):
        await self.plain.fail_over(self.random.randrange(2))
        await asyncio.sleep(5)

    async def lease(self):
        for job in await self.plain.lease("embed", "join", lease_s=3600):
            texts = [given.text for given in job.inputs]
            if self.fails(texts):
                await self.plain.ask("fail_jobs", s.FailJobs([job.token]))
            elif job.recipe == "embed":
                self.held.append(s.JobResult(job.token, [s.JobOutput(vector=self.vector(text)) for text in texts]))
            else:
                vector = self.random.choice([None, self.vector(text := "/".join(["of", *texts]))])
                self.held.append(s.JobResult(job.token, [s.JobOutput(text, vector)]))

    async def hand_in(self):
        if self.held:
            result = self.held.pop(self.random.randrange(len(self.held)))
            request = s.CompleteJobs([result])
            while (await self.plain.ask("complete_jobs", request)).results[0].status == "unavailable":
                await asyncio.sleep(0.1)

    async def lose_a_lease(self):
        if self.held and self.lost < LOST_LEASES:
            self.lost += 1
            await self.plain.ask("extend_leases", s.ExtendLeases([self.held.pop().token], 1))

    # What must then hold

    async def run_dry(self):
        await self.condense()
        for _ in range(1000):
            await self.lease()
            while self.held:
                await self.hand_in()
            backlogs = await self.plain.ask("backlogs", s.BacklogsQuery())
            if not any(one.waiting for one in backlogs.recipes if one.recipe != "summary"):  # the nightly ones
                return
            await asyncio.sleep(0.5)
        raise AssertionError(f"jobs are never offered: {backlogs}")

    async def check(self):
        await self.run_dry()
        aside = set()
        for name, text in self.texts.items():
            hits = (await self.plain.ask("search", s.Search(self.vector(text), k=100))).hits
            if not any(hit.record == name and hit.score > 0.999 for hit in hits):
                assert self.fails([text]), f"{name} lacks the current model's vector"
                aside.add(name)
        listed = await self.plain.set_aside()
        for name in PARENTS:
            found, inputs = await self.plain.ask("get_artifact", id=name), await self.inputs(name)
            if not self.has_future(name):
                assert found is None, name
            elif name in listed and (self.fails(inputs) or not inputs):
                aside.add(name)
            else:
                assert found and found.text == "/".join(["of", *inputs]), (name, found, inputs)
                assert self.is_current(found.vector, found.text), f"{name} lacks the current model's vector"
        assert listed == aside

    def is_current(self, vector, text):
        wanted = np.array(self.vector(text))
        return vector is not None and np.allclose(vector, wanted / np.linalg.norm(wanted), atol=1e-3)


WEIGHTS = {
    History.edit: 5,
    History.change_meta: 2,
    History.post_again: 4,
    History.erase: 1,
    History.reembed: 1,
    History.retry: 0.5,
    History.condense: 2,
    History.fail_over: 0.3,
    History.lease: 6,
    History.hand_in: 6,
    History.lose_a_lease: 0.5,
    History.check: 2,
}


@pytest.mark.parametrize("seed", range(8))
def test_a_history_of_jobs_ends_as_the_model_says(seed):
    @scenario(shards=2, builtin_workers=False, audit_pause_s=3600.0)
    async def script(clients):
        history = History(Plain(clients), seed)
        for name in RECORDS:
            await history.put(name, name)
        for name in PARENTS:
            await history.post(name)
            await history.run_dry()
        for step in history.random.choices(list(WEIGHTS), list(WEIGHTS.values()), k=100):
            clients.world.note(step.__name__)
            await step(history)
        await history.check()
        history.refuses = False
        await history.retry()
        await history.check()

    script()
