from collections.abc import Iterator
from typing import final

from efface.base.items import Head

@final
class Table:
    """Maps keys to heads, which are made on demand and have no `sources`. A key may also have a place in a segment.

    Keys, subjects and numbers come in bulk as bytes: digests laid end to end, or 64-bit numbers in native order.
    """

    last_seqno: int
    records: int  # this and the next two count only what is alive
    chunks: int
    artifacts: int
    numbered: int
    dead_numbers: int
    sources: int
    subject_links: int
    places: int
    row_capacity: int
    row_bytes: int  # allocated for rows, and to find them by key
    link_bytes: int  # allocated to find them by number and by subject

    def __len__(self) -> int: ...
    def __contains__(self, key: bytes, /) -> bool: ...
    def __getitem__(self, key: bytes, /) -> Head: ...
    def __iter__(self) -> Iterator[bytes]: ...
    def get(self, key: bytes, /) -> Head | None: ...
    def look_up(self, keys: bytes, /) -> bytes:
        """For each key three numbers: its version, its number and whether it is dead. All zero if it is unknown."""

    def enter(self, head: Head, /) -> None:
        """In place of any other with its key. An artifact's `number` is only kept, and must fit in 32 bits."""

    def remove(self, key: bytes, /) -> None: ...
    def hide(self, keys: bytes, /) -> bytes:
        """Each is dead until it is entered again. Returns their numbers, with zero for those that have none."""

    def covered(self, targets: bytes, dead_too: bool, /) -> list[bytes]:
        """For each target, the keys that have it as a subject, or else the target itself if it has a head."""

    def living_keys(self, numbers: bytes, /) -> list[bytes]: ...
    def tally(self, numbers: bytes, /) -> tuple[int, int]:
        """How many of them are alive, and how many dead. The rest are unknown."""

    def records_between(self, first: int, end: int, /) -> list[bytes]:
        """The keys of records, dead ones too, whose first two bytes are in the range."""

    def holds(self, head: Head, /) -> bool:
        """Whether this key's state is the one that entering this head would give it."""

    def states(self, buckets: bytes, wanted_cells: bytes = ..., /) -> dict[bytes, int]:
        """Of whole buckets, or only of those of their cells whose byte is not zero."""

    def cell_prints(self, buckets: bytes, cells_a_bucket: int, /) -> bytes:
        """As `fingerprints`, for each cell of these buckets in turn."""

    def fingerprints(self) -> bytes:
        """For each bucket, a 64-bit sum over its keys and states."""

    def place(self, key: bytes, /) -> tuple[int, int, int, int, int] | None: ...
    def set_place(self, key: bytes, place: tuple[int, int, int, int, int], /) -> tuple[int, int, int, int, int] | None:
        """Returns the place that the key had, as does `pop_place`."""

    def pop_place(self, key: bytes, /) -> tuple[int, int, int, int, int] | None: ...
