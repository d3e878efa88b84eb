"""The rules of the control log for moving a tenant's ranges. A late or repeated command must change nothing."""

import random

from msgspec.structs import replace

from efface.cluster.control import commands as c
from efface.cluster.control import ranges
from efface.cluster.control.model import SLOTS
from tests.placement.model import apply, founded, member


def spreading(shards: int = 2):
    state = founded(3, 16)
    apply(state, c.PutTenant(b"t", b"", 1, 0))
    apply(state, c.Spread(b"t", shards, ()))
    return state, state.tenants[b"t"]


def steps_of_a_move(tenant, slots: int = SLOTS):
    move = ranges.next_move(tenant)
    move = replace(move, first=max(move.first, move.end - slots))
    yield c.BeginMove(b"t", tenant.shaped_at, move)
    yield c.FlipMove(b"t", move, tenant.flipped_at)
    yield c.EndMove(b"t", tenant.flipped_at)


def test_shares_end_even_and_no_earlier_command_can_act_again():
    (state, tenant), rng, earlier = spreading(), random.Random(1), []
    for shards in 2, 3, 7, 16:
        apply(state, c.Spread(b"t", shards, ()))
        while state.spreading:
            for command in steps_of_a_move(tenant, rng.randint(500, 9000)):
                apply(state, command)
                assert not tenant.move or tenant.move.target != tenant.shards[0]
                earlier.append(command)
                before = replace(tenant)
                apply(state, *earlier)
                assert tenant == before
        owned = ranges.slots_owned(tenant)
        assert len(owned) == shards and max(owned.values()) - min(owned.values()) <= 1
    assert len(tenant.starts) < 64


def test_no_move_begins_while_a_snapshot_is_taken():
    state, tenant = spreading()
    apply(state, c.TakeSnapshot("s", 0, None))
    apply(state, next(steps_of_a_move(tenant)))
    assert tenant.move is None


def test_a_restore_takes_the_ranges_back_to_those_of_its_snapshot():
    state, tenant = spreading()
    apply(state, c.TakeSnapshot("before", 0, None), c.EndSnapshot("before", ""))
    for command in steps_of_a_move(tenant):
        apply(state, command)
    apply(state, c.TakeSnapshot("after", 0, None), c.EndSnapshot("after", ""))
    spread_owners = tenant.owners

    for number, (snapshot, owners) in enumerate([("before", tenant.shards[:1]), ("after", spread_owners)], 3):
        apply(state, c.Restored([member(number)], [f"n{number}"], b"", snapshot, ["before", "after"], "marker"))
        assert tenant.owners == owners and bool(state.spreading) == (snapshot == "before")


def test_erasing_the_tenant_ends_its_move():
    state, tenant = spreading()
    apply(state, next(steps_of_a_move(tenant)))
    apply(state, c.Erase(b"t", b"", bytes(16), bytes([c.TARGET_KINDS.index("everything")]), None, "admin"))
    assert tenant.move is None and not state.spreading
