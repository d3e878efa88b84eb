"""A machine that cannot tell that it was stopped."""

from efface.base.tasks import attempt
from tests.known_bugs.marks import known_bug
from tests.simulation.bundling import bundle_away
from tests.simulation.scripted import simulated
from tests.simulation.test_stopped_machines import resume_after_a_restore


@known_bug("clocks_stood_still")
@simulated(nodes=1, bundle_lease_s=10.0)
async def test_a_replaced_machine_whose_clocks_stood_still_serves_nobody_erased_while_the_bundle_is_away(shop):
    old = await resume_after_a_restore(shop)
    with bundle_away(old.world):
        assert not await attempt(old.once("get_record", id="a"))
