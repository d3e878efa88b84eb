"""A roll-up's parents were replaced, and a loss has taken the posts but not the deletions that went with them."""

from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.engine.purge import purge
from efface.shard.recovery import replay
from efface.snapshots.erase.purge import _Search
from tests.set_up import need
from tests.simulation.archive import words_in_snapshots
from tests.simulation.bundle.test_recovery_records import restored
from tests.simulation.bundling import Backup
from tests.simulation.folders import but, remains_on_disks, restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.restores.test_folder_forks import lose
from tests.simulation.scripted import simulated
from tests.simulation.words import make_word
from tests.simulation.writes.test_following import deletion, note

REFRESH_S = 4
DAYS = {"monday": "a", "tuesday": "b"}
DELETED = pytest.mark.parametrize("deleted", ["the parents", "their former records"])


def posted(name: str, parent: str, text: str, has_recipe: bool = True) -> s.Artifact:
    return summary(name, [parent], text) if has_recipe else note(name, text, parent)


async def over(shop, name: str, *artifacts: str) -> None:
    parents = [s.Parent(artifact=one, version=(await shop.ask("get_artifact", id=one)).version) for one in artifacts]
    await shop.store(summary(name, [], "canary", *parents))


async def post_month(shop, has_recipe: bool = True) -> None:
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    await shop.store(record("a", "first"), record("b", "second"), record("c", "third"))
    await shop.store(*(posted(day, parent, "canary", has_recipe) for day, parent in DAYS.items()))
    await over(shop, "week", *DAYS)
    await over(shop, "month", "week")


async def replace_days(shop, deleted: str, days=tuple(DAYS), has_recipe: bool = True) -> list[s.Artifact]:
    posts = [posted(day, "c", f"new {day}", has_recipe) for day in days]
    for post in posts:
        if deleted == "the parents":
            await shop.store(s.Artifact(post.id, deleted=True))
        await shop.store(post)
    if deleted == "their former records":
        await shop.store(*(deletion(DAYS[day]) for day in days))
    await shop.work(2 * REFRESH_S)
    need(await shop.text("month"), "a roll-up that lives until the loss")
    return posts


async def month_after(shop, *posts) -> str | None:
    await shop.work(2 * REFRESH_S)
    await shop.store(*posts)
    await shop.work(2 * REFRESH_S)
    return await shop.text("month")


@pytest.mark.parametrize(
    ("deleted", "has_recipe"), [("the parents", True), ("the parents", False), ("their former records", True)]
)
@simulated()
async def test_a_roll_up_awaits_parent_artifacts_that_were_replaced(shop, deleted, has_recipe):
    await post_month(shop, has_recipe)
    taken = await shop.snapshot()
    posts = await replace_days(shop, deleted, has_recipe=has_recipe)
    await restored(shop, taken)
    await shop.work(2 * REFRESH_S)
    await shop.ask("retry_jobs", s.RetryJobs())
    assert not await shop.work(2 * REFRESH_S) and not await shop.found("canary")
    await restored(shop, await shop.snapshot())
    assert await month_after(shop, *posts) == "new monday + new tuesday"
    assert not await shop.set_aside()


@DELETED
@simulated(nodes=7)
async def test_a_roll_up_keeps_one_replaced_parent_of_two_through_a_give_up(shop, deleted):
    await post_month(shop)
    await shop.snapshot()
    posts = await replace_days(shop, deleted, ["monday"])
    await lose_and_give_up(shop)
    assert await month_after(shop, *posts) == "new monday + canary"


@simulated()
async def test_a_roll_up_awaits_a_parent_that_the_snapshot_has_as_deleted(shop):
    await post_month(shop)
    await shop.store(s.Artifact("monday", deleted=True))
    taken = await shop.snapshot()
    await shop.store(post := posted("monday", "c", "new monday"))
    await shop.store(s.Artifact("tuesday", deleted=True))
    await restored(shop, taken)
    assert await month_after(shop, post) == "new monday"


@pytest.mark.parametrize("when", ["before the loss", "after it"])
@simulated()
async def test_a_roll_up_goes_with_replaced_parents_that_are_deleted_in_the_end(shop, when):
    await post_month(shop)
    taken, deletions = await shop.snapshot(), [s.Artifact(day, deleted=True) for day in DAYS]
    posts = await replace_days(shop, "the parents")
    if when == "before the loss":
        await shop.store(*deletions)
    await restored(shop, taken)
    if when == "after it":
        await shop.store(*deletions)
    assert not await shop.set_aside() and not await shop.found("canary")
    assert await month_after(shop, *posts) is None


@DELETED
@simulated()
async def test_an_erasure_reaches_what_awaits_a_post(shop, deleted):
    await post_month(shop)
    taken = await shop.snapshot()
    _, tuesday = await replace_days(shop, deleted)
    await restored(shop, taken)
    await shop.work(2 * REFRESH_S)
    await shop.certificate(await shop.erase("of a"))
    assert await month_after(shop, tuesday) == "new tuesday"
    await shop.certificate(await shop.erase("of c"))
    assert not await shop.text("month") and not remains_on_disks(shop, "new tuesday")


@DELETED
@simulated(nodes=7)
async def test_the_lost_post_itself_comes_back_from_old_folders(shop, deleted):
    await post_month(shop)
    await shop.snapshot()
    await replace_days(shop, deleted)
    before, lost = Backup(shop.world), shop.shards[0].members
    await lose_and_give_up(shop)
    await shop.work(2 * REFRESH_S)
    await restore_folders(shop, before, but(Backup(shop.world), *lost))
    assert await shop.text("monday") == "new monday"
    await shop.work(2 * REFRESH_S)
    assert await shop.text("month") == "new monday + new tuesday"


@simulated()
async def test_a_restore_of_an_older_snapshot_takes_no_post_from_a_newer_one(shop):
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    await shop.store(record("a", "first"), record("c", "third"))
    await shop.store(posted("monday", "a", "old"))
    older = await shop.snapshot()
    await shop.store(posted("monday", "c", "new"))
    await shop.store(deletion("a"))
    for taken, text in (older, None), (await shop.snapshot(), "new"):
        await restored(shop, taken)
        await shop.work(2 * REFRESH_S)
        await shop.store(record("later", "saves every fact"))
        assert await shop.text("monday") == text


@simulated(nodes=7)
async def test_a_repeat_of_the_older_post_after_a_give_up_outranks_the_lost_one(shop):
    await post_month(shop)
    restore = await lose(shop, posted("monday", "c", "new"))
    await shop.store(posted("monday", "a", "canary"))
    await restore()
    assert await shop.text("monday") == "canary"


@pytest.mark.parametrize("has_recipe", [True, False])
@pytest.mark.parametrize("restores", [1, 2])
@simulated()
async def test_a_roll_up_awaits_a_replaced_parent_whose_former_record_was_erased(shop, has_recipe, restores):
    await post_month(shop, has_recipe)
    taken = await shop.snapshot()
    posts = await replace_days(shop, "nothing", has_recipe=has_recipe)
    for parent in DAYS.values():
        await shop.certificate(await shop.erase(f"of {parent}"))
    await shop.work(10 * REFRESH_S)
    need(await shop.text("month"), "a roll-up that lives until the loss")
    await restored(shop, taken)
    if restores == 2:
        await restored(shop, await shop.snapshot())
    assert not await shop.found("canary") and not remains_on_disks(shop, "canary")
    assert await month_after(shop, *posts) == "new monday + new tuesday"
    await shop.certificate(await shop.erase("of c"))
    assert not await shop.text("month") and not remains_on_disks(shop, "new monday")


@simulated()
async def test_a_restore_leaves_no_outline_of_a_roll_up_whose_parents_were_erased_and_not_replaced(shop):
    await post_month(shop)
    taken = await shop.snapshot()
    with patch.object(_Search, "condemned", return_value=[]):  # the loss comes before the snapshots' purge
        for parent in DAYS.values():
            await shop.erase(f"of {parent}")
        await restored(shop, taken)
    await shop.store(posted("monday", "c", "another"))
    await shop.work(2 * REFRESH_S)
    assert await shop.text("week") is await shop.text("month") is None


@pytest.mark.parametrize("has_recipe", [True, False])
@pytest.mark.parametrize("then", ["nothing", "a failover", "another restore"])
@simulated()
async def test_a_roll_up_awaits_a_lost_post_though_its_former_record_is_erased_after_the_restore(
    shop, has_recipe, then
):
    await post_month(shop, has_recipe)
    taken = await shop.snapshot()
    posts = await replace_days(shop, "nothing", has_recipe=has_recipe)
    await restored(shop, taken)
    for parent in DAYS.values():
        await shop.certificate(await shop.erase(f"of {parent}"))
    assert not await shop.found("canary") and not remains_on_disks(shop, "canary")
    assert not remains_on_disks(shop, "monday")
    if then == "a failover":
        await shop.fail_over(0)
        await shop.settle()
    elif then == "another restore":
        await restored(shop, await shop.snapshot())
    assert await month_after(shop, *posts) == "new monday + new tuesday"
    await shop.certificate(await shop.erase("of c"))
    assert not await shop.text("month") and not remains_on_disks(shop, "new monday")


@simulated()
async def test_old_folders_keep_a_roll_up_of_a_replaced_parent_whose_former_record_was_erased(shop):
    await post_month(shop)
    backup = Backup(shop.world)
    posts = await replace_days(shop, "nothing")
    for parent in DAYS.values():
        await shop.certificate(await shop.erase(f"of {parent}"))
    await restore_folders(shop, backup)
    assert not await shop.found("canary") and not remains_on_disks(shop, "canary")
    assert await month_after(shop, *posts) == "new monday + new tuesday"


@pytest.mark.parametrize("was_deleted", [False, True])
@pytest.mark.parametrize("erased_before", [["a", "b"], ["a"], []], ids=["both", "one", "neither"])
@pytest.mark.parametrize("source", ["a snapshot", "folders"])
@simulated()
async def test_a_roll_up_awaits_a_replaced_roll_up_whose_former_parents_are_erased(
    shop, source, erased_before, was_deleted
):
    await post_month(shop)
    await shop.store(posted("friday", "c", "friday"), posted("other", "c", "other"))
    await over(shop, "month", "week", "other")
    taken, backup = await shop.snapshot(), Backup(shop.world)
    if was_deleted:
        await shop.store(s.Artifact("week", deleted=True))
    await over(shop, "week", "friday")
    await shop.store(s.Artifact("other", deleted=True))
    for parent in erased_before:
        await shop.certificate(await shop.erase(f"of {parent}"))
    await shop.work(10 * REFRESH_S)
    need(await shop.text("month"), "a roll-up that lives until the loss")
    await (restored(shop, taken) if source == "a snapshot" else restore_folders(shop, backup))
    for parent in DAYS.values():
        await shop.certificate(await shop.erase(f"of {parent}"))
    await shop.work(2 * REFRESH_S)
    assert not remains_on_disks(shop, "canary")
    await over(shop, "week", "friday")
    await shop.work(2 * REFRESH_S)
    assert await shop.text("month") == "canary"


@simulated()
async def test_a_purge_before_the_recovery_records_are_replayed_leaves_a_roll_up_whose_parent_was_replaced(
    shop, monkeypatch
):
    lacking = replay._lacking

    async def after_a_purge(primary):
        for slice_ in primary.replica.slices():
            slice_.admit(slice_.copies(list(slice_.catalog.artifact_keys)))  # which hides the orphans again
            await purge(slice_)
        return await lacking(primary)

    await post_month(shop)
    await shop.store(posted("friday", "c", "friday"))
    taken = await shop.snapshot()
    await over(shop, "week", "friday")
    for parent in DAYS.values():
        await shop.certificate(await shop.erase(f"of {parent}"))
    await shop.work(10 * REFRESH_S)
    monkeypatch.setattr(replay, "_lacking", after_a_purge)
    await restored(shop, taken)
    await shop.work(2 * REFRESH_S)
    await over(shop, "week", "friday")
    await shop.work(2 * REFRESH_S)
    assert await shop.text("month") == "canary"


@pytest.mark.parametrize("has_recipe", [True, False])
@simulated(nodes=1)
async def test_a_preview_calls_no_roll_up_lost_that_will_await_a_lost_post(shop, has_recipe):
    await post_month(shop, has_recipe)
    taken = await shop.snapshot()
    await replace_days(shop, "nothing", has_recipe=has_recipe)
    await restored(shop, taken)
    targets = [s.Target(f"of {parent}") for parent in DAYS.values()]
    assert (await shop.ask("preview", s.Preview(targets))).lost_artifacts == list(DAYS)
    for erasure in (await shop.ask("erase", s.Erase(targets))).erasures:
        assert (await shop.certificate(erasure.id))["removed"]["summaries_rebuilt"] == 2
    await shop.work(2 * REFRESH_S)
    assert await shop.set_aside() == {"week", "month"}


@pytest.mark.parametrize("has_recipe", [True, False])
@simulated()
async def test_no_snapshot_keeps_the_name_of_an_erased_artifact_that_awaits_a_lost_post(shop, has_recipe):
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    await shop.store(record("a", "first"), record("c", "third"))
    await shop.store(posted(name := make_word("t", 1), "a", "canary", has_recipe))
    await over(shop, "month", name)
    taken = await shop.snapshot()
    await shop.store(post := posted(name, "c", "new", has_recipe))
    await restored(shop, taken)
    await shop.snapshot()
    await shop.certificate(await shop.erase("of a"))
    assert not remains_on_disks(shop, name) and name not in await words_in_snapshots(shop.world, unshown=True)
    assert await month_after(shop, post) == "new"


@pytest.mark.parametrize("has_recipe", [True, False])
@pytest.mark.parametrize("source", ["the snapshot before", "a snapshot after"])
@simulated()
async def test_a_roll_up_awaits_a_lost_post_through_an_erasure_and_a_second_restore(shop, source, has_recipe):
    await post_month(shop, has_recipe)
    first = await shop.snapshot()
    posts = await replace_days(shop, "nothing", has_recipe=has_recipe)
    await restored(shop, first)
    taken = await shop.snapshot()
    for parent in DAYS.values():
        await shop.certificate(await shop.erase(f"of {parent}"))
    if source == "a snapshot after":
        taken = await shop.snapshot()
    await restored(shop, taken)
    assert not remains_on_disks(shop, "canary") and not remains_on_disks(shop, "monday")
    assert await month_after(shop, *posts) == "new monday + new tuesday"
    await shop.certificate(await shop.erase("of c"))
    assert not await shop.text("month") and not remains_on_disks(shop, "new monday")


@pytest.mark.parametrize("then", ["posts", "deletions", "erased posts"])
@simulated()
async def test_a_second_restore_awaits_a_placeholder_parent_only_until_it_is_gone_for_good(shop, then):
    await post_month(shop)
    await shop.store(record("d", "a stranger's"))
    taken = await shop.snapshot()
    posts = await replace_days(shop, "nothing")
    for parent in DAYS.values():
        await shop.certificate(await shop.erase(f"of {parent}"))
    await restored(shop, taken)
    taken = await shop.snapshot()
    await shop.certificate(await shop.erase("of d"))
    if then == "deletions":
        await shop.store(*(s.Artifact(day, deleted=True) for day in DAYS))
    elif then == "erased posts":
        await shop.store(*posts)
        await shop.certificate(await shop.erase("of c"))
    await restored(shop, taken)
    await shop.work(2 * REFRESH_S)
    assert await shop.set_aside() == ({"week", "month"} if then == "posts" else set())
    await shop.store(record("e", "fifth"))
    expected = "monday + tuesday" if then == "posts" else None
    assert await month_after(shop, *(posted(day, "e", day) for day in DAYS)) == expected
