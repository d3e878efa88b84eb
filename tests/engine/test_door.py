"""What the door makes of each kind of item, and what a slice shows of a batch."""

from itertools import permutations

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from efface.base.errors import Internal, Unavailable
from efface.base.items import Item, Kind
from efface.cluster.control.links import Links
from efface.engine.catalog import Catalog
from efface.engine.confirming import confirm
from efface.engine.coverage import covers
from efface.engine.renewing import change_model, renew_some
from efface.engine.verify import find_leftovers, verify_from
from efface.engine.view import View
from tests.engine.rig import TENANT, Rig, artifact, record
from tests.storage.samples import digest


@pytest.fixture
async def rig():
    made = Rig()
    yield made
    made.close()


def remote(item: Item) -> Item:
    return Item(replace(item.head, kind=Kind.REMOTE_RECORD, chunks=0), replace(item.body, chunks=[], detail=b""))


# What is erased, the item, and the subjects that its stub names (None: it is let in as it is).
RECORDS = {
    "nothing is erased": ([], record(1, "ada"), None),
    "somebody else": (["bob"], record(1, "ada"), None),
    "no subjects": (["ada"], record(1), None),
    "its only subject": (["ada"], record(1, "ada"), ["ada"]),
    "its last subject": (["ada"], record(1, "bob", "cy", "ada"), ["ada"]),
    "two of its subjects": (["ada", "cy"], record(1, "cy", "bob", "ada"), ["cy", "ada"]),
    "its id": (["r1"], record(1, "ada"), []),
    "a remote record's subject": (["ada"], remote(record(1, "ada", "bob")), ["ada"]),
}


@pytest.mark.parametrize(("erased", "item", "named"), RECORDS.values(), ids=RECORDS)
async def test_records(rig, erased, item, named):
    if erased:
        rig.erase(*erased)
    [kept] = rig.door.screen(rig.slice, [item])
    stub = Item(replace(item.head, subjects=b"".join(map(digest, named or ())), purged=True), None)
    assert kept is item if named is None else kept == stub


async def test_a_struck_record_and_all_of_an_erased_tenant_become_stubs(rig):
    rig.erase("ada")
    rig.state.links[TENANT] = Links(struck={digest("r1"): None})
    assert [item.head.purged for item in rig.door.screen(rig.slice, [record(1, "bob"), record(2, "bob")])] == [
        True,
        False,
    ]
    rig.erase("all", kind="everything")
    assert rig.door.screen(rig.slice, [record(2, "bob")])[0].body is None


async def test_a_tombstone_counts_from_when_this_process_applies_it(rig):
    """Else the item would die with no count, and ahead of its own peers."""
    rig.erase("somebody")
    rig.erase("ada", applied=False)
    assert rig.door.screen(rig.slice, [item := record(1, "ada")])[0] is item


# With record 1 dead and record 2 alive: whether it keeps its text, and the job that it waits for.
ARTIFACTS = {
    "living sources": (artifact("a", 2), True, ""),
    "no sources": (artifact("a"), True, ""),
    "a dead source, and no recipe": (artifact("a", 1, 2), False, ""),
    "a dead source, and another to rebuild from": (artifact("a", 1, 2, recipe="summary"), False, "summary"),
    "only dead sources": (artifact("a", 1, recipe="summary"), False, ""),
}


@pytest.mark.parametrize(("item", "has_text", "job"), ARTIFACTS.values(), ids=ARTIFACTS)
async def test_artifacts(rig, item, has_text, job):
    rig.slice.admit([record(1, "ada"), record(2, "bob")])
    rig.erase("ada")
    [kept] = rig.slice.admit([item])
    assert (rig.disk.holds(b"text-of-a"), "a" in rig.found(), not kept.head.purged) == (has_text,) * 3
    assert (kept.head.job, kept.head.seqno) == (job, item.head.seqno)


@pytest.mark.parametrize("batch", list(permutations([record(1, "ada"), artifact("a", 1), record(2, "bob")])))
async def test_an_artifact_in_one_batch_with_its_erased_source_is_never_stored(rig, batch):
    rig.erase("ada")
    kept = rig.slice.admit(batch)
    assert [item.head.key for item in kept] == [item.head.key for item in batch]
    assert not rig.disk.holds(b"text-of-a") and rig.found() == {"r2"}


@pytest.mark.parametrize("order", list(permutations([1, 2, 3])))
@pytest.mark.parametrize("erased", [False, True])
async def test_an_artifact_is_withheld_until_all_its_sources_have_come(rig, order, erased):
    rig.erase("ada" if erased else "somebody")
    view, item = View(rig.slice), artifact("a", 1, 2, 3)
    rig.slice.admit([item])
    assert view.export([item.head.key])[0] == [item]  # it may be the last copy
    for number in order:
        assert "a" not in rig.found() and view.get(item.head.key) is None
        rig.slice.admit([record(number, "ada" if number == 2 else "bob")])
    assert ("a" in rig.found(), view.get(item.head.key)) == ((False, None) if erased else (True, item))


async def test_an_artifact_that_is_withheld_through_a_change_of_model_gets_its_job(rig):
    rig.slice.admit([item := artifact("a", 1, recipe="summary")])
    tenant = rig.state.tenants[TENANT]
    tenant.model_at = tenant.rebuilt_at = 1
    change_model(rig.slice)
    while rig.slice.is_renewing:
        await renew_some(rig.slice)
    assert "a" not in rig.found()
    rig.slice.admit([record(1, "bob")])
    assert "a" in rig.found() and rig.slice.catalog.waiting.get(item.head.key) == "summary"


async def test_an_artifact_is_taken_for_an_orphan_only_if_its_source_is_still_missing(rig):
    rig.slice.admit([artifact("a", 1)])
    before = verify_from(rig.slice)
    assert await find_leftovers(before, b"") == {"row": 1}
    rig.slice.admit([record(1, "bob")])
    with pytest.raises(Unavailable, match="arrived"):
        await find_leftovers(before, b"")
    assert await find_leftovers(verify_from(rig.slice), b"") == {}


async def test_what_a_batch_kills_is_hidden_before_any_of_it_is_shown(rig, monkeypatch):
    rig.slice.admit([record(1, "bob"), artifact("a", 1)])
    rig.erase("ada")
    seen, add = [], rig.slice.index.add
    monkeypatch.setattr(rig.slice.index, "add", lambda *entries: (add(*entries), seen.append(rig.found())))
    rig.slice.admit([record(2, "bob"), record(1, "bob", "ada")])
    assert seen == [{"r2"}]


@pytest.mark.parametrize("change", ["admit", "erase", "drop"])
async def test_a_change_that_fails_closes_the_slice_to_writers_and_readers(rig, monkeypatch, change):
    rig.slice.admit([item := record(1, "ada")])
    with monkeypatch.context() as patch, pytest.raises(Internal):
        patch.setattr(rig.slice.index, "hide", lambda _: 1 / 0)
        getattr(rig.slice, change)([record(2, "bob") if change == "admit" else item.head.key])
    assert rig.failures == [(rig.slice, False)]
    for use in lambda: rig.slice.admit([record(3)]), lambda: rig.slice.stored(item.head.key):
        with pytest.raises(Unavailable):
            use()


NAMES = st.sampled_from(["ada", "bob", "cy", "r1", "r2", "r3"])


@given(st.lists(st.lists(st.sampled_from(["ada", "bob", "cy"]), unique=True), max_size=4), st.sets(NAMES))
def test_the_catalog_finds_by_tombstone_just_what_the_definition_covers(subjects, erased):
    catalog, items = Catalog(), [record(number, *some) for number, some in enumerate(subjects, 1)]
    for item in items:
        catalog.enter(item)
    tombstones = set(map(digest, erased))
    covered = {item.head.key for item in items if covers(tombstones, item.head)}
    assert set(catalog.heads.covered(b"".join(tombstones), False)) == covered


async def test_a_new_record_waits_for_its_own_commit_where_a_lost_write_had_its_id(rig):
    lost, key = record(1, "ada"), digest("r1")
    rig.slice.admit([lost], {key: (1, 1)})
    rig.slice.admit([record(2, "ada")], {digest("r2"): (2, 1)})
    rig.slice.admit([Item(replace(lost.head, seqno=3, number=3), lost.body)], {key: (2, 2)})
    await confirm(rig.slice, (2, 1))
    assert rig.found() == {"r2"}
    await confirm(rig.slice, (2, 2))
    assert rig.found() == {"r1", "r2"}


@pytest.mark.parametrize("as_kind", [lambda item: item, remote], ids=["record", "remote record"])
async def test_an_artifact_of_a_lost_write_is_not_shown_once_that_record_has_another_number(rig, as_kind):
    lost, kept = as_kind(record(1, "ada")), as_kind(record(2, "bob"))
    rig.slice.admit([lost, kept, artifact("a", 1, 2), artifact("b", 2)])
    rig.slice.admit([Item(replace(lost.head, seqno=101, number=3), lost.body), kept])
    rig.erase("ada")
    assert rig.found() & {"a", "b"} == {"b"} and View(rig.slice).get(digest("a")) is None
