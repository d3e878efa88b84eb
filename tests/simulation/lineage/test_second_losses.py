"""A second loss comes before clients have sent again the post that the first one took."""

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.archive import words_in_snapshots
from tests.simulation.bundle.test_recovery_records import restored
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.lineage.test_replaced_parents import REFRESH_S, month_after, over, posted
from tests.simulation.plain import record
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import losing_writes, simulated
from tests.simulation.words import make_word

NAME, TEXT, META, PERSON = (make_word("t", number) for number in range(4))
LOSSES = pytest.mark.parametrize("loss", ["a restore", "a give-up", "earlier folders", "later folders"])


async def lose_a_post(shop, name: str, has_recipe: bool) -> s.Artifact:
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    await shop.store(record("a", "first", who=PERSON), record("c", "third"))
    await shop.store(replace(posted(name, "a", TEXT, has_recipe), meta={"about": META}))
    await over(shop, "month", name)
    taken = await shop.snapshot()
    await shop.store(post := posted(name, "c", "new", has_recipe))
    await restored(shop, taken)
    return post


async def lose_again(shop, loss: str, taken: str, backup: Backup) -> None:
    if loss == "a restore":
        await restored(shop, taken)
    elif loss == "a give-up":
        await lose_and_give_up(shop)
    else:
        await restore_folders(shop, backup if loss == "earlier folders" else Backup(shop.world))


async def remains(shop, *words: str) -> set[str]:
    """The write backups may still hold the lost post, which has no erased parent."""
    saved = await words_in_snapshots(shop.world, unshown=True, with_write_backups=False)
    running = [machine for machine in shop.world.machines.values() if not machine.gone]
    return {word for word in words if word in saved or any(inspection.remains(one, [word]) for one in running)}


def run(script, loss: str) -> None:
    with losing_writes():
        simulated(nodes=7 if loss == "a give-up" else 3, evict_after_s=5.0)(script)()


@pytest.mark.parametrize(("between", "has_recipe"), [("an erasure", True), ("a redaction", False)])
@LOSSES
def test_a_roll_up_awaits_a_lost_post_through_a_second_loss(loss, between, has_recipe):
    async def script(shop):
        post = await lose_a_post(shop, NAME, has_recipe)
        taken, backup = await shop.snapshot(), Backup(shop.world)
        need(await remains(shop, NAME, META) == {NAME, META}, "a name and a `meta` that can be found")
        if between == "an erasure":
            erasure = await shop.erase(PERSON)
        else:
            erasure = (await shop.put(record("a", "redacted", who=PERSON, redact=True, revision=2))).results[0].erasure
        await shop.certificate(erasure)
        assert not await remains(shop, NAME, TEXT, META)
        await lose_again(shop, loss, taken, backup)
        assert not await remains(shop, NAME, TEXT, META)
        assert await month_after(shop, post) == "new"
        await shop.certificate(await shop.erase("of c"))
        assert not await shop.text("month") and not await remains(shop, NAME)

    run(script, loss)


@LOSSES
def test_a_second_loss_awaits_no_post_that_is_named_after_an_erased_person(loss):
    async def script(shop):
        post = await lose_a_post(shop, f"profile/{PERSON}", True)
        taken, backup = await shop.snapshot(), Backup(shop.world)
        await shop.certificate(await shop.erase(PERSON))
        await lose_again(shop, loss, taken, backup)
        await shop.work(2 * REFRESH_S)
        assert not await remains(shop, PERSON, TEXT, META) and not await shop.set_aside()
        assert await month_after(shop, post) is None

    run(script, loss)
