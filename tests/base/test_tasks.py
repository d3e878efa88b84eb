import pytest

from efface.base import tasks


@pytest.mark.parametrize("interval_s", [0.05, 0.25, 1.0])
def test_loops_that_began_apart_wake_together_and_keep_their_pace(monkeypatch, interval_s):
    ends = set()
    for now_s in 100.0, 100.01, 100.37, 100.5, 100.99:
        while now_s < 109.99:
            monkeypatch.setattr(tasks, "now_s", lambda at_s=now_s + 0.003: at_s)  # a step takes a while
            wait_s = tasks.to_tick_s(interval_s)
            assert interval_s / 2 - 1e-9 <= wait_s <= 1.5 * interval_s + 1e-9
            now_s += 0.003 + wait_s
        ends.add(round(now_s, 6))
    assert ends == {110}
