import json

import numpy as np

from efface.server.working import written_out


def test_a_vector_that_is_written_out_reads_back_the_same_in_fewer_digits():
    rng = np.random.default_rng(0)
    vector = (rng.standard_normal(50_000) * 10.0 ** rng.integers(-44, 1, 50_000)).astype("<f4")
    vector[:3] = 0, 1, -0.1
    assert np.array_equal(np.array(json.loads(bytes(written_out(vector.tobytes()))), "<f4"), vector)
    usual = (rng.standard_normal(1024) / 32).astype("<f4")
    assert len(written_out(usual.tobytes())) < 14 * len(usual)
