"""A change of members sticks, or a node cannot return."""

from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


@known_bug("two_voters_while_growing")
@simulated()
async def test_three_of_five_go_on_if_two_voters_are_lost_before_the_new_ones_vote(shop, monkeypatch):
    await shop.store(record("r1", "text", who="ada"))
    monkeypatch.setattr(shop.world.etcd, "set_control", lambda *_: False)
    for _ in range(2):
        (await shop.admit()).start()
    await reach("the log to name five voters", lambda: len(shop.world.etcd.state.control) == 5)
    shop.lose("n2", "n3")
    assert await within(120, lambda: shop.try_to_erase("ada"))


@known_bug("first_of_two_never_returns")
@simulated(nodes=2)
async def test_the_first_node_of_two_comes_back_on_an_empty_disk(shop):
    await shop.store(record("r1", "text"))
    (first := shop.world.machines["n1"]).kill()
    first.swap_disk()
    first.start()
    assert await within(120, lambda: shop.through("n2").is_stored(record("r2", "text")))
