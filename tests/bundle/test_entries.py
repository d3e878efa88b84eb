"""What a reader makes of a shard's entries."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from efface.bundle.entries import Changes, seal_entry, unfolded
from efface.bundle.envelopes import Envelope, public_key_of
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_log.segments import Entry
from efface.bundle.recovery_records import RecoveryManifest
from efface.bundle.sealing import new_key

SECRET, SIGNING = new_key(), Ed25519PrivateKey.from_private_bytes(new_key())
RECOVERY_MANIFEST = RecoveryManifest(entry_keys={public_key_of(SECRET): SECRET}, folded=(0, 5, 2))


def entry(number: int, saved: int = 0, term: int = 5, is_whole: bool = True) -> Entry:
    changes = Changes({}, None, saved, {}, b"%d" % number, is_whole)
    return Entry(0, 0, term, number, seal_entry((0, term, number), changes, Envelope(public_key_of(SECRET)), SIGNING))


@pytest.mark.parametrize(
    ("entries", "items", "is_whole"),
    [
        ([entry(1), entry(3, 2), entry(4, 3)], [b"3", b"4"], True),
        ([entry(3), entry(5, 3), entry(1, term=6)], [b"3", b"", b"1"], True),
        ([entry(3), entry(4, is_whole=False)], [b"3", b""], True),
        ([entry(3, is_whole=False), entry(4)], [b"3", b"4"], True),
        ([entry(3), entry(5, 4)], [b"3", b"5"], False),
        ([entry(2, 1, term=6)], [b"2"], False),
        ([entry(3), replace(entry(3), number=4)], [b"3"], False),
        ([replace(entry(3), shard=1)], [], False),
        ([replace(entry(3), sealed=b"short")], [], False),
    ],
    ids=["folded", "overtaken", "cut off", "in two", "lost", "first lost", "renumbered", "another's", "damaged"],
)
async def test_it_tells_an_entry_that_is_lost_from_one_that_never_counted(entries, items, is_whole):
    found = await unfolded(Entries(entries, True), RECOVERY_MANIFEST)
    assert ([each.items for each in found.changes], found.is_whole) == (items, is_whole)
