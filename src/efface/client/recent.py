"""Makes the values of `Efface-Recent`, which spare a request the node's look at the recovery bundle.

A request bears the last two values, so the node has cleared the newer one before the older is dropped. All clients of
a process share them. A value's age is judged by two clocks: one that counts a suspension, and the wall clock, which is
set right after a virtual machine has stood still.
"""

import math
import secrets
import sys
import time
from functools import partial
from typing import NamedTuple

from efface.api.recent import LINE, VALUE_LASTS_S

_RENEWED_S = VALUE_LASTS_S / 2
_END_OF_HEAD = b"\r\n\r\n"

if sys.platform == "linux":
    uptime_s = partial(time.clock_gettime, time.CLOCK_BOOTTIME)
elif sys.platform == "darwin":
    uptime_s = partial(time.clock_gettime, time.CLOCK_MONOTONIC)  # unlike `time.monotonic`, it runs on in sleep
else:
    uptime_s = time.monotonic
wall_s = time.time


class _Values(NamedTuple):
    header: bytes
    newest: bytes
    uptime_s: float  # since when the newest counts as made
    wall_s: float


_values = _Values(b"", b"", -math.inf, -math.inf)


def recent_values() -> bytes:
    """For a request that is about to be sent. Threads may call it."""
    global _values
    last, now_s, clock_s = _values, uptime_s(), wall_s()
    if now_s - last.uptime_s < _RENEWED_S > abs(clock_s - last.wall_s):
        return last.header
    newest, age_s = secrets.token_hex(16).encode(), max(now_s - last.uptime_s, abs(clock_s - last.wall_s))
    if age_s < VALUE_LASTS_S:  # dated back, so that the older is dropped in time
        older, late_s = last.newest, age_s - _RENEWED_S
    else:
        older, late_s = newest, 0.0
    _values = made = _Values(b"%b, %b" % (older, newest), newest, now_s - late_s, clock_s - late_s)
    return made.header


def with_recent(request: bytes) -> bytes:
    """For a request that was made ready earlier, without the header."""
    return request.replace(_END_OF_HEAD, LINE + recent_values() + _END_OF_HEAD, 1)
