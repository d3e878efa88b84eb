"""How the log keeps the subjects that an artifact gains at a later post (shard/writes/gained_subjects.py).

They are logged as a record's are, under a *gain key*: the first half of the artifact's key, and a seqno. What the
first shard stored below that seqno, of the artifact or made from it, is theirs though its lineage does not say so.
They are also logged with the seqno 0, so that they can be found by the artifact. A nightly summary's copy on another
shard is older than any post, whatever its seqno.
"""

from efface.base.digests import DIGEST_BYTES, PREFIX_BYTES

ABOVE_ALL = 1 << 64  # seqnos


def gain_key(artifact: bytes, seqno: int = 0) -> bytes:
    return artifact[:PREFIX_BYTES] + seqno.to_bytes(DIGEST_BYTES - PREFIX_BYTES)


def seqno_in(key: bytes) -> int:
    return int.from_bytes(key[PREFIX_BYTES:])
