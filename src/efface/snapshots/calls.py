"""Calls from the archivist: to the other stewards, and to store processes."""

from msgspec import Struct

from efface.items import Head, Item
from efface.net.rpc import Call
from efface.shard.calls import Read, ToShard


class SeesArchive(Call[bool]):
    """Whether this node finds the marker in both the snapshots and the bundle."""

    marker: str


class Stamps(Struct, array_like=True):
    stamps: dict[bytes, int]
    next_bucket: int  # 0 after the last page


class ListStamps(Read[Stamps]):
    first_bucket: int


class Export(Read[tuple[list[Item], int]]):
    """The items of the first of these keys, the dead in their buried form, and how many keys that used."""

    keys: list[bytes]


class ListErasedRecords(Read[list[Head]]):
    """The records that these tombstones reached."""

    tombstones: bytes


class ListBuried(Read[list[Head]]):
    """The records and sources that these tombstones reached, and every artifact that is gone for good."""

    tombstones: bytes


class Withdraw(ToShard[int]):
    """Takes this replica out of its shard and empties it. It stays out while loads with the returned ticket come."""


class Load(ToShard[None]):
    """Items from a snapshot. The reply says that what the door let in is synced."""

    ticket: int  # 0 in a restore
    tenant: bytes
    items: list[Item]


class Readmit(ToShard[None]):
    ticket: int
