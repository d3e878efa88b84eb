"""Turns plain functions into workers.

A function sees content and returns content. The job's token binds the exact inputs, so the cluster works out lineage
and refuses a result whose inputs were erased meanwhile. The worker keeps nothing from one pass to the next, and logs
neither content nor the text of a function's exception, which may quote it.
"""

import logging
import threading
import traceback
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Literal, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from efface.api.schemas import Job, JobInput, JobOutput, JobResult, JobStatus
from efface.base.errors import Refused, Unavailable
from efface.client.blocking import Client
from efface.client.encoding import pack_vector

log = logging.getLogger(__name__)

IDLE_PAUSE_S = 0.5


@dataclass(frozen=True)
class Content:
    """An input or the output of a recipe."""

    text: str = ""
    vector: NDArray[np.floating[Any]] | None = None


Embed = Callable[[list[str]], ArrayLike]
Build = Callable[[list[Content]], Content | str]
Outcomes = Counter[JobStatus | Literal["failed"]]
E = TypeVar("E", bound=Embed)
B = TypeVar("B", bound=Build)


class Worker:
    """Leases jobs for the functions that it is given. One pass over `jobs_per_lease` jobs must fit in `lease_s`."""

    def __init__(self, client: Client, *, jobs_per_lease: int = 16, lease_s: float = 120) -> None:
        self._client, self._jobs_per_lease, self._lease_s = client, jobs_per_lease, lease_s
        self._recipes: dict[str, Callable[[list[Job]], list[JobResult]]] = {}

    def embed(self, function: E) -> E:
        """Registers `function(texts) -> one vector for each`. It gets the texts of a whole lease at once."""
        self._recipes["embed"] = lambda jobs: _embed(function, jobs)
        return function

    def recipe(self, name: str) -> Callable[[B], B]:
        """Registers `function(inputs) -> Content or text`, which builds one artifact from its parents."""
        if name == "embed":
            raise ValueError("register the function that embeds chunks with Worker.embed")

        def register(function: B) -> B:
            self._recipes[name] = lambda jobs: [_build(function, job) for job in jobs]
            return function

        return register

    def run_once(self) -> Outcomes:
        """Leases, runs and hands in one batch. A failed job is offered again when its lease runs out."""
        if not self._recipes:
            raise ValueError("the worker has no function; register one with Worker.embed or Worker.recipe")
        jobs = self._client.lease_jobs(list(self._recipes), count=self._jobs_per_lease, lease_s=self._lease_s)
        outcomes: Outcomes = Counter()
        if embeds := [job for job in jobs if job.recipe == "embed"]:
            outcomes += self._run(embeds)
        for job in jobs:
            if job.recipe != "embed":
                outcomes += self._run([job])
        return outcomes

    def drain(self) -> Outcomes:
        """Runs until no job is offered."""
        outcomes: Outcomes = Counter()
        while more := self.run_once():
            outcomes += more
        return outcomes

    def run(self, stop: threading.Event | None = None) -> None:
        """Runs until `stop` is set, through outages too."""
        stop = stop or threading.Event()
        while not stop.is_set():
            try:
                if self.run_once():
                    continue
            except Unavailable as error:
                log.warning("the cluster is unavailable: %s", error)
            stop.wait(IDLE_PAUSE_S)

    def _run(self, jobs: list[Job]) -> Outcomes:
        recipe = jobs[0].recipe
        try:
            results = self._recipes[recipe](jobs)
        except Exception as error:
            cause = str(error) if isinstance(error, _BadOutput) else type(error).__name__
            cause += "\n" + "".join(traceback.format_tb(error.__traceback__))
        else:
            try:
                return Counter(self._client.complete_jobs(results))
            except Refused as refusal:
                if refusal.status in (401, 403):
                    raise
                cause = f"the cluster refused its result: {refusal.message}"
        if len(jobs) > 1:  # one at a time, so that a bad job cannot hold back those leased with it
            return sum((self._run([job]) for job in jobs), Counter())
        log.error("a job of the recipe %r failed: %s", recipe, cause)
        return Counter(["failed"])


class _BadOutput(Exception):
    """Its text is our own, and so safe to log."""


def _embed(function: Embed, jobs: Sequence[Job]) -> list[JobResult]:
    texts = [chunk.text for job in jobs for chunk in job.inputs]
    vectors = np.asarray(function(texts), dtype=np.float32)
    if vectors.ndim != 2 or len(vectors) != len(texts):
        raise _BadOutput(f"the function must return {len(texts)} vectors, but returned the shape {vectors.shape}")
    rows = iter(vectors)
    return [JobResult(job.token, [JobOutput(vector=pack_vector(next(rows))) for _ in job.inputs]) for job in jobs]


def _build(function: Build, job: Job) -> JobResult:
    built = function([_content(parent) for parent in job.inputs])
    if isinstance(built, str):
        built = Content(built)
    if not isinstance(built, Content):
        raise _BadOutput(f"the function must return text or a Content, but returned a {type(built).__name__}")
    vector = None if built.vector is None else pack_vector(np.asarray(built.vector))
    return JobResult(job.token, [JobOutput(built.text, vector)])


def _content(parent: JobInput) -> Content:
    if parent.vector is None:
        return Content(parent.text)
    if isinstance(parent.vector, bytes):
        return Content(parent.text, np.frombuffer(parent.vector, "<f4").copy())
    return Content(parent.text, np.asarray(parent.vector, np.float32))
