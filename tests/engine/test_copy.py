"""A slice of wide vectors is copied in parcels: under the receiver's key, through its door, and with nothing dead."""

import pytest

from efface.engine.purge import purge
from efface.engine.query import Query
from efface.engine.slice import Copied
from efface.engine.storage import parcels
from efface.engine.view import PeerView
from tests.engine.rig import Rig, artifact
from tests.engine.test_start import RECORDS, fill, leftovers, recall, settle, state, wide
from tests.storage.samples import digest


@pytest.fixture
async def pair(monkeypatch):
    monkeypatch.setattr(parcels, "PARCEL_BYTES", 150_000)
    await fill(sender := Rig(bytes(32)))
    yield sender, (receiver := Rig(bytes([1]) * 32))
    assert not sender.failures and not receiver.failures
    sender.close(), receiver.close()


async def copy(sender: Rig, receiver: Rig, meanwhile=lambda: None) -> set[bytes]:
    """Returns the keys that the parcels brought."""
    before = set(receiver.slice.catalog.heads)
    async for parcel in PeerView(sender.slice).parcels():
        receiver.slice.admit(Copied(parcel, sender.slice.catalog.chunks))
        meanwhile()
    return set(receiver.slice.catalog.heads) - before


async def test_a_copy_holds_and_answers_the_same_even_after_a_restart(pair):
    sender, receiver = pair
    receiver.slice.admit([artifact("s1", 1, 2), artifact("s2", 3, 4)])
    assert not receiver.search(Query(text="word"))
    keys = list(await copy(sender, receiver))
    assert len(keys) == RECORDS and receiver.slice.copies(keys) == sender.slice.copies(keys)
    await settle(receiver)
    await purge(sender.slice)
    for _ in range(2):
        assert state(receiver) == state(sender) and recall(receiver) >= 0.95
        assert await leftovers(receiver) == {}
        await receiver.restart()


async def test_nothing_dead_leaves_or_enters_and_nothing_newer_is_overwritten(pair):
    sender, receiver = pair
    sender.erase("p1")
    receiver.erase("p2")
    receiver.slice.admit([wide(3, seqno=9000)])
    copied = await copy(sender, receiver, lambda: sender.erase("r2999", kind="record"))
    left_out = {3, 2999, *range(1, RECORDS, 200), *range(2, RECORDS, 200)}
    assert copied == {digest(f"r{number}") for number in range(1, RECORDS + 1) if number not in left_out}
    assert receiver.slice.stored(digest("r3")) == wide(3, seqno=9000)
    assert receiver.slice.stored(digest("r4")) == wide(4)
    assert await leftovers(receiver, "p1", "p2", "r2999") == {}


async def test_a_parcel_with_a_bad_block_is_left_to_the_comparison(pair):
    sender, receiver = pair
    path = sender.slice.segment_store.segments[0].path
    sender.disk.flip_bit(path, sender.disk.size(path) - 10)
    copied = list(await copy(sender, receiver))
    assert 0.9 * RECORDS < len(copied) < RECORDS and receiver.slice.copies(copied) == sender.slice.copies(copied)
