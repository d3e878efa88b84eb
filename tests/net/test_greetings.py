"""Two nodes talk only if they have a version in common, and follow the same control store."""

import asyncio

import pytest

from efface.base.net.handshake import Identity, Stranger
from efface.base.versions import Versions


def greet(listener="n1/log", **caller):
    one, other = (Identity("c", b"s" * 32, node, node.encode() * 16, None) for node in ("n1", "n2"))
    one.speaks = other.speaks = Versions(2, 3)
    vars(other).update(caller)
    return one.hear(b"caller", listener, b"nonces", other.greet(b"caller", listener, b"nonces"), asyncio.Transport({}))


@pytest.mark.parametrize("speaks", [Versions(2, 2), Versions(3, 4)])
def test_one_version_in_common_is_enough(speaks):
    assert greet(speaks=speaks).speaks == speaks


def test_a_node_with_no_version_in_common_is_told_so():
    with pytest.raises(Stranger, match="it speaks versions 4 to 5, and this release speaks versions 2 to 3"):
        greet(speaks=Versions(4, 5))


def test_only_a_supervisor_listens_to_a_node_of_another_era():
    assert greet("n1/supervisor", era=1).era == 1
    with pytest.raises(Stranger, match="control store"):
        greet("n1/store0", era=1)
