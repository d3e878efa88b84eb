"""What a holder of copies owes, and what its verification can say. A receipt is made from `Clean` and nothing else."""

from collections.abc import Mapping

from msgspec import Struct

from efface.base.digests import unpack


class Asked(Struct, frozen=True, array_like=True):
    """Some erasures of one tenant that were first asked for together."""

    position: int
    count: int
    owned: tuple[int, ...]  # the first slot and the end of each range of keys that the shard had then


class PurgeTask(Struct, frozen=True, array_like=True):
    """The erasures through a position of the log that one shard's holder has yet to sign for. The ledger makes it."""

    shard: int
    position: int
    erasures: dict[bytes, bytes] = {}  # by tenant: concatenated digests
    struck: dict[bytes, bytes] = {}  # by erasure: the item keys that it took by a link, or that it has retired
    whole: bool = False  # the holder gives the shard up, so nothing of it may be left
    asked: dict[bytes, list[Asked]] = {}  # by tenant, in the order of its erasures. Only for counting

    def taken_by(self, erasure: bytes) -> bytes:
        return erasure + self.struck.get(erasure, b"")

    def tombstones(self, tenant: bytes) -> bytes:
        """Every digest by which an item of the tenant must be gone, struck records included."""
        erasures = self.erasures[tenant]
        return b"".join(map(self.taken_by, unpack(erasures))) if self.struck else erasures


class Clean(Struct, frozen=True, array_like=True):
    """A verifier looked for all that a purge task covers, and found none of it. Only `verdict` makes one."""

    shard: int
    position: int


class Leftovers(Struct, frozen=True):
    found: dict[str, int]  # by kind


def verdict(purge_task: PurgeTask, found: Mapping[str, int]) -> Clean | Leftovers:
    """For a verifier, with its count of each kind of thing that should not be there."""
    some = {kind: count for kind, count in found.items() if count}
    return Leftovers(some) if some else Clean(purge_task.shard, purge_task.position)
