"""A purger meets a legal hold."""

import pytest

from efface.client import Client, Deferred
from efface.outside import Fields, Purger
from efface.outside.memory import MemoryStore
from tests.cluster.traffic import wait_for
from tests.outside.journeys import Operator


def test_a_row_of_a_held_and_an_erased_person_stays_until_the_release(cluster):
    with Client(cluster.client_toml) as client:
        name, rows = Operator(cluster, client).name, {"known": {"ticket": "a", "from": "ann", "to": "cy"}}
        client.put_custodian(name, [name])
        purger = Purger(client, name, MemoryStore(rows, Fields(tenant=name, record="ticket", subjects=("from", "to"))))
        purger.run_once()
        client.put_hold(name, "LIT-1", "ann")
        rows |= {"unread": {"ticket": "b", "from": "ann", "to": "bob"}, "his": {"ticket": "c", "from": "bob"}}
        [erasure] = client.erase(name, "bob").ids
        with pytest.raises(Deferred):
            client.erase(name, "cy")
        wait_for(lambda: purger.run_once() and "his" not in rows, "his own row to go")
        assert (sorted(rows), client.erasure(erasure).state != "complete") == (["known", "unread"], True)
        erasures = [erasure, *client.release_hold(name, "LIT-1")]

        def are_complete():
            purger.run_once()
            return all(client.erasure(each).state == "complete" for each in erasures)

        wait_for(are_complete, "the erasures to complete")
        assert not rows
        client.retire_custodian(name)
