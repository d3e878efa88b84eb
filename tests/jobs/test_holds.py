"""How long rebuilds are held back."""

import pytest

from efface.shard.jobs.holds import LONGEST_HOLD_S, TENANT_QUIET_S
from efface.shard.jobs.queue import JobQueue


class Erasing:
    """A queue, with a clock that the test moves."""

    def __init__(self):
        self.now_s = self.purged_at_s = 0.0
        self.rebuilds = 0
        self.queue = JobQueue(purging=lambda: self.now_s < self.purged_at_s)

    def erase(self, tenant, summaries):
        for number in range(summaries):
            self.queue.holds.note_rebuild()
            self.queue.add((tenant, b"%d" % number), "summary", hold=True)
        self.queue.holds.note_erasure(tenant)

    def first_taken_s(self, a_second, summaries):
        """By tenant, while `busy` has so many erasures a second, and each reaches so many summaries."""
        taken = {}
        for tick in range(1300):
            self.now_s = tick / 10
            for _ in range(int((tick + 1) * a_second / 10) - int(tick * a_second / 10)):
                self.erase(b"busy", summaries)
            while job := self.queue.take(["summary"], None):
                taken.setdefault(job[0], self.now_s)
                self.queue.remove(job)
                self.rebuilds += 1
        return taken


@pytest.fixture
def erasing(monkeypatch):
    made = Erasing()
    for module in "queue", "holds":
        monkeypatch.setattr(f"efface.shard.jobs.{module}.now_s", lambda: made.now_s)
    return made


def test_a_burst_that_never_stops_holds_only_its_own_tenants_rebuilds_for_long(erasing):
    erasing.erase(b"quiet", 1)
    assert erasing.first_taken_s(20, 20) == {b"quiet": TENANT_QUIET_S + 1, b"busy": LONGEST_HOLD_S}


def test_a_trickle_holds_a_cheap_rebuild_for_a_moment_even_while_purges_never_stop(erasing):
    erasing.purged_at_s = 1000
    assert erasing.first_taken_s(1.5, 2)[b"busy"] < 1


def test_the_same_trickle_holds_dear_rebuilds_longer(erasing):
    erasing.first_taken_s(1.5, 100)
    assert 2 * 100 <= erasing.rebuilds <= 195 * 100 / 4  # a quarter of what the erasures call for


def test_a_long_purge_holds_many_rebuilds_of_a_quiet_tenant_too(erasing):
    erasing.purged_at_s = 2 * TENANT_QUIET_S
    erasing.erase(b"quiet", 1000)
    assert erasing.first_taken_s(0, 0) == {b"quiet": erasing.purged_at_s}


def test_after_a_long_hold_nothing_is_held_for_a_while_so_that_roll_ups_can_follow(erasing):
    assert erasing.first_taken_s(20, 20) == {b"busy": LONGEST_HOLD_S}
    erasing.erase(b"busy", 1)
    assert erasing.queue.take(["summary"], None)


def test_a_rebuild_that_is_let_go_keeps_its_place_when_another_erasure_reaches_it(erasing):
    erasing.erase(b"busy", 2)
    erasing.now_s = 5
    erasing.queue.remove(erasing.queue.take(["summary"], None))
    erasing.erase(b"busy", 2)
    assert [erasing.queue.take(["summary"], None) for _ in range(2)] == [(b"busy", b"1"), None]
