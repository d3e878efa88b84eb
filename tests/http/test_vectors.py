import math
import struct

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.base.errors import Refused
from efface.server.vectors import unit, units

pytestmark = pytest.mark.filterwarnings("error")


def pack(*values):
    return struct.pack(f"<{len(values)}f", *values)


def numbers(width):
    return st.lists(st.floats(width=width, allow_nan=False, allow_infinity=False), min_size=1, max_size=8).filter(any)


@given(numbers(64), numbers(32))
def test_any_finite_vector_gets_length_one_and_keeps_its_direction(wide, narrow):
    for values, vector in ((wide, wide), (narrow, pack(*narrow))):
        scaled = [value / max(map(abs, values)) for value in values]
        wanted = np.array(scaled) / math.hypot(*scaled)
        for got in (unit(vector), *units([vector, values])):
            assert np.allclose(np.frombuffer(got, "<f4"), wanted, atol=1e-5)


@pytest.mark.parametrize("dim", [1, 64, 4096])
def test_a_unit_vector_keeps_its_bits(dim):
    once = unit(np.random.default_rng(dim).normal(size=dim).tolist())
    as_list = np.frombuffer(once, "<f4").tolist()
    assert [unit(once), unit(as_list), *units([once, as_list]), *units([once])] == [once] * 5


@pytest.mark.parametrize(
    "vector", [[0.0, 0.0], pack(0, 0), pack(1, math.nan), pack(1, math.inf), b"1234567", [1.0], pack(1, 2, 3)]
)
def test_a_wrong_vector_is_refused(vector):
    with pytest.raises(Refused):
        unit(vector, 2)
    with pytest.raises(Refused):
        units([pack(1, 2), vector])
