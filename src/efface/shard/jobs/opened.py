"""Records that builds have just read, as inputs. A record is in several summaries, and is then opened only once.

This is content, so a tenant's goes in the very step in which the process applies a tombstone of that tenant, and
the replica's custodian looks here before it signs. journal/rebuild-holds.md has the measurements.
"""

from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field

from efface.base.tasks import now_s
from efface.engine.heads import keys_in
from efface.engine.slice import Slice
from efface.shard.jobs.calls import Input

MOST_BYTES = 192 << 20  # of one process
IDLE_S = 5.0
TRIAL_INPUTS = 16_384  # beyond these it grows only if it is used, which a night's summaries never do
LEAST_USE = 1 / 64
_OBJECT_BYTES = 480  # of an input, besides its text and vector


@dataclass(slots=True)
class Opened:
    """Of one slice."""

    inputs: dict[bytes, Input] = field(default_factory=dict)
    seqnos: dict[bytes, int] = field(
        default_factory=dict
    )  # each as read: a merge may bring a change under an early one
    nbytes: int = 0
    hits: int = 0
    used_s: float = 0.0


class OpenedInputs:
    def __init__(self) -> None:
        self._by_slice: OrderedDict[Slice, Opened] = OrderedDict()  # the least recently used first

    def __len__(self) -> int:
        return sum(len(opened.inputs) for opened in self._by_slice.values())

    def of(self, slice_: Slice) -> Opened:
        opened = self._by_slice.get(slice_) or self._by_slice.setdefault(slice_, Opened())
        self._by_slice.move_to_end(slice_)
        opened.used_s = now_s()
        return opened

    def keep(self, slice_: Slice, inputs: dict[bytes, Input]) -> None:
        """They have just been read, whole. Others make room, but it gives up none of its own."""
        opened, table = self.of(slice_), slice_.catalog.heads
        if not inputs or len(opened.inputs) > TRIAL_INPUTS + opened.hits / LEAST_USE:
            return
        size = sum([_OBJECT_BYTES + one.whole_bytes + len(one.vector or b"") for one in inputs.values()])
        spare = MOST_BYTES - size - sum(each.nbytes for each in self._by_slice.values())
        while spare < 0 and next(iter(self._by_slice.values())) is not opened:
            spare += self._by_slice.popitem(last=False)[1].nbytes
        if spare >= 0:
            seqnos = table.column("seqno", table.find(keys_in(b"".join(inputs))))
            opened.seqnos.update(zip(inputs, seqnos.tolist(), strict=True))
            opened.inputs |= inputs
            opened.nbytes += size

    def count_dead(self, shard: int, tenant: bytes) -> int:
        """The inputs of records that have died, or whose slice has closed."""
        count = 0
        for slice_, opened in self._by_slice.items():
            if (slice_.shard, slice_.tenant) == (shard, tenant) and opened.inputs:
                table = slice_.catalog.heads
                are_dead = table.dead_at(table.find(keys_in(b"".join(opened.inputs))))
                count += len(are_dead) if slice_.closed else int(are_dead.sum())
        return count

    def forget(self, slices: Iterable[Slice]) -> None:
        for slice_ in list(slices):
            self._by_slice.pop(slice_, None)

    def forget_tenant(self, tenant: bytes) -> None:
        self.forget(slice_ for slice_ in self._by_slice if slice_.tenant == tenant)

    def forget_shard(self, shard: int) -> None:
        """Another primary may overwrite its items with earlier seqnos."""
        self.forget(slice_ for slice_ in self._by_slice if slice_.shard == shard)

    def forget_idle(self) -> None:
        self.forget(slice_ for slice_, opened in self._by_slice.items() if now_s() > opened.used_s + IDLE_S)
