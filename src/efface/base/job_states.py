"""The state of an artifact's job, the table of its changes, and its stored form. journal/job-states.md has the reasons.

An artifact has one job at a time, a build or an embedding. Two events do not depend on the state, and so are not in the
table: an erasure queues a build (engine/door.py), and a build's result says what follows it (shard/jobs/states.py).
"""

from enum import Enum, auto
from typing import NamedTuple

from msgspec.structs import replace

from efface.base.items import EMBED, SET_ASIDE, ArtifactDetail, Item, artifact_detail, encode_detail


class State(Enum):
    NONE = auto()
    BUILD = auto()
    BUILD_ASIDE = auto()  # it has failed too often, and is no longer offered
    EMBED = auto()
    EMBED_ASIDE = auto()
    EMBED_THEN_BUILD = auto()  # or parents that keep changing would never leave time for an embedding
    EMBED_THEN_ASIDE = auto()  # the build that was to make up for a lost vector has failed, so the text is embedded


class Event(Enum):
    EMBEDDED = auto()
    STRUCK_OUT = auto()
    RETRIED = auto()  # by the operator, or by the same post again
    INPUT_CHANGED = auto()
    INPUT_KEEPS_CHANGING = auto()
    MODEL_CHANGED = auto()


EMBEDDING = State.EMBED, State.EMBED_THEN_BUILD, State.EMBED_THEN_ASIDE
_BUILDING = State.BUILD, State.BUILD_ASIDE

# A state that is not listed for an event stays as it is.
TABLE: dict[Event, dict[State, State]] = {
    Event.EMBEDDED: {
        State.EMBED: State.NONE,
        State.EMBED_THEN_BUILD: State.BUILD,
        State.EMBED_THEN_ASIDE: State.BUILD_ASIDE,
    },
    Event.STRUCK_OUT: {
        State.BUILD: State.BUILD_ASIDE,
        State.EMBED: State.EMBED_ASIDE,
        State.EMBED_THEN_BUILD: State.BUILD,
        State.EMBED_THEN_ASIDE: State.BUILD_ASIDE,
    },
    Event.RETRIED: {
        State.BUILD_ASIDE: State.BUILD,
        State.EMBED_ASIDE: State.EMBED,
        State.EMBED_THEN_ASIDE: State.EMBED_THEN_BUILD,
    },
    Event.INPUT_CHANGED: dict.fromkeys(State, State.BUILD),
    Event.INPUT_KEEPS_CHANGING: dict.fromkeys(State, State.BUILD) | dict.fromkeys(EMBEDDING, State.EMBED_THEN_BUILD),
    Event.MODEL_CHANGED: {
        State.NONE: State.EMBED,
        State.BUILD_ASIDE: State.BUILD,
        State.EMBED_ASIDE: State.EMBED,
        State.EMBED_THEN_ASIDE: State.EMBED_THEN_BUILD,
    },
}


class Job(NamedTuple):
    state: State
    owes_vector: bool = False  # `reembed` has dropped its vector, or its embedding was retried. Its children wait
    is_early: bool = False  # its last build went on without a parent's first vector, so another is due when that comes

    def after(self, event: Event) -> "Job":
        return self._replace(state=TABLE[event].get(self.state, self.state))


def job_of(artifact: Item) -> Job:
    if (body := artifact.body) is None:
        return Job(State.NONE)
    name, detail = artifact.head.job, artifact_detail(body.detail)
    owes_vector = detail.outdated or detail.retried
    if name == EMBED:
        state = State.EMBED_THEN_BUILD if detail.behind else State.EMBED_THEN_ASIDE if detail.outdated else State.EMBED
        owes_vector |= any(chunk.vector for chunk in body.chunks)  # earlier releases kept the old one meanwhile
    elif name.startswith(SET_ASIDE):
        state = State.EMBED_ASIDE if name == SET_ASIDE + EMBED else State.BUILD_ASIDE
    else:
        state = State.BUILD if name else State.NONE
    return Job(state, owes_vector, detail.early)


def with_job(artifact: Item, job: Job) -> Item:
    if (body := artifact.body) is None or job == job_of(artifact):
        return artifact
    state, builds = job.state, job.state in _BUILDING
    detail = replace(
        artifact_detail(body.detail),
        outdated=state is State.EMBED_THEN_ASIDE or (builds and job.owes_vector),
        retried=job.owes_vector and not builds,
        behind=state is State.EMBED_THEN_BUILD,
        early=job.is_early,
    )
    recipe = "" if state is State.NONE else detail.recipe if builds else EMBED
    name = SET_ASIDE + recipe if state in (State.BUILD_ASIDE, State.EMBED_ASIDE) else recipe
    return Item(replace(artifact.head, job=name), replace(body, detail=encode_detail(detail)))


def without_job(detail: ArtifactDetail) -> ArtifactDetail:
    return replace(detail, outdated=False, retried=False, behind=False, early=False)
