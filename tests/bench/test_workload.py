import pickle

import numpy as np

from efface.bench import exact
from efface.bench.people import WIDE_PERSON, Roster, people_starts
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
