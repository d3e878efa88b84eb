"""A few numbers in memory that all processes of a node share. Each cell has one writer; all are zero at a boot."""

from mmap import mmap

_LEARNT_HEAD = 0
_LOOK_ENDS = 1
_ANNOUNCED = 8  # one for each serving process
_BUSY = 256  # one for each serving process
_AT_WORK = 512  # one for each store process
_PURGING = 768  # one for each store process
_APPLIED = 1024  # one for each store process
_SERVING = 2048  # one for each shard
_FLIPPED = 3072  # one for each shard


class SharedCounters:
    def __init__(self, memory: mmap | bytearray, workers: int) -> None:
        self._cells = memoryview(memory).cast("q")
        self._announced = self._cells[_ANNOUNCED : _ANNOUNCED + workers]
        self._busy = self._cells[_BUSY : _BUSY + workers]

    def witnessed(self) -> int:
        """The highest position announced to this node, or 0 if it may have forgotten one."""
        learnt = self._cells[_LEARNT_HEAD]
        return learnt and max(learnt, *self._announced)

    def learn_head(self, position: int) -> None:
        """Ends the doubt after a boot. The position must come from a write to the control store since then."""
        self._cells[_LEARNT_HEAD] = position

    def look_ends_s(self) -> float:
        """Until when the node may take the recovery bundle to be its cluster's (cluster/bundling/lookout.py)."""
        return self._cells[_LOOK_ENDS] / 1000

    def serve_until(self, at_s: float) -> None:
        self._cells[_LOOK_ENDS] = int(at_s * 1000)

    def announce(self, worker: int, position: int) -> None:
        if position > self._announced[worker]:
            self._announced[worker] = position

    def busiest_server(self) -> float:
        """The share of its time that a serving process has lately spent working, or waiting for a CPU."""
        return max(self._busy) / 1000

    def set_busy(self, worker: int, share: float) -> None:
        self._busy[worker] = round(min(share, 1.0) * 1000)

    def at_work_until_s(self, store: int) -> float:
        """Until when this store process claims a part of the allowance for background work."""
        return self._cells[_AT_WORK + store] / 1000

    def set_at_work_until_s(self, store: int, at_s: float) -> None:
        self._cells[_AT_WORK + store] = round(at_s * 1000)

    def purging_until_s(self, store: int) -> float:
        return self._cells[_PURGING + store] / 1000

    def set_purging_until_s(self, store: int, at_s: float) -> None:
        self._cells[_PURGING + store] = round(at_s * 1000)

    def applied(self, store: int) -> int:
        """The position through which this store process has set the dead bits of every tombstone."""
        return self._cells[_APPLIED + store]

    def set_applied(self, store: int, position: int) -> None:
        self._cells[_APPLIED + store] = position

    def serving(self, shard: int) -> int:
        """Odd while the shard's index may be read. It rises with each change, so a reader can tell that none came."""
        return self._cells[_SERVING + shard]

    def unsettle(self, shard: int) -> None:
        """What has been read from the shard's index must not be shown again."""
        self._cells[_SERVING + shard] += 2

    def flipped(self, shard: int) -> int:
        """A reader whose state is older than this position may look in the shard for records that have left it."""
        return self._cells[_FLIPPED + shard]

    def set_flipped(self, shard: int, position: int) -> None:
        self._cells[_FLIPPED + shard] = position

    def set_serving(self, shard: int, serving: bool) -> None:
        if self._cells[_SERVING + shard] % 2 != serving:
            self._cells[_SERVING + shard] += 1
