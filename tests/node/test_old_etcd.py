from unittest import mock

import pytest

from efface.base.config.settings import Member
from efface.base.notices import Checkup, Notices
from efface.cluster.etcd.binary import Binary
from efface.node.etcd_manager import warn_of_old_etcd

OLD, NEW = Binary("etcd", (3, 4), 16), Binary("etcd", (3, 5), 16)


@pytest.mark.parametrize("then", [NEW, None])
async def test_a_node_warns_only_while_it_runs_an_etcd_past_its_end_of_life(then):
    notices, me = Notices(mock.Mock()), Member("n1", "node.example", 7700)
    warn_of_old_etcd(notices, me, OLD)
    (notice,) = notices._checkup(Checkup(()))
    assert not notice.is_problem and "etcd 3.4.16" in notice.text and "Put etcd 3.5 on PATH" in notice.text
    warn_of_old_etcd(notices, me, then)
    assert notices._checkup(Checkup(())) == []


async def test_a_trial_on_loopback_is_not_warned():
    warn_of_old_etcd(notices := Notices(mock.Mock()), Member("n1", "127.0.0.1", 7700), OLD)
    assert notices._checkup(Checkup(())) == []
