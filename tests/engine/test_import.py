"""A step of an import enters the catalog as columns, and must leave what entering its records singly would."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.base.items import Item, RecordDetail, encode_detail
from efface.engine.catalog import Catalog
from efface.engine.confirming import confirm
from efface.engine.parsing import frames_of_drafts
from efface.engine.query import Query
from efface.engine.slice import steps
from tests.engine.rig import TENANT, Rig, artifact, record

RECORDS = [record(number, f"p{number % 70}", *["ada"] * (number % 9 == 0)) for number in range(1, 251)]
PUT = 1, 1


def with_head(item: Item, **fields) -> Item:
    return Item(replace(item.head, **fields), item.body)


def chunkless(item: Item) -> Item:
    return Item(replace(item.head, chunks=0), replace(item.body, chunks=[]))


LAST = RECORDS[-1]
ODD_ONES = {
    "none": LAST,
    "a repeated key": with_head(RECORDS[0], seqno=250),
    "a stored key": with_head(record(300, "cy"), seqno=301),
    "an erased person": record(250, "gone"),
    "a job": with_head(LAST, job="embed"),
    "a phrase": Item(LAST.head, replace(LAST.body, detail=encode_detail(RecordDetail(["p40"], ["hello"], b"{}")))),
}


async def outcome_of(parts: list[list[Item]], earlier: list[Item]) -> list[object]:
    rig, seen = Rig(), list[object]()
    rig.slice.admit([record(300, "cy"), *earlier])
    rig.erase("gone")

    def look() -> None:
        catalog, hits = rig.slice.catalog, rig.search(Query(text="word", k=300))
        keys, ids = sorted(catalog.heads), sorted(hit.get("record") or hit["artifact"] for hit in hits)
        work = len(catalog.waiting), rig.slice.phrases.total(), catalog.last_number, catalog.fingerprint()
        seen.append((ids, work, list(map(catalog.heads.get, keys)), list(map(rig.slice.stored, keys))))

    for part in parts:
        rig.slice.admit(part, {item.head.key: PUT for item in part})
    look()
    rig.erase("ada")
    await confirm(rig.slice, PUT)
    look()
    await rig.restart()
    look()
    rig.close()
    return seen


@pytest.mark.parametrize("earlier", [[], [artifact("early", 1, 2)]], ids=["plain", "with an artifact that waits"])
@pytest.mark.parametrize("odd_one", ODD_ONES)
@pytest.mark.parametrize("has_chunks", [True, False])
async def test_a_step_leaves_what_its_records_would_one_by_one(odd_one, earlier, has_chunks):
    items = [item if has_chunks else chunkless(item) for item in [*RECORDS[:-1], ODD_ONES[odd_one]]]
    with patch.object(Catalog, "enter_new_records", autospec=True, side_effect=Catalog.enter_new_records) as columns:
        together = await outcome_of([items], earlier)
    assert together == await outcome_of([[item] for item in items], earlier)
    assert columns.call_count == (odd_one == "none")


async def test_a_batch_of_small_records_that_are_parsed_already_is_one_step():
    frames = frames_of_drafts((rig := Rig()).slice.context.env.digests, TENANT, RECORDS, "")
    rig.close()
    assert [len(list(steps(RECORDS, given))) for given in ({each.key: each for each in frames}, {})] == [1, 4]
    assert len(list(steps(list(map(chunkless, RECORDS))))) == 2
