"""A slice of wide vectors is copied in raw batches: under the receiver's key, through its door, and
with nothing dead.
"""

import numpy as np
import pytest

from efface.engine.index import part, writer
from efface.engine.list_numbers import write_list_numbers
from efface.engine.loading import read_content
from efface.engine.purge import purge
from efface.engine.query import Query
from efface.engine.slice import Copied
from efface.engine.storage import raw_batches
from efface.engine.view import PeerView
from tests.engine.rig import Rig, artifact
from tests.engine.test_start import RECORDS, VECTORS, fill, leftovers, recall, settle, state, wide
from tests.storage.samples import digest


@pytest.fixture
async def pair(monkeypatch):
    monkeypatch.setattr(raw_batches, "RAW_BATCH_BYTES", 150_000)
    await fill(sender := Rig(bytes(32)))
    yield sender, (receiver := Rig(bytes([1]) * 32))
    assert not sender.failures and not receiver.failures
    sender.close(), receiver.close()


async def copy(sender: Rig, receiver: Rig, meanwhile=lambda: None) -> set[bytes]:
    """Returns the keys that the raw batches brought."""
    before = set(receiver.slice.catalog.heads)
    async for raw_batch in PeerView(sender.slice).raw_batches():
        receiver.slice.admit(Copied(raw_batch, sender.slice.catalog.chunks))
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


async def test_a_raw_batch_with_a_bad_block_is_left_to_the_comparison(pair):
    sender, receiver = pair
    path = sender.slice.segment_store.segments[0].path
    sender.disk.flip_bit(path, sender.disk.size(path) - 10)
    copied = list(await copy(sender, receiver))
    assert 0.9 * RECORDS < len(copied) < RECORDS and receiver.slice.copies(copied) == sender.slice.copies(copied)


async def test_a_copy_keeps_its_senders_lists_and_trains_nothing_whatever_comes_between(pair, monkeypatch):
    sender, receiver = pair
    receiver.slice.admit([wide(number) for number in range(1, 200)])
    erased = []
    with monkeypatch.context() as patched:
        patched.setattr(part, "train", None)
        patched.setattr(part, "calibrate", None)
        async for raw_batch in PeerView(sender.slice).raw_batches():
            receiver.slice.admit(Copied(raw_batch, sender.slice.catalog.chunks))
            receiver.slice.admit([wide(1000 + len(erased), seqno=9000 + len(erased))])
            await settle(receiver)
            erased.append(f"p{len(erased)}")
            receiver.erase(erased[-1])
            assert await leftovers(receiver, *erased) == {}
        assert len(erased) > 10 and receiver.slice.index.trainings == sender.slice.index.trainings
        assert recall(receiver) >= 0.95
    await read_content(receiver.slice)
    await settle(receiver)
    assert recall(receiver) >= 0.95 and await leftovers(receiver, *erased) == {}


async def test_topics_that_come_last_in_a_copy_are_found_before_anything_is_calibrated(monkeypatch):
    monkeypatch.setattr(raw_batches, "RAW_BATCH_BYTES", 50_000)
    sender, receiver = Rig(), Rig()
    by_topic = np.argsort(VECTORS[3 : 3 * RECORDS + 1 : 3] @ VECTORS[0]) + 1
    sender.slice.admit([wide(number) for number in by_topic.tolist()])
    await settle(sender)
    await write_list_numbers(sender.slice)
    async for raw_batch in PeerView(sender.slice).raw_batches():
        receiver.slice.admit(Copied(raw_batch, sender.slice.catalog.chunks))
        await settle(receiver)
    assert receiver.slice.index.trainings == sender.slice.index.trainings and recall(receiver) >= 0.95
    sender.close(), receiver.close()


@pytest.mark.parametrize("raw_batches_sent", [1, 6])
async def test_a_copy_that_breaks_off_and_is_finished_by_items_is_indexed_as_well(pair, raw_batches_sent):
    sender, receiver = pair
    coming = aiter(PeerView(sender.slice).raw_batches())
    for _ in range(raw_batches_sent):
        receiver.slice.admit(Copied(await anext(coming), sender.slice.catalog.chunks))
    await settle(receiver)
    rest = [key for key in sender.slice.catalog.heads if key not in receiver.slice.catalog.heads]
    for first in range(0, len(rest), 100):
        receiver.slice.admit(sender.slice.copies(rest[first : first + 100]))
        await settle(receiver)
    assert receiver.slice.index.trainings and recall(receiver) >= 0.95 and await leftovers(receiver) == {}


async def test_each_part_of_a_large_slice_keeps_its_own_lists_in_a_copy(monkeypatch):
    monkeypatch.setattr(writer, "_PART_ROWS", 2500)
    await fill(sender := Rig())
    await copy(sender, receiver := Rig())
    await settle(receiver)
    assert len(sender.slice.index.trainings & receiver.slice.index.trainings) >= 2
    assert recall(receiver) >= 0.95 and await leftovers(receiver) == {}
    sender.close(), receiver.close()
