"""The cluster state's rules for the custodians of outside stores."""

from efface.cluster.control import commands as c
from efface.cluster.control.outside import ALL_TENANTS, Outside
from efface.cluster.control.rescue import rescued

ADDED = c.SetCustodian("db", b"1", b"", {ALL_TENANTS: b""}, 0, "admin")
NARROWED = c.SetCustodian("db", b"2", b"1", {b"kept": b"sealed"}, 77, "admin")


def test_a_fork_hands_its_changes_over_and_those_that_both_logs_have_do_nothing_again():
    (outside := Outside()).set(ADDED, 5)
    [entry] = rescued([c.Entry(c.FORMAT, 6, b"", 0, 0, [ADDED, NARROWED, c.Attested("db", 0, [], 5)])])
    for command in [*entry.commands, ADDED]:
        outside.set(command, 9)
    assert (outside.of(b"kept"), outside.of(b"other"), outside.custodians["db"].sweep_at) == (["db"], [], 5)
    assert (outside.abandoned_of(b"kept"), outside.abandoned_of(b"other")) == ({}, {"db": 77})


def test_only_losses_since_a_tenants_first_custodian_give_its_keys_a_birth():
    (outside := Outside()).note_loss(3)
    outside.set(c.SetCustodian("a", b"1", b"", {b"early": b"sealed"}, 0, "admin"), 5)
    outside.note_loss(7)
    outside.set(c.SetCustodian("b", b"1", b"", {b"late": b"sealed"}, 0, "admin"), 8)
    outside.note_loss(9)
    assert list(map(outside.births, (b"early", b"late", b"never"))) == [[0, 7, 9], [0, 9], [0]]
