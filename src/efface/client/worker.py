"""Turns plain functions into workers.

A function sees content and returns content. The job's token binds the exact inputs, so the cluster works out lineage
and refuses a result whose inputs were erased meanwhile. The worker keeps nothing from one pass to the next, and logs
neither content nor the text of a function's exception, which may quote it.
"""

import contextvars
import logging
import secrets
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Literal, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from efface.api.schemas import Job, JobInput, JobOutput, JobResult, JobStatus
from efface.base.errors import Refused, Unavailable
from efface.client.blocking import Client
from efface.client.encoding import encode, pack_vector

log = logging.getLogger(__name__)

IDLE_PAUSE_S = 0.5
EXTENSIONS_A_LEASE = 3
TIMEOUT_LEASES = 5
GATHER_S = 0.25  # the results of builds that end within this time are handed in together


@dataclass(frozen=True)
class Content:
    """An input or the output of a recipe. An input's `kind` is "record", or the kind of the artifact that it is."""

    text: str = ""
    vector: NDArray[np.floating[Any]] | None = None
    id: str | None = None
    kind: str = ""


Embed = Callable[[list[str]], ArrayLike]
Recipe = Callable[[list[Job]], list[JobResult]]
Build = Callable[[list[Content]], Content | str]
Outcomes = Counter[JobStatus | Literal["failed"]]
E = TypeVar("E", bound=Embed)
B = TypeVar("B", bound=Build)


class Worker:
    """Leases jobs for the functions that it is given, and extends the leases while they run.

    A call of a function that takes over `timeout_s` (five leases, unless given) has failed. It is left to its thread.
    With `model`, it serves only the tenants that `reembed` has given the embedding model of that name.
    """

    def __init__(
        self,
        client: Client,
        *,
        jobs_per_lease: int = 16,
        lease_s: float = 120,
        timeout_s: float | None = None,
        model: str | None = None,
    ) -> None:
        self._model = model
        self._client, self._most_jobs, self._lease_s = client, jobs_per_lease, lease_s
        self._timeout_s = TIMEOUT_LEASES * lease_s if timeout_s is None else timeout_s
        self._jobs_per_lease = jobs_per_lease  # fewer while the functions are too slow for that many
        self._recipes: dict[str, Recipe] = {}
        self._name = secrets.token_hex(8)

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
        """Leases, runs and hands in one batch. The cluster offers a failed job again, or sets its input aside."""
        if not self._recipes:
            raise ValueError("the worker has no function; register one with Worker.embed or Worker.recipe")
        began_s = time.monotonic()
        jobs = self._client.lease_jobs(
            list(self._recipes),
            count=self._jobs_per_lease,
            lease_s=self._lease_s,
            worker=self._name,
            model=self._model,
            packed=True,
        )
        leases = _Leases(self._client, jobs, self._lease_s, began_s)
        self._run([job for job in jobs if job.recipe == "embed"], leases)
        for job in jobs:
            if job.recipe != "embed":
                self._run([job], leases)
        leases.hand_in()
        if expired := leases.outcomes["expired"]:
            log.warning("%d of %d jobs expired: an input changed, or the lease was lost", expired, len(jobs))
        if jobs and time.monotonic() - began_s < self._timeout_s / 4:
            self._jobs_per_lease = min(2 * self._jobs_per_lease, self._most_jobs)
        return leases.outcomes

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
                if self.run_once().keys() - {"failed"}:
                    continue
            except Unavailable as error:
                log.warning("the cluster is unavailable: %s", error)
            stop.wait(IDLE_PAUSE_S)

    def _run(self, jobs: list[Job], leases: "_Leases") -> None:
        leases.keep()
        if not (jobs := list(filter(leases.holds, jobs))):
            return
        recipe = jobs[0].recipe
        call = self._call(self._recipes[recipe], jobs, leases)
        if not call.done():
            cause = f"it took over {self._timeout_s:g} s; if that is usual, raise the worker's timeout_s"
            self._jobs_per_lease = max(1, min(self._jobs_per_lease, len(jobs)) // 2)
        elif isinstance(error := call.exception(), Exception):
            cause = str(error) if isinstance(error, _BadOutput) else type(error).__name__
            cause += "\n" + "".join(traceback.format_tb(error.__traceback__))
        elif recipe != "embed":
            leases.gather(jobs[0], *call.result())
            return
        elif not (cause := leases.complete(call.result())):
            return
        if len(jobs) > 1:  # one at a time, so that a bad job cannot hold back those leased with it
            for job in jobs:
                self._run([job], leases)
        else:
            leases.fail(jobs[0], cause)

    def _call(self, recipe: Recipe, jobs: list[Job], leases: "_Leases") -> Future[list[JobResult]]:
        """On a thread of its own, so that this one can extend the leases, and go on if the function never returns."""
        call: Future[list[JobResult]] = Future()

        def work() -> None:
            try:
                encode(results := recipe(jobs))  # a result that cannot be sent is its function's failure
                call.set_result(results)
            except BaseException as error:
                call.set_exception(error)

        threading.Thread(target=contextvars.copy_context().run, args=[work], daemon=True).start()
        deadline_s = time.monotonic() + self._timeout_s
        while not call.done() and (now_s := time.monotonic()) < deadline_s:
            if not wait([call], max(0, min(leases.due_s, deadline_s) - now_s)).done:
                leases.keep()
        return call


class _Leases:
    """Those of one batch, until each has an outcome."""

    def __init__(self, client: Client, jobs: list[Job], lease_s: float, began_s: float) -> None:
        self._client, self._lease_s = client, lease_s
        self._tokens = dict.fromkeys(job.token for job in jobs)
        self._extend_s = began_s + lease_s / EXTENSIONS_A_LEASE
        self._built: list[tuple[Job, JobResult]] = []
        self._hand_in_s = time.monotonic() + GATHER_S
        self.outcomes: Outcomes = Counter()

    @property
    def due_s(self) -> float:
        """When `keep` has something to do."""
        return min(self._extend_s, self._hand_in_s) if self._built else self._extend_s

    def holds(self, job: Job) -> bool:
        return job.token in self._tokens

    def keep(self) -> None:
        """Hands in results and extends the other leases, if that is due. One that is lost needs no more work."""
        if self._built and time.monotonic() >= self.due_s:
            self.hand_in()
        if time.monotonic() < self._extend_s:
            return
        self._extend_s = time.monotonic() + self._lease_s / EXTENSIONS_A_LEASE
        with suppress(Unavailable, Refused):  # handing in the results then tells
            tokens = list(self._tokens)
            for token, status in zip(tokens, self._client.extend_leases(tokens, lease_s=self._lease_s), strict=True):
                if status == "erased" or status == "expired":
                    self._end(token, status)

    def gather(self, job: Job, result: JobResult) -> None:
        self._built.append((job, result))

    def hand_in(self) -> None:
        """The gathered results, in one call. If that is refused, they go one at a time to find the bad ones."""
        built, self._built, self._hand_in_s = self._built, [], time.monotonic() + GATHER_S
        if len(built) > 1 and not self.complete([result for _, result in built]):
            return
        for job, result in built:
            if cause := self.complete([result]):
                self.fail(job, cause)

    def complete(self, results: list[JobResult]) -> str:
        """Returns why they were refused, if they were. Late ones go too: they show that their inputs can be done."""
        try:
            statuses = self._client.complete_jobs(results)
        except Refused as refusal:
            if refusal.status in (401, 403):
                raise
            return f"the cluster refused its result: {refusal.message}"
        for result, status in zip(results, statuses, strict=True):
            self._end(result.token, status)
        return ""

    def fail(self, job: Job, cause: str) -> None:
        log.error("a job of the recipe %r failed (`efface jobs list` names what keeps failing): %s", job.recipe, cause)
        self.hand_in()  # the cluster judges a failure by the worker's successes before it
        self._end(job.token, "failed")
        with suppress(Unavailable, Refused):  # a lease that runs out says the same
            self._client.fail_jobs([job.token])

    def _end(self, token: str, outcome: JobStatus | Literal["failed"]) -> None:
        if token in self._tokens:
            del self._tokens[token]
            self.outcomes[outcome] += 1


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
    text = str.__str__(built.text) if isinstance(built.text, str) else built.text  # libraries return subclasses
    return JobResult(job.token, [JobOutput(text, vector)])


def _content(parent: JobInput) -> Content:
    vector = None
    if isinstance(parent.vector, bytes):
        vector = np.frombuffer(parent.vector, "<f4").copy()
    elif parent.vector is not None:
        vector = np.asarray(parent.vector, np.float32)
    return Content(parent.text, vector, parent.record or parent.artifact, parent.kind)
