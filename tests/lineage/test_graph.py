"""The graph and verification's tracing, against versions that are walked afresh, whatever order the items come in."""

import random
from dataclasses import dataclass

import numpy as np
import pytest

from efface.base.items import Head, Item, Kind
from efface.engine.catalog import Catalog
from efface.engine.lineage.encoding import encode
from efface.engine.lineage.sources import Lineage, pack, unpack
from efface.engine.lineage.tracing import Tracing

RECORDS = range(1, 25)


@dataclass(eq=False)
class Version:
    key: bytes
    lineage: Lineage
    ancestors: set[int]
    parents: list["Version"]


def history(rng):
    """The current version of each artifact, and every head that was ever stored."""
    current, kept, heads = {}, {}, []
    for seqno in range(100, 160):
        key = bytes([rng.randrange(14)]) * 16
        parents = rng.sample([one for one in current.values() if one.key != key], min(len(current) // 2, 2))
        records = rng.sample(RECORDS, rng.randrange(not parents, 2) + (not parents))
        lineage = Lineage(seqno, encode(records), b"".join(one.lineage.ref(one.key) for one in parents))
        cited = {parent for versions in kept.values() for one in versions for parent in one.parents}
        current[key] = Version(key, lineage, set(records).union(*(one.ancestors for one in parents)), parents)
        kept[key] = [current[key], *(one for one in kept.get(key, ()) if one in cited)]
        heads.append(Head(key, Kind.ARTIFACT, seqno, 1, sources=pack([one.lineage for one in kept[key]]), chunks=1))
    return current, heads


def record(number, purged=False):
    return Head(number.to_bytes(16, "little"), Kind.RECORD, number, 1, number, purged=purged)


@pytest.mark.parametrize("seed", range(40))
def test_an_artifact_is_whole_dead_or_waiting_by_its_ancestors_in_any_order_of_arrival(seed):
    rng, catalog = random.Random(seed), Catalog()
    current, stored = history(rng)
    erased, lost = set(rng.sample(RECORDS, rng.randrange(2))), set(rng.sample(RECORDS, rng.randrange(2)))
    erased -= lost
    latest = list({head.key: head for head in stored}.values())
    arrivals = latest + [record(number, number in erased) for number in RECORDS if number not in lost]
    graph, dead, whole = catalog.lineage, set(), set()
    for head in rng.sample(arrivals, len(arrivals)):
        is_doomed = head.kind is Kind.ARTIFACT and bool(graph.doomed([head]))
        catalog.enter(Item(head, None))
        graph.note_records([head.number])
        dead |= graph.kill(np.array([head.number] * head.purged, np.uint64))
        fallen, completed = graph.take_changes()
        assert head.key in fallen or not is_doomed
        dead, whole = dead | fallen, whole | completed
        assert all(not current[key].ancestors & (erased | lost) for key in whole)
    assert dead == {key for key, one in current.items() if one.ancestors & erased}
    waiting = {key for key, one in current.items() if one.ancestors & lost} - dead
    assert set(filter(graph.is_waiting, current)) == graph.orphans(latest) == waiting
    assert whole == current.keys() - dead - waiting
    for number in RECORDS:
        assert graph.reached([number]) == {key for key, one in current.items() if number in one.ancestors}
    tracing = Tracing()
    for head in latest:
        tracing.add(head.key, unpack(head.sources), lambda numbers: (erased | lost).isdisjoint(numbers.tolist()))
    assert {key for key, one in current.items() if one.lineage.ref(key) in tracing.traceable()} == whole


@pytest.mark.parametrize("seed", range(40))
def test_no_late_copy_of_any_version_is_let_in_after_an_ancestor_was_erased(seed):
    rng, catalog = random.Random(seed), Catalog()
    ancestors, erased = {}, rng.choice(RECORDS)
    current, stored = history(rng)
    for number in RECORDS:
        catalog.enter(Item(record(number), None))
    for head in stored:
        catalog.enter(Item(head, None))
        ancestors[head.seqno] = head.key in catalog.lineage.reached([erased])
        assert not catalog.lineage.take_changes()[0]
    reached = catalog.lineage.kill(catalog.hide([record(erased).key]))
    assert reached == {key for key, one in current.items() if erased in one.ancestors}
    for head in stored:
        if ancestors[head.seqno]:
            assert catalog.lineage.doomed([head])
        elif head.seqno == current[head.key].lineage.name:
            assert not catalog.lineage.doomed([head])


@pytest.mark.parametrize("parent_first", [False, True])
def test_a_child_of_a_lineage_that_was_given_up_dies(parent_first):
    catalog, parent, child = Catalog(), b"p" * 16, b"c" * 16
    heads = [
        Head(child, Kind.ARTIFACT, 11, sources=pack([Lineage(11, b"", Lineage(10).ref(parent))]), chunks=1),
        Head(parent, Kind.ARTIFACT, 12, sources=pack([Lineage(12, encode([1]))]), chunks=1),
    ]
    catalog.enter(Item(record(1), None))
    assert catalog.lineage.doomed(heads) == {(child, 11)}
    for head in reversed(heads) if parent_first else heads:
        catalog.enter(Item(head, None))
    assert catalog.lineage.take_changes() == ({child}, {parent})
