"""A rebuilt summary keeps its place in filters by the keys in `keep_meta`, whose values come from the parents left."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import limits
from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.shard.jobs import kept_meta
from tests.simulation.archive import words_in_snapshots
from tests.simulation.folders import remains_on_disks
from tests.simulation.lineage.test_artifact_meta import metas
from tests.simulation.plain import record, summary
from tests.simulation.redactions import open_shop, result_of
from tests.simulation.scripted import reach, simulated
from tests.simulation.words import make_word
from tests.simulation.writes.test_following import as_parent

CANARY, KEY = make_word("t", 1), make_word("t", 2)
TICKET = {"ticket": "T-1", "tags": ["vip", "billing"]}


def keeping(name, records, meta, *more, keys=None):
    return replace(summary(name, records, "kept", *more), meta=meta, keep_meta=list(keys or meta))


async def meta_of(shop, name):
    await shop.serve()
    return (await shop.ask("get_artifact", id=name)).meta


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("by", ["erasure", "redaction"])
@simulated(shards=2)
async def test_it_is_found_by_the_same_filter_afterwards_and_keeps_nothing_of_hers(shop, by, is_remote):
    his = await open_shop(shop, is_remote)
    await shop.store(record("hers", "secret", who="ada", meta=TICKET | {KEY: CANARY}, revision=1))
    await shop.store(record(his, "kept", meta=TICKET | {"day": 1}), record("third", "too", meta=TICKET | {"day": 2}))
    posted = TICKET | {KEY: CANARY, "day": 1, "headline": CANARY}
    await shop.store(keeping("day", ["hers", his, "third"], posted, keys=[*TICKET, KEY, "day"]))
    await shop.store(keeping("week", [], TICKET, await as_parent(shop, "day")))
    snapshot = await shop.snapshot()
    if by == "erasure":
        await shop.certificate(await shop.erase("ada"))
    else:
        redaction = record("hers", "clean", who="ada", meta=TICKET, revision=2, redact=True)
        await shop.certificate((await result_of(shop, redaction)).erasure)
    assert not remains_on_disks(shop, CANARY, KEY)
    assert (await words_in_snapshots(shop.world, unshown=True)).isdisjoint([CANARY, KEY])
    for _ in "now", "after a restore":
        await shop.serve()
        found = await metas(shop, ticket="T-1", tags="vip")
        assert (found["day"], found["week"]) == (TICKET, TICKET)
        await shop.restore(snapshot)
    await shop.certificate(await shop.erase("of third"))
    assert (await meta_of(shop, "day"))["ticket"] == "T-1"


@simulated(nodes=1)
async def test_a_value_that_came_back_goes_with_the_parent_that_gave_it(shop):
    await shop.store(record("hers", "secret"), record("his", "kept", meta={"topic": CANARY}), record("third", "too"))
    await shop.store(keeping("digest", ["hers", "his", "third"], {"topic": "posted"}))
    await shop.store(s.Record("third", patch=True, meta={"topic": CANARY}))
    await shop.certificate(await shop.erase("of hers"))
    assert await meta_of(shop, "digest") == {"topic": CANARY}
    await shop.store(s.Record("third", patch=True, meta={"topic": "other"}), s.Record("his", deleted=True))
    await shop.ask("condense")
    assert await meta_of(shop, "digest") == {"topic": CANARY}  # as after any deletion
    await shop.certificate(await shop.erase("of his"))
    assert not remains_on_disks(shop, CANARY)
    assert await meta_of(shop, "digest") == {"topic": "other"}


@pytest.mark.parametrize("value", ["ada@example.com", "for Ada <ADA@example.com>", "x" * limits.ARTIFACT_META_BYTES])
@simulated(nodes=1)
async def test_no_value_comes_back_that_names_her_or_is_too_large(shop, value):
    await shop.store(
        record("hers", "secret", who="ada@example.com"), record("his", "kept", meta=TICKET | {"to": value})
    )
    await shop.store(keeping("digest", ["hers", "his"], TICKET | {"to": "somebody"}))
    await shop.erase("ada@example.com")
    assert await meta_of(shop, "digest") == TICKET


@simulated(nodes=1)
async def test_posted_values_stand_until_an_erasure_and_a_repeat_changes_nothing(shop):
    await shop.store(record("his", "kept", meta={"ticket": "T-2"}))
    post = keeping("digest", ["his"], {"ticket": "T-1"})
    assert (await result_of(shop, post)).version == (await result_of(shop, post)).version
    await shop.store(record("his", "edited", meta={"ticket": "T-2"}))
    await shop.ask("condense")
    assert await meta_of(shop, "digest") == {"ticket": "T-1"}


@simulated(shards=2)
async def test_a_result_is_refused_if_the_parent_with_the_value_was_erased_meanwhile(shop):
    his = await open_shop(shop, is_remote=True)
    await shop.store(record("hers", "secret"), record(his, "kept", who="ben", meta={"topic": CANARY}))
    await shop.store(keeping("digest", ["hers", his], {"topic": "posted"}))
    await shop.erase("of hers")
    [job] = await reach("a build", shop.lease)
    await shop.certificate(await shop.erase("ben"))
    assert await shop.complete(job) == ["erased"]
    assert not remains_on_disks(shop, CANARY)


@simulated(shards=2)
async def test_a_result_waits_while_a_parents_shard_cannot_say_and_loses_no_key(shop):
    his = await open_shop(shop, is_remote=True)
    await shop.store(record("hers", "secret", meta=TICKET), record(his, "kept", meta=TICKET))
    await shop.store(keeping("digest", ["hers", his], TICKET))
    await shop.certificate(await shop.erase("of hers"))
    [job] = await reach("a build", shop.lease)
    with patch.object(kept_meta, "ask_primary", side_effect=Unavailable("away")):
        assert await shop.complete(job) == ["unavailable"]
        assert await shop.text("digest") is None
    await shop.fail_over(shop.world.etcd.state.shards.index(shop.shards[1]))
    await shop.complete(job)
    assert await meta_of(shop, "digest") == TICKET


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("is_leased", [False, True])
@pytest.mark.parametrize("change", ["redacted", "deleted", "merged"])
@simulated(shards=2)
async def test_no_value_outlasts_the_only_parent_that_gave_it(shop, change, is_leased, is_remote):
    his = await open_shop(shop, is_remote)
    await shop.store(record("hers", "secret"), record(his, "kept", who="ben", meta={"topic": CANARY}, revision=1))
    await shop.store(record("third", "too", meta={"topic": CANARY}))
    await shop.store(keeping("digest", ["hers", his, "third"], {"topic": "posted"}))
    await shop.store(keeping("week", [], {"topic": "posted"}, await as_parent(shop, "digest")))
    await shop.certificate(await shop.erase("of hers"))
    jobs = await reach("a build", shop.lease) if is_leased else await shop.serve() and []
    await shop.store(record("third", "too", meta={"topic": "other"}))
    if change == "redacted":
        erasure = (await result_of(shop, record(his, "kept", who="ben", revision=2, redact=True))).erasure
    else:
        await shop.store(s.Record(his, deleted=True) if change == "deleted" else record(his, "kept", who="cy"))
    if jobs:
        await shop.complete(*jobs)
    await shop.ask("condense")
    await shop.serve()
    await shop.certificate(erasure if change == "redacted" else await shop.erase("cy" if change == "merged" else "ben"))
    assert [(await meta_of(shop, name) or {}).get("topic") for name in ("digest", "week")].count(CANARY) == 0
