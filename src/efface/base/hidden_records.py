"""Each subject has at most one *hidden record*: a marker with no id, which stands for her where no record does.

It is in the lineage of the artifacts that name her, so whatever follows lineage reaches them and their descendants.
Since it is a marker, no read or job meets it, and it is forgotten once nothing descends from it.
"""

from efface.base.items import Head

_COMPLEMENT = bytes(range(255, -1, -1))


def hidden_key(subject: bytes) -> bytes:
    """From her digest. No id has this key, and nobody needs her name or a look-up to find it."""
    return subject.translate(_COMPLEMENT)


def is_hidden(head: Head) -> bool:
    """Of a record or a remote record. A stub that has forgotten its subject no longer shows it."""
    return head.deleted and head.subjects == hidden_key(head.key)
