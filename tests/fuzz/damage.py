"""What the fuzz tests share. For a longer run, set FUZZ_EXAMPLES."""

import contextlib
import os
import tracemalloc

from hypothesis import HealthCheck, settings
from hypothesis import strategies as st

fuzz = settings(
    max_examples=int(os.environ.get("FUZZ_EXAMPLES", "100")), deadline=None, suppress_health_check=list(HealthCheck)
)

# Huge lengths and counts, deep nesting, and what is not UTF-8.
_TRAPS = [
    b"\xff\xff\xff\x7f",
    b"\xff" * 8,
    b"\xdd\xff\xff\xff\xff",
    b"\xc6\xff\xff\xff\xff",
    b"\x91" * 5000,
    b"[" * 5000,
]
_TRAPS += [b"\0", b"\xc0", b"\xed\xa0\x80", b"9" * 5000, b"-1", b"\r\n", b"\\u0000"]


@st.composite
def damaged(draw, *originals: bytes) -> bytes:
    """One of the originals, with a few runs of bytes flipped, replaced, inserted, removed or cut off."""
    data, rng = bytearray(draw(st.sampled_from(originals))), draw(st.randoms(use_true_random=True))
    for _ in range(rng.randint(1, 3)):
        at, new = rng.randint(0, len(data)), rng.choice([rng.choice(_TRAPS), rng.randbytes(rng.randint(0, 4))])
        if rng.random() < 0.4 and at < len(data):
            data[at] ^= 1 << rng.randrange(8)
        else:
            data[at : at + rng.choice([0, len(new), len(new), 3, len(data)])] = new
    return bytes(data)


@contextlib.contextmanager
def in_memory_of(megabytes: int = 8):
    tracemalloc.start()
    try:
        yield
    finally:
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    assert peak_bytes < megabytes << 20
