import pytest

from efface.base.items import ArtifactDetail, Body, Chunk, Head, Item, Kind, encode_detail
from efface.base.job_states import Event, Job, State, job_of, with_job

DETAIL = encode_detail(ArtifactDetail("own", None, []))
ARTIFACT = Item(Head(bytes(16), Kind.ARTIFACT, chunks=1), Body("a", "note", [Chunk("text")], DETAIL))


@pytest.mark.parametrize("state", State)
def test_a_job_reads_back_as_it_was_stored_over_any_other(state):
    for before in State:
        for flag in False, True:
            job = Job(state, flag or state is State.EMBED_THEN_ASIDE, not flag)
            assert job_of(with_job(with_job(ARTIFACT, Job(before, True, True)), job)) == job


@pytest.mark.parametrize("event", [Event.RETRIED, Event.INPUT_CHANGED, Event.INPUT_KEEPS_CHANGING, Event.MODEL_CHANGED])
def test_nothing_stays_set_aside_after(event):
    assert not any("ASIDE" in Job(state).after(event).state.name for state in State)
