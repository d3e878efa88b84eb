"""The client's retry of a call whose reply was lost undoes what somebody has changed since."""

import contextlib

from efface.client import Chunk, Record, Rule, Unavailable
from tests.client.conftest import connect, node
from tests.client.test_lost_replies import direct, is_change, lossy, real
from tests.known_bugs.marks import known_bug

__all__ = ["connect", "direct", "lossy", "node", "real"]


def stocked(client, tenant):
    client.put_records(tenant, [Record("T-1", ["ada"], [Chunk("charged twice", [1, 0])])])
    return client


@known_bug("retry_undoes_corrected_retention")
def test_a_corrected_rule_of_retention_stays(direct, lossy, tenant, request):
    rival = stocked(direct, tenant)
    request.addfinalizer(lambda: rival.put_retention(tenant, []))  # a rule leaves a warning on the shared cluster
    with contextlib.suppress(Unavailable):
        first = lossy(is_change, lambda: rival.put_retention(tenant, [Rule("closed_at", after_days=3650)]))
        first.put_retention(tenant, [Rule("closed_at", after_days=30)])
    assert rival.get_retention(tenant).rules == [Rule("closed_at", after_days=3650)]


@known_bug("retry_cancels_later_reembed")
def test_a_later_change_of_model_stays(direct, lossy, tenant):
    (rival := stocked(direct, tenant)).reembed(tenant, model="second", dim=3, keep_serving=True)
    with contextlib.suppress(Unavailable):
        lossy(is_change, lambda: rival.reembed(tenant, model="third", dim=4, keep_serving=True)).cancel_reembed(tenant)
    assert rival.get_tenant(tenant).next_model


@known_bug("retry_undoes_rivals_change")
def test_a_later_language_stays(direct, lossy, tenant):
    rival = stocked(direct, tenant)
    with contextlib.suppress(Unavailable):
        lossy(is_change, lambda: rival.put_tenant(tenant, language="french")).put_tenant(tenant, language="german")
    assert rival.get_tenant(tenant).language == "french"
