"""Keeps a write that was held up on its way from landing over a later one. models/late_writes.py checks the rules.

Each reply to a write gives the slice's last seqno, and each write carries the last one that its sender had seen. What
is written after the sender has given up gets a higher seqno, in this term or a later one, and so does a repeat.

A sender whose reply was lost must not take a newer `seen` if its try was stored, or the write would land twice. So an
item remembers the digests of its latest writes, and of its first, which is the only one that a try with no seqno
can be. Of those between, it keeps the last seqno in each shard, with an empty digest.

That history outlives the content. A digest is of the write and then of its sender, and a redaction keeps the second
part. A stub has no room for either, so it stands for any write up to its seqno: a first entry with an empty digest.

A *blind* write has no `seen`, revision or expected version, so it may be late however it looks. It can only create an
item, repeat it, add subjects to it, or change what its own request has created.

A write counts as stored from its first half on (pending.py), since it can no longer be refused.
"""

from collections import Counter
from collections.abc import Iterable, Sequence

from efface.base.digests import WRITE_DIGEST_BYTES
from efface.base.items import Head, Item, Writes
from efface.shard import calls
from efface.shard.replication.primary import Primary

WRITES_KEPT = 8


def without_content(writes: Writes) -> Writes:
    """A whole digest would let whoever has the key test guesses at what was written."""
    return tuple((shard, seqno, _sender_in(its)) for shard, seqno, its in writes)


def _sender_in(write_digest: bytes) -> bytes:
    """Empty for a digest of an earlier release."""
    return write_digest if len(write_digest) < WRITE_DIGEST_BYTES else write_digest[WRITE_DIGEST_BYTES:]


def are_of_one_request(writes: Writes, write_digest: bytes) -> bool:
    """Whether the request of this write has created the item, and no other has changed it."""
    return bool(writes) and all(_sender_in(its) == _sender_in(write_digest) for _, _, its in writes)


def writes_of_stub(shard: int, stub: Head) -> Writes:
    return ((shard, stub.seqno, b""),)


class Fence:
    """Of one call, or of its rest. It must be asked in the same step of the event loop that stores the item."""

    def __init__(
        self,
        primary: Primary,
        tenant: bytes,
        seen: int,
        earlier: calls.Earlier,
        keys: Iterable[bytes] = (),
        by_shard: dict[int, int] | None = None,
        has_nonce: bool = False,
    ) -> None:
        self._primary, self._tenant, self._has_nonce = primary, tenant, has_nonce
        self._seen = seen if seen <= self._last_seqno() else 0  # a higher one is from another history
        self._seen_by_shard = (by_shard or {}) | {primary.replica.number: seen}
        self._own = set(earlier.own)  # a call may name an id twice
        self._named = Counter(keys)
        self._replaced: dict[bytes, None] = {}

    def refuses(self, stored: Head | None) -> bool:
        return stored is not None and stored.seqno > self._seen and stored.seqno not in self._own

    def admits_repeat(self, key: bytes) -> bool:
        """A write that changes nothing can undo nothing. But another of the call could then pass behind it."""
        return self._named[key] == 1

    def conflict(
        self, key: bytes, stored: Head | None, writes: Writes, write_digest: bytes, version: int
    ) -> calls.Outcome | None:
        """For a write whose `if_version` has failed. None if its own earlier try is the only cause.

        Without a nonce nobody can tell, since another caller's write may have the same digest.
        """
        if not (self._has_nonce and self.refuses(stored) and self._may_have_landed(writes, write_digest)):
            return "conflict", version or None
        return (
            None if any(its == write_digest for _, _, its in writes[-1:]) else self.refusal(key, writes, write_digest)
        )

    def _may_have_landed(self, writes: Writes, write_digest: bytes) -> bool:
        for at, (shard, seqno, its) in enumerate(writes):
            seen = self._seen_by_shard.get(shard, 0)
            if its in write_digest if its else seen < seqno and (seen > 0 or at == 0):
                return True
        return False

    def refusal(self, key: bytes, writes: Writes, write_digest: bytes) -> calls.Outcome:
        """Notes for the reply whether an earlier try may have landed."""
        if self._may_have_landed(writes, write_digest):
            self._replaced[key] = None
        return calls.FENCED

    def with_write(self, writes: Writes, seqno: int, write_digest: bytes) -> Writes:
        if write_digest and all(its != write_digest for _, _, its in writes):
            writes += ((self._primary.replica.number, seqno, write_digest),)
        if len(marked := [write for write in writes[1:] if write[2]]) <= WRITES_KEPT:
            return writes
        shard, oldest, _ = marked[0]
        others = [write for write in writes[1:] if not write[2] and write[0] != shard]
        return writes[0], *others, (shard, oldest, b""), *marked[1:]

    def passed(self, items: Iterable[Item]) -> None:
        self._own.update([item.head.seqno for item in items])

    def reply(self, outcomes: Sequence[calls.Outcome | None]) -> calls.Written:
        """Only after a commit, for a refusal too: if what has fenced a try were lost, a copy of it could still land."""
        return calls.Written(list(outcomes), self._last_seqno(), list(self._replaced), sorted(self._own))

    def _last_seqno(self) -> int:
        slice_ = self._primary.replica.find(self._tenant)
        return self._primary.last_seqno(slice_) if slice_ and self._primary.current else 0
