"""Requests in the local log, and across a fork."""

import apsw
from msgspec.structs import replace

from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.rescue import rescued

ADA, BEN, ONE, TWO = (letter * 16 for letter in (b"a", b"b", b"1", b"2"))
REQUEST = c.OpenRequest("DSR-1", None, "erasure", b"body", "admin", {ONE: ADA}, 1, 0, 0, False)


def entry_of(position, *commands):
    return c.Entry(c.FORMAT, position, b"", 1000 * position, 0, list(commands))


def log_of(*commands):
    log = LocalLog(apsw.Connection(""))
    log.append([(entry := entry_of(at, each), c.encode(entry)) for at, each in enumerate(commands, 1)])
    return log.requests


def test_an_id_is_taken_only_for_its_owner_and_from_its_entry_on():
    requests = log_of(REQUEST)
    assert requests.objection([replace(REQUEST, fingerprint=b"other")], 1).status == 409
    assert requests.objection([REQUEST], 0) is None
    assert requests.objection([replace(REQUEST, sealed_tenant=b"acme")], 1) is None


def test_one_that_both_sides_of_a_fork_have_matched_keeps_the_matches_of_both():
    [forked] = rescued([entry_of(1, replace(REQUEST, matches={ONE: BEN, TWO: ADA}))])
    assert log_of(REQUEST).objection(forked.commands, 1) is None
    unrelated = replace(REQUEST, fingerprint=b"other", matches={TWO: BEN}, is_rescued=True)
    found = log_of(REQUEST, *forked.commands, unrelated).find("DSR-1", None, 3)
    assert (found.request.matches, found.at_ms) == ({ONE: ADA + BEN, TWO: ADA}, 1000)
