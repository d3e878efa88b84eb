"""The commit pipeline, as tables of acknowledgements and what follows from them."""

import pytest

from efface.base.items import Head, Item, Kind
from efface.shard.calls import Change
from efface.shard.replication.commit import Commits

TENANT = b"t" * 16


def key(ticket: int) -> bytes:
    return bytes([ticket]) * 16


def pipeline() -> Commits:
    """Five changes of 10 bytes: the puts 1, 2 to 3, and 5. The fourth needs no confirmation."""
    commits = Commits()
    for ticket in range(1, 6):
        commits.add(
            Change(TENANT, [Item(Head(key=key(ticket), kind=Kind.RECORD, seqno=ticket, version=1), None)], []), 10
        )
        if first := {1: 1, 3: 2, 5: 5}.get(ticket):
            commits.hold(first, 10 * (ticket - first + 1))
    return commits


@pytest.mark.parametrize(
    ("own", "others", "backed_up", "committed", "confirmable", "unconfirmed_bytes"),
    [
        pytest.param(0, [5, 5], None, 0, 0, 40, id="its own disk is late"),
        pytest.param(5, [5, 0], None, 0, 0, 40, id="one member is late"),
        pytest.param(5, [1, 5], None, 1, 1, 30, id="the slowest decides"),
        pytest.param(5, [2, 5], None, 2, 1, 30, id="half a put is not shown"),
        pytest.param(3, [5, 5], None, 3, 2, 10, id="a whole put is"),
        pytest.param(4, [4, 4], None, 4, 2, 10, id="a change that is no put confirms nothing"),
        pytest.param(5, [], None, 5, 5, 0, id="one node"),
        pytest.param(5, [5, 5], -1, 5, 0, 40, id="the bundle lacks earlier terms"),
        pytest.param(5, [5, 5], 2, 5, 1, 30, id="the bundle has half a put"),
        pytest.param(5, [1, 5], 5, 1, 1, 30, id="the bundle is ahead"),
    ],
)
def test_acknowledgements(own, others, backed_up, committed, confirmable, unconfirmed_bytes):
    commits = pipeline()
    commits.synced, commits.backed_up = own, backed_up or 0
    commits.commit(others)
    assert commits.confirm(needs_backups=backed_up is not None) == (confirmable > 0)
    assert not commits.confirm(needs_backups=backed_up is not None)
    assert (commits.committed, commits.confirmable, commits.last_put) == (committed, confirmable, 5)
    assert (commits.uncommitted_bytes, commits.unconfirmed_bytes) == (50 - 10 * committed, unconfirmed_bytes)
    assert commits.last_held == (0 if confirmable == 5 else 5)
    for ticket in range(1, 6):
        assert commits.has_committed(TENANT, ticket) == (ticket <= committed) != commits.has_uncommitted({key(ticket)})
        assert commits.has_committed(b"another tenant", ticket)


def test_a_new_member_that_is_behind_takes_no_commit_back():
    commits = pipeline()
    commits.synced = 5
    commits.commit([3])
    commits.commit([5, 0])
    assert commits.committed == 3
    assert [each.ticket for each in commits.uncommitted] == [4, 5]


@pytest.mark.parametrize(
    ("ticket", "put", "shown", "shown_by_others", "is_done"),
    [
        (3, 2, 2, [2, 2], True),
        (3, 2, 2, [], True),
        (4, 2, 2, [2, 2], False),
        (3, 2, 1, [2, 2], False),
        (3, 2, 2, [2, 1], False),
        (3, 0, 0, [0, 0], True),
    ],
)
def test_a_wait_ends_once_all_writers_have_the_change_and_show_it(ticket, put, shown, shown_by_others, is_done):
    commits = pipeline()
    commits.synced, commits.shown = 3, shown
    commits.commit([3, 3])
    assert commits.is_done(ticket, put, shown_by_others) == is_done
