"""The door, the purge and verification follow an artifact's citations, in whatever order its ancestors come."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from efface.base.items import ArtifactDetail, Item, encode_detail
from efface.engine import catalog, door
from efface.engine.lineage.graph import LineageGraph
from efface.engine.purge import purge
from efface.engine.verify import find_leftovers, verify_from
from efface.snapshots.format.content import to_rebuild
from tests.engine import rig as rigs
from tests.engine.rig import Rig, artifact, child, record

PARENT = artifact("parent", 1)
CHILD = child("child", PARENT)
GRANDCHILD = child("grandchild", CHILD)


@pytest.fixture
async def rig():
    yield (made := Rig())
    made.close()


@pytest.mark.parametrize("order", list(permutations(range(4))))
async def test_a_descendant_is_shown_only_with_all_its_ancestors_and_dies_with_them(rig, order):
    items, names = [record(1, "ada"), PARENT, CHILD, GRANDCHILD], ["r1", "parent", "child", "grandchild"]
    for count, at in enumerate(order, 1):
        rig.slice.admit([items[at]])
        assert rig.found() == set(names[: min(order[count:], default=4)])
    rig.erase("ada")
    assert rig.found() == set()


async def test_the_door_lets_no_descendant_of_an_erased_record_reach_the_disk(rig):
    rig.slice.admit([record(1, "ada"), PARENT])
    rig.erase("ada")
    rig.slice.admit([CHILD, GRANDCHILD])
    assert not rig.disk.holds(b"text-of-child") and not rig.disk.holds(b"text-of-grandchild")


async def test_a_child_is_withheld_while_its_parent_has_gone_back_to_an_older_version(rig):
    rig.slice.admit([record(1, "ada"), record(2, "bob"), PARENT, CHILD])
    older = artifact("parent", 2)
    rig.slice.admit([Item(replace(older.head, seqno=50), older.body)])
    assert "child" not in rig.found()
    rig.slice.admit([PARENT])
    assert "child" in rig.found()


async def test_a_child_stays_and_verifies_though_a_damaged_snapshot_has_cost_its_parent_the_content(rig):
    parent = artifact("parent", 1, recipe="summary")
    rig.slice.admit([record(1, "ada"), to_rebuild(parent.head, parent.body), CHILD])
    assert rig.found() == {"r1", "child"}
    assert await find_leftovers(verify_from(rig.slice), b"") == {}


@pytest.mark.parametrize("has_notes", [False, True])
async def test_verification_finds_the_descendants_that_hiding_has_missed(rig, monkeypatch, has_notes):
    rig.slice.admit([record(1, "ada"), PARENT, CHILD, GRANDCHILD])
    if has_notes:
        assert await find_leftovers(verify_from(rig.slice), b"") == {}
    monkeypatch.setattr(LineageGraph, "kill", lambda *_: {PARENT.head.key})
    monkeypatch.setattr(LineageGraph, "take_changes", lambda _: ([], []))
    rig.erase("ada")
    before = verify_from(rig.slice)
    await purge(rig.slice)
    assert (await find_leftovers(before, b""))["row"] == 2


@pytest.mark.parametrize("has_notes", [False, True])
@pytest.mark.parametrize("field", ["meta", "id", "kind", "recipe"])
async def test_verification_finds_her_in_each_field_that_a_faulty_purge_keeps(rig, monkeypatch, field, has_notes):
    names = {"id": "a", "kind": "a", "recipe": "a"} | {field: "ada@example.com"}
    detail = ArtifactDetail(names["recipe"], None, [], meta=b'{"quote":"hers"}' if field == "meta" else b"")
    ada, hers = rig.slice.traces.contacts("ada@example.com")[0], record(1, "ada")
    made = artifact("a", 1, 2)
    body = replace(made.body, id=names["id"], label=names["kind"], detail=encode_detail(detail))
    rig.slice.admit([Item(replace(hers.head, subjects=ada), hers.body), record(2, "bob"), Item(made.head, body)])
    if has_notes:
        assert await find_leftovers(verify_from(rig.slice), b"") == {}
    monkeypatch.setattr(door.Door, "erased_people", lambda *_: set())
    monkeypatch.setattr(door, "outline_of", lambda body: replace(body, chunks=[]))
    monkeypatch.setattr(catalog, "artifact_detail", lambda _: replace(detail, meta=b""))
    monkeypatch.setattr(rigs, "digest", lambda _: ada)
    rig.erase("ada")
    before = verify_from(rig.slice)
    await purge(rig.slice)
    assert (await find_leftovers(before, ada))["row"] == 1


async def test_an_outline_that_names_an_erased_person_goes_even_if_its_lineage_is_whole(rig, monkeypatch):
    monkeypatch.setattr(rigs, "digest", lambda _: rig.slice.traces.contacts("ada@example.com")[0])
    rig.erase("ada")
    monkeypatch.undo()
    made = artifact("ada@example.com", 1, recipe="summary")
    rig.slice.admit([record(1, "bob"), to_rebuild(made.head, made.body)])
    before = verify_from(rig.slice)
    await purge(rig.slice)
    assert await find_leftovers(before, b"") == {} and not rig.disk.holds(b"ada@")


async def test_verification_finds_a_living_artifact_whose_namesake_is_erased(rig, monkeypatch):
    made, ada = artifact("a", 1), rigs.digest("ada")
    detail = encode_detail(ArtifactDetail("summary", None, [], namesakes=ada))
    rig.slice.admit([record(1, "bob"), Item(made.head, replace(made.body, detail=detail))])
    monkeypatch.setattr(rig.slice, "named_after", lambda _: [])
    rig.erase("ada")
    before = verify_from(rig.slice)
    await purge(rig.slice)
    assert (await find_leftovers(before, ada))["row"] == 1
