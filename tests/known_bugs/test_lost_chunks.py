"""A summary of a reply that a give-up has lost."""

from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated
from tests.simulation.test_given_up_moves import SHAPE
from tests.simulation.test_lost_edits import have_followed, lose_the_second_shards_writes


@known_bug("summary_of_a_lost_reply")
@simulated(**SHAPE)
async def test_a_summary_follows_a_lost_reply_that_is_sent_again_as_edited(shop):
    await lose_the_second_shards_writes(shop, "opening")
    assert await have_followed(shop)
