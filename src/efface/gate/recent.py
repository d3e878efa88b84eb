"""The values of `Efface-Recent` that let a request go without a look for a restore's claim (models/leases.py).

A sender makes a random value, and sends it for `VALUE_LASTS_S` at most. If a look that began after the node saw the
value has found no claim, any claim is younger than the value. The cluster that made it acknowledges no erasure for a
whole lease, so it had acknowledged none when the request was sent. The node's own clock only orders two events here.

A node's processes share the values that are cleared, in a table where a newcomer displaces an older one. Forgetting is
always safe: the value is then new again.
"""

import hashlib
from collections.abc import Iterable

from efface.api import recent
from efface.base.environment import Environment

PENDING = 1024  # values that wait for a look, in one process
KNOWN_HEADERS = 4096


class RecentValues:
    def __init__(self, env: Environment) -> None:
        self._env, self._counters, self._table = env, env.counters, env.counters.recent_values
        self._pending: dict[int, float] = {}  # by digest: when it was first seen, in that order
        self._passing: set[bytes] = set()  # whole headers, so that a usual request costs one look-up

    def passes(self, header: bytes) -> bool:
        """Whether any of its values is cleared. The next look clears the others."""
        if not self._counters.long_lease_began_s():
            return False
        if header in self._passing:
            return True
        self.clear_by_log_process()
        digests, table = list(map(self._digest, recent.values_in(header))), self._table
        new = [digest for digest in digests if table[digest % len(table)] != digest]
        if has_room := len(self._pending) < PENDING:
            for digest in new:
                self._pending.setdefault(digest, self._env.uptime_s())
        if (passes := len(new) < len(digests)) and has_room:
            if len(self._passing) >= KNOWN_HEADERS:
                self._passing.clear()
            self._passing.add(header)
        return passes

    def pending(self) -> list[int]:
        return list(self._pending)

    def clear(self, digests: Iterable[int]) -> None:
        """A look that began after these were seen has found no claim."""
        if self._counters.long_lease_began_s():
            for digest in digests:
                self._table[digest % len(self._table)] = digest
                self._pending.pop(digest, None)

    def clear_by_log_process(self) -> None:
        """It looks every two seconds anyway, so a value that is announced in time costs no read."""
        began_s = self._counters.long_lease_began_s()
        if self._pending and next(iter(self._pending.values())) < began_s:
            self.clear([digest for digest, seen_s in self._pending.items() if seen_s < began_s])

    def _digest(self, value: bytes) -> int:
        """It fits one cell, which is written whole, and is never that of an empty one."""
        return (int.from_bytes(hashlib.blake2b(value, digest_size=8, key=self._env.boot_secret).digest()) >> 1) or 1
