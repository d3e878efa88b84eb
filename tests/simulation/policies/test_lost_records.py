"""Holds, deferrals, requests and previews know a record that a restore has lost, whatever its history."""

from contextlib import nullcontext
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.items import Head, Item, Kind
from efface.shard.recovery import replay
from efface.shard.replication.late_merge import sparing_held
from efface.shard.writes import records
from tests.simulation.policies.test_holds import erase, hold, of, release, statuses, targets
from tests.simulation.policies.test_requests import erasure
from tests.simulation.scripted import simulated

HISTORIES = "first", "revival", "redacting deletion", "redaction", "impersonal", "impersonal, restored by 0.4.0"


def without_impersonal_markers(items=replay._items):
    def marked(*arguments):
        return [each for each in items(*arguments) if each.head.subjects or not each.head.is_lost]

    return patch.object(replay, "_items", marked)


async def lose(shop, history, *who):
    """Returns the write that brings the record `r` back."""
    await shop.ask("put_tenant", s.TenantSettings(2))
    await shop.store(of("shared", "ann", "di"))
    if history in ("revival", "redaction", "redacting deletion"):
        await shop.store(of("r", *who, revision=1))
    if history == "revival":
        await shop.store(s.Record("r", deleted=True, revision=2))
    snapshot = await shop.snapshot()
    if history == "redacting deletion":
        await shop.store(s.Record("r", deleted=True, revision=2, redact=True))
    if history.startswith("impersonal"):
        await shop.store(of("r", revision=1, impersonal=True))
    await shop.store(lost := of("r", *who, revision=3, redact=history == "redaction"))
    with without_impersonal_markers() if "0.4.0" in history else nullcontext():
        await shop.restore(snapshot)
    assert await shop.text("r") is None
    return lost


@pytest.mark.parametrize("target", [s.Target("cy"), s.Target(record="r")], ids=lambda each: each.kind)
@pytest.mark.parametrize("history", HISTORIES)
@simulated(shards=2)
async def test_a_hold_matches_and_keeps_it(shop, history, target):
    lost = await lose(shop, history, "cy", "bob")
    await shop.erase("gone")
    assert (await hold(shop, target)).unmatched == []
    destroying = s.Record("r", deleted=True, revision=9), of("r", "cy", revision=9, redact=True)
    assert await statuses(shop, *destroying, of("r", "gone", merge=True, revision=9)) == ["held"] * 3
    assert await erase(shop, "bob", "cy", s.Target(record="r")) == [["LIT-1"]] * 3
    assert (await statuses(shop, lost), await shop.text("r")) == (["stored"], "text")
    await release(shop)
    assert await shop.text("r") is None


@simulated(shards=2)
async def test_a_hold_keeps_one_that_never_had_a_subject(shop):
    await shop.store(of("any", "di"))
    snapshot = await shop.snapshot()
    await shop.store(lost := of("r", revision=1, impersonal=True))
    await shop.restore(snapshot)
    assert (await hold(shop, s.Target(record="r"))).unmatched == []
    assert await statuses(shop, s.Record("r", deleted=True, revision=2), lost) == ["held", "stored"]


@pytest.mark.parametrize("history", HISTORIES)
@simulated(shards=2)
async def test_a_deferral_bars_it_if_no_hold_keeps_it(shop, history):
    lost = await lose(shop, history, "di")
    await hold(shop)
    assert (await erase(shop, "di"), await statuses(shop, lost)) == ([["LIT-1"]], ["erased"])


@pytest.mark.parametrize("history", HISTORIES)
@simulated(shards=2)
async def test_a_preview_counts_it_and_a_request_matches_it(shop, history):
    lost = await lose(shop, history, "cy")
    assert (await shop.ask("preview", s.Preview(targets(["cy"])))).results[0].deleted_records == 1
    assert (await shop.ask("create_request", replace(erasure(), subjects=["cy"], tenants=[shop.name]))).tenants == 1
    assert await statuses(shop, lost) == ["erased"]


@pytest.mark.parametrize("history", HISTORIES)
@simulated(shards=2)
async def test_a_late_merge_brings_no_deletion_of_it(shop, history):
    await lose(shop, history, "cy")
    await hold(shop, "cy")
    with patch.object(records._Write, "_put", autospec=True, side_effect=records._Write._put) as put:
        await statuses(shop, s.Record("r", deleted=True, revision=9))
    plan = put.call_args.args[1]
    deletion = Item(Head(plan.keys[0], Kind.RECORD, version=9, deleted=True), None)
    assert sparing_held(plan.slice, [deletion]) == []
