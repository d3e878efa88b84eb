"""Who gets a place in a full process."""

from efface.server.http.line import CALLS_MOST, KEPT_S, Line


def refused(places, calls):
    line = Line(places)
    assert not any(line.admits(call, -1, 0) for call in calls)
    return line


def test_the_held_places_go_to_those_that_were_refused_first():
    line = refused(2, [1, 2, 3])
    assert [line.admits(call, 0, 1) for call in (9, 3, 2, 3, 1, 9)] == [False, False, True, True, True, True]
    assert not line


def test_no_call_gets_a_place_that_is_not_there():
    line = refused(2, [1])
    assert not line.admits(1, -1, 1)
    assert line.admits(1, 0, 2)


def test_the_places_that_are_not_held_are_anybodys():
    line = refused(2, range(100))
    assert line.admits(-5, 2, 1)
    assert not line.admits(-5, 1, 1)


def test_calls_that_do_not_come_back_lose_their_places_and_one_that_does_keeps_its_own():
    line = refused(2, range(100))
    assert not line.admits(99, 0, KEPT_S - 1)
    assert not line.admits(-5, 0, KEPT_S + 1)
    assert line.admits(99, 0, KEPT_S + 1)
    assert line.admits(-6, 0, 3 * KEPT_S)
    assert not line


def test_the_line_has_an_end():
    line = refused(1, range(CALLS_MOST + 100))
    assert all(line.admits(call, 0, 1) for call in range(CALLS_MOST + 1))
    assert not line
