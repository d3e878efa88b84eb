import secrets

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from efface.snapshots.format.keytree import KeyTree


def earlier_tree(rows):
    return KeyTree(rows, {1: secrets.token_bytes(32)})


@settings(deadline=None)
@given(st.sampled_from([KeyTree.new, earlier_tree]), st.integers(1, 300), st.data())
def test_puncturing_takes_exactly_the_named_keys(new, rows, data):
    tree = new(rows)
    expected = tree.keys()
    assert len(set(expected)) == rows
    for gone in data.draw(st.lists(st.lists(st.integers(0, rows - 1), max_size=20), max_size=4)):
        tree = tree.without(gone)
        expected = [None if row in gone else key for row, key in enumerate(expected)]
        assert tree.keys() == expected
        assert tree.held().tolist() == [key is not None for key in expected]


def test_no_node_above_a_punctured_row_is_kept():
    tree = KeyTree.new(1024).without([700])
    assert len(tree.nodes) == 10
    assert not tree.nodes.keys() & {(1024 + 700) >> up for up in range(11)}
    assert tree.without(range(1024)).nodes == {}


def test_each_mask_is_its_own_and_goes_with_its_row():
    tree, rows = KeyTree.new(5), np.array([0, 0, 1, 1, 4])
    before, after = tree.masks(rows), tree.without([1]).masks(rows)
    assert len({*map(bytes, before), *(key[:16] for key in tree.keys())}) == 10  # noqa: SIM118
    assert (before == after).all(axis=1).tolist() == [True, True, False, False, True]
