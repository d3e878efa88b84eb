"""The serving process parses a batch before it knows what is stored. Each replica must still index what it stores."""

import pytest

from efface.api import schemas as s
from efface.server.record_drafts import LEAST_PARSED_RECORDS
from tests.simulation.plain import record
from tests.simulation.scripted import simulated

NAMES = [f"r{number}" for number in range(LEAST_PARSED_RECORDS)]
UPDATES = {  # what is sent, and then the word and the `meta` that find each record
    "whole": (lambda name: record(name, "pear", who="ann", meta={"b": 2}), "pear", {"b": 2}),
    "kept vector": (lambda name: record(name, "plum", who="ann", embedded=False, meta={"b": 2}), "plum", {"b": 2}),
    "patch": (lambda name: record(name, "pear", who="ann", patch=True, meta={"b": 2}), "pear", {"a": 1, "b": 2}),
    "new subject": (lambda name: record(name, "pear", who="bob", meta={"b": 2}), "pear", {"b": 2}),
    "stale": (lambda name: record(name, "pear", who="bob", meta={"b": 2}, revision=1), "plum", {"a": 1}),
}


@pytest.mark.parametrize("kind", UPDATES)
@simulated(builtin_workers=False)
async def test_a_batch_of_updates_is_found_by_what_was_stored_on_every_replica(shop, kind):
    update, word, meta = UPDATES[kind]
    first = [record(name, "plum", who="ann", meta={"a": 1}, revision=2) for name in NAMES]
    await shop.store(*first)
    await shop.put(*map(update, NAMES))
    for node in shop.world.machines:
        for query in {"text": word}, {"vector": first[0].chunks[0].vector}:
            search = s.Search(**query, filter=s.Filter("ann", meta))
            assert sorted(hit.record for hit in (await shop.through(node).ask("search", search)).hits) == NAMES
        assert not await shop.through(node).found("pear" if word == "plum" else "plum")


@simulated(builtin_workers=False)
async def test_the_last_write_of_an_id_that_is_taken_counts_and_an_erased_persons_is_not_indexed(shop):
    await shop.erase("ann")
    twice = record("twice", "plum", who="bob"), record("twice", "pear", who="bob", if_version=7)
    await shop.put(*(record(name, "pear", who="ann") for name in NAMES), *twice)
    for node in shop.world.machines:
        assert [len(await shop.through(node).found(word)) for word in ("plum", "pear")] == [1, 0]
