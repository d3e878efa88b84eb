"""The values of `Efface-Recent` that a client sends."""

import random

import pytest

from efface.api.recent import VALUE_LASTS_S, values_in
from efface.client import recent


class Clocks:
    def __init__(self, monkeypatch):
        self.uptime_s, self.wall_s = 5.0, 1e9
        monkeypatch.setattr(recent, "uptime_s", lambda: self.uptime_s)
        monkeypatch.setattr(recent, "wall_s", lambda: self.wall_s)
        monkeypatch.setattr(recent, "_values", recent._values._replace(uptime_s=-1e9))

    def values_after(self, seconds):
        self.uptime_s, self.wall_s = self.uptime_s + seconds, self.wall_s + seconds
        return values_in(recent.recent_values())


@pytest.fixture
def clocks(monkeypatch):
    return Clocks(monkeypatch)


def test_no_value_is_sent_for_longer_than_it_lasts(clocks):
    rng, made_s = random.Random(1), {}
    for _ in range(5000):
        values = clocks.values_after(rng.choice((0.5, 3, 29, 31, 45, 59.5, 61)))
        assert values
        assert all(clocks.uptime_s < made_s.setdefault(value, clocks.uptime_s) + VALUE_LASTS_S for value in values)


def test_a_steady_client_always_has_a_value_that_it_sent_long_before(clocks):
    sent = [clocks.values_after(1) for _ in range(300)]
    assert all(now[0] in before for before, now in zip(sent, sent[25:], strict=False))
    assert len({now[1] for now in sent}) == 10


@pytest.mark.parametrize(("clock", "jump_s"), [("uptime_s", 60), ("wall_s", 60), ("wall_s", -60)])
def test_either_clock_ends_the_values(clocks, clock, jump_s):
    before = clocks.values_after(0)
    setattr(clocks, clock, getattr(clocks, clock) + jump_s)
    assert set(before).isdisjoint(clocks.values_after(0))


@pytest.mark.parametrize("header", [b"", b"short", b"a" * 65, b"a" * 16 + b",", b", ".join([b"a" * 16] * 3)])
def test_a_header_of_another_form_has_no_value(header):
    assert values_in(header) == []
