"""A random permutation that needs no table, so that any part of a very long one can be worked out alone."""

import math

import numpy as np

from efface.bench.workload import Ints, scatter

ROUNDS = 4


class Shuffle:
    """Permutes the numbers below `count`. It is a Feistel network on the smallest square that holds them."""

    def __init__(self, count: int, rng: np.random.Generator) -> None:
        self._count, self._side = count, math.isqrt(max(0, count - 1)) + 1
        self._keys: list[int] = rng.integers(1 << 62, size=ROUNDS).tolist()

    def forward(self, numbers: Ints) -> Ints:
        return self._walk(numbers, self._keys, 1)

    def backward(self, numbers: Ints) -> Ints:
        return self._walk(numbers, self._keys[::-1], -1)

    def _walk(self, numbers: Ints, keys: list[int], sign: int) -> Ints:
        """A number that lands beyond `count` is permuted again, until it is back within it."""
        left, right = np.divmod(numbers, self._side)
        for key in keys:
            left, right = right, (left + sign * scatter(scatter(right + key) ^ key)) % self._side
        moved: Ints = right * self._side + left
        if (beyond := moved >= self._count).any():
            moved[beyond] = self._walk(moved[beyond], keys, sign)
        return moved
