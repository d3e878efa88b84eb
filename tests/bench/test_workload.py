import pickle
import tracemalloc

import numpy as np
import pytest

from efface.bench import exact
from efface.bench.bookmark import Bookmark
from efface.bench.people import WIDE_PERSON, Roster, people_starts
from efface.bench.shuffle import Shuffle
from efface.bench.victims import find_records
from efface.bench.workload import Workload


def test_a_block_is_the_same_wherever_it_is_made():
    workload = Workload(200_000_000, 50_000, 16)
    here, there = workload.block(7, 900), pickle.loads(pickle.dumps(workload)).block(7, 900)
    assert (here.vectors.tobytes(), here.texts.tobytes()) == (there.vectors.tobytes(), there.texts.tobytes())
    assert np.allclose(np.linalg.norm(here.vectors, axis=1), 1)
    assert len(here.text(0)) == 121
    assert find_records(here.texts.tobytes())[1].tolist() == np.repeat(here.numbers, 4).tolist()
    assert not np.array_equal(here.vectors, Workload(200_000_000, 50_000, 16, seed=2).block(7, 900).vectors)


def test_the_reference_workload_has_its_stated_shape():
    workload = Workload()
    roster = Roster(workload, 0)
    assert workload.sizes.sum() == 1_000_000
    assert round(workload.sizes[0] / workload.sizes[99]) == 100
    shares = np.bincount(roster.owners)
    assert (len(shares), shares.min()) == (people_starts(workload)[1], 1)
    assert 12 < shares.mean() < 13 < shares.max() / 10
    assert set(np.bincount(np.hstack(roster.summaries))) == {4}
    assert {len(summary) for summary in roster.summaries} <= {199, 200, 201}
    assert [index for overview in roster.overviews for index in overview] == list(range(len(roster.summaries)))
    wide = [owners for owners in map(roster.owners_of, roster.summaries) if WIDE_PERSON in owners]
    assert len(wide) == 500
    assert len(np.unique(np.hstack(wide))) > 9_500


def test_exact_search_in_pieces_agrees_with_one_scan():
    workload = Workload(200_000, 2, 8)
    queries = workload.query_vectors(np.random.default_rng(1), 5)
    scores = queries @ np.vstack([block.vectors for block in workload.blocks(1)]).T
    assert len(exact.pieces(workload, 1)) > 1
    assert (
        exact.rank(workload, 1, queries).chunks[:, :10] - 4 * workload.starts[1] == np.argsort(-scores)[:, :10]
    ).all()


@pytest.mark.parametrize("count", [0, 1, 2, 5, 1000, 10_001])
def test_a_shuffle_is_a_permutation_that_can_be_undone(count):
    shuffle, numbers = Shuffle(count, np.random.default_rng(count)), np.arange(count)
    assert np.array_equal(np.sort(shuffle.forward(numbers)), numbers)
    assert np.array_equal(shuffle.backward(shuffle.forward(numbers)), numbers)


def test_the_records_of_a_shuffled_summary_lie_as_unevenly_as_random_ones():
    """Regular gaps would flatter any encoding of lineage. Those of a random choice deviate by as much as their mean."""
    summaries = Roster(Workload(), 0).summaries
    gaps = np.hstack([np.diff(np.sort(summaries[index])) for index in range(-100, 0)])
    assert 0.95 < gaps.std() / gaps.mean() < 1.05


@pytest.mark.parametrize("tenant", [0, 1, 999])
def test_a_persons_records_are_those_that_name_the_person(tenant):
    roster = Roster(Workload(), tenant)
    people = np.unique(roster.owners)[1::3]
    assert np.array_equal(
        roster.records_of(people), roster.first_record + np.flatnonzero(np.isin(roster.owners, people))
    )


def test_two_billion_chunks_are_planned_without_a_table_of_their_records():
    workload = Workload(2_000_000_000, 50_000, 16)
    assert round(workload.sizes[0] / workload.records, 3) == 0.1
    tracemalloc.start()
    roster = Roster(workload, 0)
    numbers = roster.summaries[-1]
    assert np.isin(numbers, roster.records_of(roster.owners_of(numbers))).all()
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 4 * workload.sizes[0]


def test_a_bookmark_goes_on_from_the_first_job_that_was_not_done(tmp_path):
    bookmark = Bookmark(tmp_path / "loader")
    for job in 1, 0, 3:
        bookmark.note_done(job)
    assert Bookmark(tmp_path / "loader").first_undone == 2
