"""After etcd has been slow for all, nobody notices that it is now slow for the log appender alone."""

from tests.known_bugs.marks import known_bug
from tests.simulation.availability.test_slow_control_store import longest_erasure_s
from tests.simulation.control_log.test_restored_etcd import OUTSIDE_ETCD
from tests.simulation.scripted import simulated


@known_bug("appender_stays_slow_after_a_stall")
@simulated(**OUTSIDE_ETCD, etcd_writes_per_s=200)
async def test_another_voter_appends_once_only_the_appenders_link_is_slow(shop):
    assert await longest_erasure_s(shop, "slow after a stall") < 1.5
