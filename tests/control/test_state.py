"""The rules that make a late or repeated command harmless."""

import pytest

from efface.base.config.settings import Member
from efface.cluster.control import commands as c
from efface.cluster.control import revoked_tokens
from efface.cluster.control.state import ClusterState
from efface.proof.receipt import Receipt

NODES = ("n1", "n2", "n3")


def apply(state, *commands):
    for command in commands:
        state.position += 1
        state.apply(command)
    return state


@pytest.fixture
def state():
    found = c.Found([Member(name, "127.0.0.1", 7000) for name in NODES], list(NODES), 1, b"admin")
    deals = [c.Deal(f"node/{name}/1", 0, NODES, 2, (b"1", b"2", b"3")) for name in NODES]
    return apply(ClusterState(), found, *(c.Restarted(name, 1, False) for name in NODES), *deals)


def test_a_state_survives_its_encoding(state):
    apply(state, c.PutTenant(b"t", b"sealed", 1, 8), c.Revoke("n3", 1))
    assert ClusterState.decode(state.encode()) == state


def test_a_change_of_members_from_an_old_view_does_nothing(state):
    first, late = c.Configure(0, 0, "n2", ("n2", "n3"), (), ()), c.Configure(0, 0, "n1", ("n1", "n2"), (), ())
    shard = apply(state, first, late).shards[0]
    assert (shard.primary, shard.in_sync, shard.term) == ("n2", ("n2", "n3"), 1)
    assert shard.holders == NODES


def test_an_old_disk_neither_leads_nor_answers(state):
    shard = apply(state, c.Restarted("n1", 2, True)).shards[0]
    assert (shard.primary, shard.trusted, shard.term) == ("n2", ("n2", "n3"), 1)


def test_a_revoked_node_is_a_custodian_until_a_majority_has_destroyed_its_key(state):
    apply(state, c.Revoke("n3", 1))
    apply(state, c.Swept("n1", state.position), c.Swept("n2", state.position - 1), c.Rejoin("n3", 1))
    assert "n3" in state.shards[0].holders and state.nodes["n3"].state == "revoked"
    apply(state, c.Swept("n2", state.position))
    assert state.shards[0].holders == ("n1", "n2")
    apply(state, c.Deal("node/n3/1", state.dealings["node/n3/1"].position, NODES, 2, (b"", b"", b"")))
    assert not state.dealings["node/n3/1"].keepers


def test_no_key_is_destroyed_while_it_guards_one_of_the_last_two_copies(state):
    apply(state, c.Configure(0, 0, "n1", ("n1", "n3"), (), ()), c.Revoke("n3", 1))
    assert state.nodes["n3"].state == "active"


def test_a_removed_token_stays_removed_and_the_last_admin_stays(state):
    add = c.AddToken("reader", b"hash", "read", None, "admin")
    apply(state, add, c.RemoveToken("reader", "admin"), add, c.RemoveToken("admin", "admin"))
    assert [token.id for token in state.tokens.values()] == ["admin"]


def test_a_replaced_disk_is_not_released_and_its_share_is_not_swept(state):
    apply(state, c.Restarted("n3", 2, True, True), c.Configure(0, 1, "n1", ("n1", "n2"), (), ()))
    receipt = Receipt("cluster", "n3", "node", 1, state.position, [0], 0, b"", b"", b"")
    assert apply(state, c.Release(0, 2, receipt)).shards[0].holders == NODES
    apply(state, c.Revoke("n3", 1))
    apply(state, c.Swept("n3", state.position), c.Swept("n1", state.position))
    assert state.shards[0].holders == NODES
    assert apply(state, c.Swept("n2", state.position)).shards[0].holders == ("n1", "n2")


def test_a_dealing_that_began_before_a_keepers_disk_was_replaced_does_nothing(state):
    begun_at = state.position
    apply(state, c.Restarted("n3", 2, True, True), c.Deal("new", 0, NODES, 2, (b"",) * 3, begun_at))
    assert "new" not in state.dealings
    assert "new" in apply(state, c.Deal("new", 0, NODES, 2, (b"",) * 3, state.position)).dealings


def test_the_only_keeper_has_no_key_that_could_be_destroyed():
    found = c.Found([Member("n1", "127.0.0.1", 7000)], ["n1"], 1, b"admin")
    state = apply(ClusterState(), found, c.Restarted("n1", 1, False), c.Restarted("n1", 2, True, True))
    assert not state.nodes["n1"].stray_key


def test_the_ids_of_revoked_tokens_do_not_pile_up_and_no_repeat_brings_one_back(state, monkeypatch):
    monkeypatch.setattr(revoked_tokens, "GENERATION", 50)
    recovered = c.AddToken(revoked_tokens.recovered_id(b"hash"), b"hash", "admin", None, "recovery.key")
    issued = [c.AddToken(f"tok-{number:03}", b"%d" % number, "read", None, "admin") for number in range(501)]
    for add in recovered, *issued:
        apply(state, add, c.RemoveToken(add.id, "admin"))
    assert state.encode().count(b"tok-") <= 101
    state = apply(ClusterState.decode(state.encode()), recovered, *issued[-50:])
    assert [token.id for token in state.tokens.values()] == ["admin"]
