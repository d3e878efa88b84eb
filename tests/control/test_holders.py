"""The table by which a replica's record changes, and the checkpoints of releases that had lists in its place."""

import msgspec
import pytest

from efface.cluster.control.holders import Doubt, Event, Holder, Role
from efface.cluster.control.model import Shard
from efface.cluster.control.state import ClusterState

LETTERS = dict(zip(Role, "-FLJST", strict=True))
EVERY_DOUBT = Doubt.LACKING | Doubt.UNMERGED

# The role after the event, for each role before it. The other events change no role.
ROLES = {
    None: "-FLJST",
    Event.JOIN: "JJJJJJ",
    Event.SET_ASIDE: "LLLLLL",
    Event.TRUST: "TTTTTT",
    Event.DISTRUST: "-FLJSS",
    Event.POOL: "SSSSSS",
    Event.DROP: "-FFFFF",
    Event.RELEASE: "--LJST",
}
# The doubts that an event raises or ends, and the roles in which it does so.
RAISES = {
    Event.START_EMPTY: (Doubt.EMPTIED, "FLJST"),
    Event.START_OLD: (Doubt.OUTDATED, "FLJST"),
    Event.OUTDATE_LOST_DISK: (Doubt.OUTDATED, "-FLJS"),
    Event.FIND_DAMAGE: (Doubt.INCOMPLETE, "-FLJST"),
    Event.OWE_MERGE: (Doubt.UNMERGED, "FLJST"),
}
ENDS = {
    Event.START_ON_LOST_DISK: (Doubt.EMPTIED | Doubt.OUTDATED, "-FLJST"),
    Event.FIND_WHOLE: (Doubt.INCOMPLETE, "-FLJST"),
    Event.FILL: (Doubt.LACKING, "T"),
    Event.MERGE: (Doubt.UNMERGED, "-FLJST"),
    Event.RELOAD: (EVERY_DOUBT, "-FLJST"),
}


@pytest.mark.parametrize("event", Event)
def test_each_event_in_each_role(event):
    assert "".join(LETTERS[Holder(role).after(event).role] for role in Role) == ROLES.get(event, ROLES[None])
    for table, before in (RAISES, Doubt.NONE), (ENDS, EVERY_DOUBT):
        doubts, roles = table.get(event, (Doubt.NONE, ""))
        for role, letter in LETTERS.items():
            assert Holder(role, before).after(event).doubts ^ before == (doubts if letter in roles else Doubt.NONE)


def test_custodians_keep_the_order_in_which_they_came():
    """Certificates list them in this order, so a replay must give it again."""
    shard = Shard.founded_on(("a", "b", "c")).after(Event.START_EMPTY, "a").configured(1, "c", ("c", "b"), ("d",), ())
    assert (shard.holders, shard.trusted) == (("a", "b", "c", "d"), ("c", "b"))
    shard = shard.after(Event.RELEASE, "a").configured(1, "c", ("c", "b", "d"), ("a",), ())
    assert (shard.holders, shard.doubted(Doubt.EMPTIED)) == (("b", "c", "d", "a"), ("a",))


def test_a_checkpoint_with_lists_gives_the_same_records():
    lists = {"in_sync": ["c", "b"], "joining": ["d"], "suspect": ["b"], "holders": ["a", "b", "c", "d"]}
    losses = {"unmerged": {0: ["a"]}, "emptied": {0: ["gone"]}, "incomplete": {0: ["b"]}, "outdated": {0: ["b"]}}
    losses |= {"stamps": {0: {"b": 7}}, "returned": {0: {"b": 9}}, "latest_at": 3}
    shard = {"epoch": 5, "term": 2, "primary": "c", "wanted": ["a", "b", "c"], **lists}
    state = ClusterState.decode(msgspec.msgpack.encode({"position": 4, "shards": [shard], "losses": losses}))
    assert list(state.shards[0].replicas.items()) == [
        ("a", Holder(Role.FORMER, Doubt.UNMERGED)),
        ("b", Holder(Role.SUSPECT, Doubt.INCOMPLETE | Doubt.OUTDATED, 7, 9)),
        ("c", Holder(Role.TRUSTED)),
        ("d", Holder(Role.JOINING)),
        ("gone", Holder(Role.NONE, Doubt.EMPTIED)),
    ]
    assert (state.position, state.losses.latest_at, state.shards[0].members) == (4, 3, ("c", "b", "d"))
    assert ClusterState.decode(state.encode()) == state
