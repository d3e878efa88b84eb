from hypothesis import given, settings
from hypothesis import strategies as st

from efface.snapshots.format.keytree import KeyTree


@settings(deadline=None)
@given(st.integers(1, 300), st.data())
def test_puncturing_takes_exactly_the_named_keys(rows, data):
    tree = KeyTree.new(rows)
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
