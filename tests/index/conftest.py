from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pytest

from tests.index.harness import Node


@pytest.fixture
def make_node() -> Iterator[Callable[..., Node]]:
    nodes: list[Node] = []

    def make(**options: Any) -> Node:
        nodes.append(Node(**options))
        return nodes[-1]

    yield make
    for node in nodes:
        node.close()


@pytest.fixture
def node(make_node: Callable[..., Node]) -> Node:
    return make_node()


@pytest.fixture
def rng() -> np.random.Generator:
    return np.random.default_rng(7)
