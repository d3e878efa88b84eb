"""Makes a log small enough to be copied off its machine."""

import lzma
import re
from collections import defaultdict

_VARYING = re.compile(rb"[0-9a-f]*[0-9][0-9a-f]*")
_KIND_BYTES = 200


def packed(log: bytes, most_bytes: int) -> bytes:
    """The whole log, if it fits. Otherwise its commonest lines lose their middle repeats, and rare ones all stay."""
    if len(whole := lzma.compress(log, preset=2)) <= most_bytes:
        return whole
    lines, kinds = log.splitlines(keepends=True), defaultdict(list)
    for number, line in enumerate(lines):
        kinds[_VARYING.sub(b"", line)[:_KIND_BYTES]].append(number)
    ends = max(map(len, kinds.values())) * most_bytes // len(whole)
    while ends := ends // 2:
        kept = sorted({number for numbers in kinds.values() for number in numbers[:ends] + numbers[-ends:]})
        note = b"%d of %d lines are left out\n" % (len(lines) - len(kept), len(lines))
        if len(some := lzma.compress(note + b"".join(lines[number] for number in kept), preset=2)) <= most_bytes:
            return some
    return lzma.compress(b"only the end is kept\n" + log[-most_bytes:], preset=2)
