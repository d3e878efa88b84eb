"""Artifacts that name their subjects, and the hidden records behind them."""

import asyncio
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from efface.api import limits
from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.hidden_records import hidden_key
from efface.shard.recovery import upkeep
from efface.shard.recovery.items import replacement_by
from efface.shard.writes import artifact_subjects
from tests.simulation import inspection
from tests.simulation.archive import words_in_snapshots
from tests.simulation.bundling import Backup
from tests.simulation.folders import remains_on_disks, restore_folders
from tests.simulation.outside_stores.test_outside_stores import adopted, confirm, is_held, listed, source, tasks_of
from tests.simulation.plain import record, summary
from tests.simulation.redactions import result_of
from tests.simulation.scripted import losing_writes, reach, simulated, within
from tests.simulation.words import make_word
from tests.simulation.writes.test_following import as_parent, note, told

CARD = make_word("t", 1)
KEEP_S = 4.0
anywhere = pytest.mark.parametrize("is_remote", [False, True])


def answer(name, text, *people, parents=()):
    return s.Artifact(name, "answer", list(map(s.Parent, parents)), None, text, subjects=list(people))


def deletion(name):
    return s.Artifact(name, deleted=True)


def key_of(shop, person):
    digests = shop.world.digests
    return hidden_key(digests.of(digests.tenant(shop.name), "subject", person))


async def asker(shop, is_remote):
    """Puts the tenant on two shards. Returns somebody whose hidden record belongs to the first, or to the other."""
    await shop.ask("put_tenant", s.TenantSettings(2))
    known = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)]
    people = (make_word("u", number) for number in range(99))
    return next(who for who in people if known.shard_of(key_of(shop, who)) == known.shards[is_remote])


def copies_of_hidden(shop, person):
    tenant, state = shop.world.digests.tenant(shop.name), shop.world.etcd.state
    slices = [(shop.world.machines[name], n) for n in state.tenants[tenant].shards for name in state.shards[n].holders]
    return sum(key_of(shop, person) in inspection.items_on(machine, n, tenant) for machine, n in slices)


async def subjects_of(shop, name):
    return found.subjects if (found := await shop.ask("get_artifact", id=name)) else None


async def is_traceless(shop, *words):
    return not remains_on_disks(shop, *words) and (await words_in_snapshots(shop.world, unshown=True)).isdisjoint(words)


@anywhere
@simulated(shards=2)
async def test_it_goes_at_once_with_its_subject_and_for_good_and_descendants_fare_as_usual(shop, is_remote):
    ada = await asker(shop, is_remote)
    await shop.store(record("his", "kept"))
    await shop.store(answer("alone", CARD, ada), answer("of ben", "stays", "ben", parents=["his"]))
    await shop.store(replace(summary("built", ["his"], CARD), subjects=[ada, "ben"]))
    parent = await as_parent(shop, "alone")
    await shop.store(note("copy", CARD, parent), summary("digest", ["his"], CARD, parent))
    await shop.snapshot()
    [reach_] = (await shop.ask("preview", s.Preview([s.Target(subject=ada)]))).results
    assert (reach_.records, reach_.deleted_records, reach_.artifacts) == (0, 0, 4)
    assert sorted((await shop.ask("lineage", s.LineageQuery(subject=ada))).lost_artifacts) == ["alone", "built", "copy"]
    erasure = await shop.erase(ada)
    assert await shop.found(CARD) == []
    removed = (await shop.certificate(erasure))["removed"]
    status = await shop.ask("get_erasure", id=erasure)
    assert (status.found, status.records, removed["records"]) == (True, 0, 0)
    assert (removed["summaries_removed"], removed["summaries_rebuilt"]) == (3 * 4, 3 * 1)  # over all replicas
    assert await is_traceless(shop, CARD, ada)
    await shop.serve()
    texts = [await shop.text(name) for name in ("alone", "built", "copy", "digest", "of ben")]
    assert texts == [None, None, None, "kept", "stays"]


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2, builtin_workers=True)
async def test_no_read_job_or_count_shows_a_hidden_record(shop, shards):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    people = [f"u{number}" for number in range(8)]
    await shop.store(answer("a", "text", *people))
    assert (await shop.ask("get_artifact", id="a")).parents == []
    assert (await shop.ask("scan", s.Scan())).records == []
    assert [each.records for each in (await shop.ask("list_tenants", s.Page())).tenants] == [0]
    assert (await shop.ask("condense")).queued == 0
    assert (await shop.ask("lineage", s.LineageQuery(subject="u1"))).records == []
    [whole] = (await shop.ask("preview", s.Preview([s.Target(everything=True)]))).results
    assert (whole.records, whole.deleted_records, whole.artifacts) == (0, 0, 1)
    await shop.store(record("hers", "text", who="u1"))
    for target in {"subject": "u1"}, {"everything": True}:
        certificate = await shop.certificate(erasure := await shop.erase(**target))
        counts = (await shop.ask("get_erasure", id=erasure)).records, certificate["removed"]["records"]
        assert counts == ((1, 3) if "subject" in target else (0, 0))


@pytest.mark.parametrize(("match", "shown"), [("email", ["ada@x.org"]), ("exact", ["Ada@X.org", "ada@x.org"])])
@simulated(nodes=1)
async def test_subjects_follow_the_tenants_match(shop, match, shown):
    await shop.ask("put_tenant", s.TenantSettings(subject_match=match))
    await shop.store(answer("a", "text", "Ada@X.org", "ada@x.org"), answer("b", "text", "ADA@x.org"))
    assert await subjects_of(shop, "a") == shown
    assert "ada@x.org" in (await shop.ask("near", s.Preview([s.Target(subject="ada+1@x.org")]))).near[0]
    await shop.erase("ada@x.org")
    assert [await shop.text("a"), await shop.text("b")] == [None, None if match == "email" else "text"]
    with pytest.raises(Refused, match=r"a subject of `artifacts\[0\]`"):
        await shop.put(answer("c", "text", "ben@x.org, cy@x.org"))


@anywhere
@simulated(shards=2)
async def test_subjects_are_added_and_never_dropped_until_it_is_deleted(shop, is_remote):
    ada = await asker(shop, is_remote)
    await shop.store(record("his", "kept"))
    for name in "kept", "deleted":
        first = await result_of(shop, answer(name, "one", ada))
        assert (await result_of(shop, answer(name, "one", ada))).version == first.version
        await shop.store(answer(name, "two", "ben"))
        await shop.store(note(name, "three", "his"))
        assert await subjects_of(shop, name) == [ada, "ben"]
    await shop.store(deletion("deleted"))
    await shop.store(note("deleted", "anew", "his"))
    assert await subjects_of(shop, "deleted") == []
    await shop.certificate(await shop.erase(ada))
    assert [await shop.text("kept"), await shop.text("deleted")] == [None, "anew"]


@simulated(nodes=1)
async def test_a_post_with_no_token_may_add_subjects_up_to_the_limit(shop):
    people = [f"u{number}" for number in range(limits.ARTIFACT_SUBJECTS)]
    await shop.store(answer("a", "text", people[0]))
    blind = {"artifacts": [msgspec.to_builtins(answer("a", "text", *people[1:]))]}
    assert (await shop.ask("write_artifacts", blind)).results[0].status == "stored"
    assert await told(shop, answer("a", "text", "one more")) == ["too_many_subjects"]
    assert await subjects_of(shop, "a") == people


@anywhere
@simulated(shards=2)
async def test_a_post_for_somebody_who_was_erased_first_changes_nothing(shop, is_remote):
    ben = await asker(shop, is_remote)
    await shop.store(answer("old", "text", "cy"))
    await shop.erase("ada")
    assert await told(shop, answer("new", CARD, ben, "ada"), answer("old", CARD, "ada")) == ["erased", "erased"]
    assert [await shop.text("new"), await shop.text("old"), await subjects_of(shop, "old")] == [None, "text", ["cy"]]
    assert not copies_of_hidden(shop, ben)


@anywhere
@simulated(shards=2)
async def test_a_rebuild_reads_no_hidden_record_and_keeps_the_subject(shop, is_remote):
    ada = await asker(shop, is_remote)
    await shop.store(record("his", "kept"), record("third", "other"))
    await shop.store(replace(summary("digest", ["his", "third"]), subjects=[ada]))
    await shop.serve()
    await shop.certificate(await shop.erase("of third"))
    await shop.fail_over(shop.world.etcd.state.shards.index(shop.shards[0]))
    await shop.serve()
    assert (await shop.text("digest"), await subjects_of(shop, "digest")) == ("kept", [ada])
    await shop.store(note("copy", CARD, await as_parent(shop, "digest")))
    await shop.certificate(await shop.erase(ada))
    await shop.serve()
    assert [await shop.text("digest"), await shop.text("copy")] == [None, None]
    assert await is_traceless(shop, CARD, ada)


@simulated()
async def test_one_that_waits_for_its_rebuild_goes_with_her_name(shop):
    await shop.store(record("his", "kept"), record("third", "other"))
    await shop.store(replace(summary("digest", ["his", "third"], "text"), subjects=[ada := make_word("u", 1)]))
    await shop.certificate(await shop.erase("of third"))
    await shop.snapshot()
    [job] = await reach("a build", shop.lease)
    await shop.certificate(await shop.erase(ada))
    assert await shop.complete(job) != ["stored"]
    assert await is_traceless(shop, ada) and await shop.text("digest") is None


@anywhere
@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_a_hidden_record_stays_while_anything_descends_from_it_and_then_goes_as_a_marker_does(shop, is_remote):
    ada = await asker(shop, is_remote)
    await shop.store(answer("a", "text", ada))
    await shop.store(note("copy", "text", await as_parent(shop, "a")))
    await shop.store(deletion("a"))
    copies = copies_of_hidden(shop, ada)
    await asyncio.sleep(5 * KEEP_S)
    assert copies_of_hidden(shop, ada) == copies == 3 * (1 + is_remote)
    await shop.store(deletion("copy"))
    assert await within(200, lambda: not copies_of_hidden(shop, ada), 2)
    await shop.store(answer("a", CARD, ada))
    await shop.certificate(await shop.erase(ada))
    assert await is_traceless(shop, CARD, ada)


@anywhere
@pytest.mark.parametrize("after_s", [4.5, 6, 9])
@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_one_that_is_on_its_way_out_can_be_used_again(shop, is_remote, after_s):
    ada = await asker(shop, is_remote)
    await shop.store(answer("first", "text", ada))
    await shop.snapshot()  # which keeps it stamped
    await shop.store(deletion("first"))
    await asyncio.sleep(after_s)
    await shop.store(answer("a", CARD, ada))
    await shop.store(note("copy", CARD, await as_parent(shop, "a")))
    await asyncio.sleep(3 * KEEP_S)
    await shop.restore(await shop.snapshot())
    await shop.settle()
    assert await shop.found(CARD) == ["a", "copy"]
    await shop.certificate(await shop.erase(ada))
    assert await is_traceless(shop, CARD, ada)


@simulated(shards=3)
async def test_a_spread_moves_hidden_records_and_posts_go_on_meanwhile(shop):
    people = [make_word("u", number) for number in range(24)]
    await shop.store(*(answer(f"before {who}", CARD, who) for who in people[:12]))
    spreading = shop.world.spawn(shop.spread(3))
    for who in people[6:]:
        await shop.store(answer(f"during {who}", CARD, who))
    await spreading
    assert len(await shop.found(CARD)) == 30
    for who in people:
        erasure = await shop.erase(who)
        assert not any(name.endswith(who) for name in await shop.found(CARD))
    await shop.certificate(erasure)
    assert await is_traceless(shop, CARD, *people)


@simulated(shards=2, nodes=1)
async def test_a_call_with_many_people_goes_in_parts(shop):
    await shop.ask("put_tenant", s.TenantSettings(2))
    await shop.store(*(answer(f"a{n}", "text", *(f"u{n}-{k}" for k in range(250))) for n in range(10)))
    await shop.erase("u9-249")
    assert len(await shop.found("text")) == 9


async def gain_after_a_copy(shop, is_remote, take_copy):
    ada = await asker(shop, is_remote)
    await shop.store(record("his", "kept"))
    await shop.store(note("plain", CARD, "his"), summary("built", ["his"], CARD), note("anew", "first", "his"))
    copy = await take_copy()
    await shop.store(answer("plain", CARD, ada, parents=["his"]), answer("anew", "second", ada))
    await shop.store(replace(summary("built", ["his"], CARD), subjects=[ada]))
    await shop.store(deletion("anew"))
    await shop.store(note("anew", "third", "his"))
    return ada, copy


async def check_older_versions_are_hers(shop, ada, is_erased):
    await shop.settle()
    if not is_erased:
        assert await shop.found(CARD) == ["built", "plain"]
        await shop.store(note("copy", CARD, await as_parent(shop, "plain")), note("anew", "third", "his"))
        await shop.certificate(await shop.erase(ada))
        assert await shop.text("anew") == "third"
    await shop.serve()
    assert [await shop.text(name) for name in ("plain", "built", "copy", "his")] == [None, None, None, "kept"]


@anywhere
@pytest.mark.parametrize("is_erased", [False, True])
@simulated(shards=2)
async def test_her_erasure_takes_the_older_version_that_a_restore_brings_back(shop, is_remote, is_erased):
    ada, snapshot = await gain_after_a_copy(shop, is_remote, shop.snapshot)
    if is_erased:
        await shop.erase(ada)
    await shop.restore(snapshot)
    await check_older_versions_are_hers(shop, ada, is_erased)
    await shop.certificate(await shop.erase(ada))
    assert CARD not in await words_in_snapshots(shop.world, unshown=True)


@anywhere
@pytest.mark.parametrize("is_erased", [False, True])
@simulated(shards=2)
async def test_and_the_one_that_old_folders_bring_back(shop, is_remote, is_erased):
    async def back_up():
        return Backup(shop.world)

    ada, backup = await gain_after_a_copy(shop, is_remote, back_up)
    if is_erased:
        await shop.certificate(await shop.erase(ada))
    await restore_folders(shop, backup)
    await check_older_versions_are_hers(shop, ada, is_erased)


@anywhere
@losing_writes()
@simulated(shards=2, nodes=7, evict_after_s=5.0)
async def test_and_the_one_that_a_give_up_brings_back(shop, is_remote):
    ada, _ = await gain_after_a_copy(shop, is_remote, shop.snapshot)
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()
    await reach("the shard to be back", lambda: shop.once("get_artifact", id="plain"))
    await check_older_versions_are_hers(shop, ada, is_erased=False)


@simulated()
async def test_a_later_post_without_her_does_not_bring_the_older_version_back(shop):
    await shop.store(record("his", "kept"))
    await shop.store(summary("a", ["his"], CARD))
    snapshot = await shop.snapshot()
    await shop.store(replace(summary("a", ["his"], CARD), subjects=["ada"]))
    await shop.erase("ada")
    await shop.store(replace(summary("a", ["his"], "clean"), subjects=["ben"]))
    assert await subjects_of(shop, "a") == ["ben"]
    await shop.restore(snapshot)
    await shop.settle()
    assert await shop.found(CARD) == []


@anywhere
@pytest.mark.parametrize("text", [None, "until an erasure"])
@simulated(shards=2)
async def test_she_is_found_by_one_that_awaits_its_build(shop, is_remote, text):
    ada = await asker(shop, is_remote)
    await shop.store(record("his", "kept"), record("third", "too"))
    await shop.store(replace(summary("digest", ["his", "third"], text), subjects=[ada]))
    if text:
        await shop.certificate(await shop.erase("of third"))
    assert (await shop.certificate(erasure := await shop.erase(ada)))["removed"]["jobs"] == 3
    assert (await shop.ask("get_erasure", id=erasure)).found is True


@pytest.mark.parametrize(("first", "found"), [("ben", None), ("of his", None), ("cy", False)])
@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_found_is_not_false_once_another_erasure_may_have_taken_her_answer(shop, shards, first, found):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    await shop.store(record("his", "kept"))
    await shop.store(answer("a", "text", "ada", "ben", parents=["his"]), answer("b", "text", "cy"))
    await shop.certificate(await shop.erase(first))
    await shop.certificate(erasure := await shop.erase("nobody" if found is False else "ada"))
    assert (await shop.ask("get_erasure", id=erasure)).found is found


@pytest.mark.parametrize("is_reloaded", [False, True])
@simulated()
async def test_a_gap_in_the_bundle_is_filled_with_the_subjects_of_artifacts(shop, is_reloaded):
    await shop.store(record("his", "kept"))
    await shop.store(note("a", CARD, "his"))
    backup, save_again = Backup(shop.world), upkeep._save_again
    with patch.object(artifact_subjects, "naming_by", lambda post, *_: replacement_by(post)):
        await shop.store(answer("a", CARD, "ada", parents=["his"]))
    if is_reloaded:
        with patch.object(upkeep, "_save_again", lambda primary, tenant, **_: save_again(primary, tenant)):
            await shop.fail_over(0)
            await asyncio.sleep(10)
    await restore_folders(shop, backup)
    await shop.erase("ada")
    assert await shop.found(CARD) == ([] if is_reloaded else ["a"])


@anywhere
@simulated(shards=2)
async def test_beside_an_outside_store(shop, is_remote):
    ada, app = await asker(shop, is_remote), await adopted(shop)
    await shop.store(source("row", "ben"), s.Record("article", impersonal=True))
    await shop.store(answer("hers", CARD, ada, parents=["article"]), answer("of his row", CARD, "cy", parents=["row"]))
    for who, left in (ada, ["of his row"]), ("ben", []):
        erasure = await shop.erase(who)
        assert await shop.found(CARD) == left and await is_held(shop, erasure)
        await confirm(app, *(task.token for task in await tasks_of(app)))
        assert [name for name, *_ in await listed(shop, erasure)] == ["store"]
        assert (await shop.ask("get_erasure", id=erasure)).found
    assert await is_traceless(shop, CARD, ada)
