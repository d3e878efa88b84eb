"""The proof that a reader is fresh, which the gate asks for."""

from msgspec import Struct


class ReadIndex(Struct, frozen=True, gc=False):
    """A position of the log that no erasure acknowledged before the request arrived lies beyond.

    Only a freshness round makes one (gate/rounds.py), or a call that carries a round's position (gate/gate.py).
    """

    position: int
    may_be_replaced: bool = False  # then that holds only of this cluster's erasures, and a restored one may have more
