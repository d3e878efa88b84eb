"""The graph's verdicts, which it keeps up to date, against a walk of all that is stored. Items come in any order."""

import random

import pytest

from efface.base.items import ArtifactDetail, Body, Head, Item, Kind, encode_detail
from efface.engine.catalog import Catalog
from efface.engine.lineage import graph as graphs
from efface.engine.lineage.encoding import decode, encode
from efface.engine.lineage.sources import by_ref, key_of, lineage_of, pack, unpack

NUMBERS = range(1, 9)
KEYS = [bytes([0xA0 + n]) * 16 for n in range(5)]


def versions(rng):
    """Each cites current lineages of others, and retains some of its own earlier ones."""
    latest, made = {}, []
    for seqno in range(100, 125):
        key = rng.choice(KEYS)
        parents = [head for head in latest.values() if head.key != key and rng.random() < 0.4]
        read_at = {unpack(head.sources)[0].ref(head.key): head.seqno for head in parents}
        current = lineage_of(encode(rng.sample(NUMBERS, rng.randint(not parents, 2))), read_at)
        earlier = by_ref(key, latest[key].sources) if key in latest else {}
        retained = [its for ref, its in earlier.items() if ref != current.ref(key) and rng.random() < 0.8]
        latest[key] = Head(key, Kind.ARTIFACT, seqno, 1, sources=pack(current, retained))
        made.append(latest[key])
    return made


def walk(lineage, artifacts):
    """The records behind it, and for each cited lineage that is not there, whether it has been given up."""
    numbers, absent = set(decode(lineage.records).tolist()), set()
    for ref, read_at in zip(lineage.cited(), lineage.read_at, strict=True):
        holder = artifacts.get(key_of(ref))
        if holder and (parent := by_ref(holder.key, holder.sources).get(ref)):
            more = walk(parent, artifacts)
            numbers, absent = numbers | more[0], absent | more[1]
        else:
            absent.add(bool(holder and holder.seqno >= read_at))
    return numbers, absent


@pytest.mark.parametrize("seed", range(40))
def test_no_order_of_arrivals_replacements_and_revivals_leaves_a_wrong_verdict(seed):
    rng, catalog, artifacts, is_dead = random.Random(seed), Catalog(), {}, {}
    graph, made = catalog.lineage, versions(rng)
    for _ in range(200):
        if (draw := rng.random()) < 0.4:
            number = rng.choice(NUMBERS)
            is_dead[number] = rng.random() < 0.1
            catalog.enter(Item(Head(bytes([number]) * 16, Kind.RECORD, 1, 1, number, purged=is_dead[number]), None))
            graph.note_records([number])
            graph.kill([number] * is_dead[number])
        elif draw < 0.95 or not artifacts:
            head = rng.choice(made if draw < 0.6 else made[-8:])
            artifacts[head.key] = head
            catalog.enter(Item(head, None))
        else:
            catalog.remove(artifacts.pop(rng.choice(list(artifacts))).key)
        walked = {key: walk(unpack(head.sources)[0], artifacts) for key, head in artifacts.items()}
        for key, (numbers, absent) in walked.items():
            verdict = graph.judge(artifacts[key])
            assert any(verdict) == bool(absent or any(is_dead.get(number, True) for number in numbers)) or (
                verdict.is_dead and has_stale_death(graph, artifacts, is_dead)
            )
            if not absent:
                assert graph.is_incomplete(key) == (not numbers <= is_dead.keys())
        for number in NUMBERS:
            assert graph.reached([number]) == {key for key, (numbers, _) in walked.items() if number in numbers}
    for key in artifacts:
        catalog.remove(key)
    assert not any([graph._absent, graph._records, graph._dead.causes, graph._incomplete.causes, graph._released])
    assert not graph._citations.count and not graph._awaited.count


def has_stale_death(graph, artifacts, is_dead):
    """An artifact whose record has come back to life stays dead until it is entered again, as its primary sees to."""
    lists = (
        decode(unpack(head.sources)[0].records)
        for key, head in artifacts.items()
        if graph.current(key) in graph._dead.own
    )
    return any(not any(map(is_dead.get, numbers.tolist())) for numbers in lists)


def test_questions_about_each_link_of_a_chain_do_not_each_walk_the_rest_of_it(monkeypatch):
    catalog, keys, walked, generations = Catalog(), [n.to_bytes(16) for n in range(1, 101)], [], graphs.generations

    def enter(key, parent=None):
        sources = pack(lineage_of(encode([key[-1]]), {catalog.lineage.current(parent): 1} if parent else {}))
        body = Body("", "", [], encode_detail(ArtifactDetail("summary", None, [])))
        catalog.enter(Item(Head(key, Kind.ARTIFACT, 1, 1, sources=sources), body))

    for key, parent in zip(keys, [None, *keys], strict=False):
        enter(key, parent)
    monkeypatch.setattr(
        graphs, "generations", lambda *given: (walked.append(1) or each for each in generations(*given))
    )
    assert all(catalog.lineage.is_used(key[-1]) for key in keys)
    assert len(walked) <= 2 * len(keys)
