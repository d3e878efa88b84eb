"""The short cut for the commonest ids takes none that the rules would doubt."""

import itertools
import re

from efface.api import ids

PIECES = (
    *("", "0", "1", "17", "2147483647", "e", "E5", "-", "_", ".", "+", "@", "mar", "Jan", "null", "NA", "err", "inf"),
    *("_x0009_", "a.B", "@1f", "@x.org", "00000000", "12345678", "-0000-0000-0000-000000000000"),
)


def test_no_rule_doubts_a_common_id(monkeypatch):
    common = set(filter(ids._COMMON.fullmatch, map("".join, itertools.product(PIECES, repeat=4))))
    assert {"17", "e-17", "a.B@x.org", "12345678-0000-0000-0000-000000000000"} < common
    monkeypatch.setattr(ids, "_COMMON", re.compile("(?!)"))
    for name in common:
        assert ids.people_in(name, None, False) == ids.people_in(name, ",", False) == [name]
