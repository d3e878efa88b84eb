"""An erasure has reached the version of an artifact that a lost post had replaced."""

from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.scripted import simulated
from tests.simulation.test_facts import restored
from tests.simulation.test_replaced_parents import DAYS, REFRESH_S, month_after, post_month, replace_days


@known_bug("rollup_goes_with_erased_former_parent")
@simulated()
async def test_a_roll_up_awaits_a_replaced_parent_whose_former_record_was_erased(shop):
    await post_month(shop)
    taken = await shop.snapshot()
    posts = await replace_days(shop, "nothing")
    for parent in DAYS.values():
        await shop.certificate(await shop.erase(f"of {parent}"))
    await shop.work(10 * REFRESH_S)
    need(await shop.text("month"), "a roll-up that lives until the loss")
    await restored(shop, taken)
    assert await month_after(shop, *posts)
