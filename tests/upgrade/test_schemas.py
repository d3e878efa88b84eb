"""Each kind of change to a schema is found, unless it is marked or changes no byte."""

import sys
from types import ModuleType

import pytest

from tests.upgrade import describe
from tests.upgrade.schemas import Comparison

SOURCE = """
import struct
from typing import Annotated, Literal, NamedTuple
from msgspec import Struct
from efface.base.net.rpc import Call
from efface.base.versions import since

FORMAT = 1
_HEAD = struct.Struct("<II")
SCHEMA = "CREATE TABLE entries (position INTEGER, raw BLOB);"

class Pair(NamedTuple):
    left: int
    right: int  # pair

class Erase(Struct, tag=True, array_like=True):
    tenant: bytes
    kind: Literal["subject", "record"]
    by: str = ""  # erase

class Note(Struct, tag=True, array_like=True):
    pair: Pair

class Entry(Struct):
    commands: list[Erase | Note]  # entry

class Ping(Call[list[int]]):
    count: int  # ping

class Local(Call[None]):
    own_node_only = True  # local
"""
MARKED = "\n    more: Annotated[int, since(7)] = 0"
HOLD = "class Hold(Struct, tag=True, array_like=True):\n    {}\n\nclass Entry"


def described(source, path, monkeypatch):
    module = ModuleType("efface.planted")
    module.__file__ = str(path)
    path.write_text(source)
    monkeypatch.setitem(sys.modules, module.__name__, module)
    exec(source, vars(module))
    return {"version": 6} | describe.describe([module])


@pytest.mark.parametrize(
    ("edits", "found"),
    [
        ({}, []),
        ({"# erase": MARKED, "# entry": MARKED, "# ping": MARKED, "# local": "\n    more: int"}, []),
        ({"# erase": "\n    more: int = 0"}, ["Erase.more is new"]),
        ({"# entry": MARKED.replace("7", "6")}, ["Entry.more is new"]),
        ({"# ping": MARKED.removesuffix(" = 0")}, ["Ping.more is new, and has no default"]),
        ({"# pair": MARKED}, ["Pair.more is new, and the previous release refuses even its default"]),
        ({"    by:": MARKED + "\n    by:"}, ["Erase.by is gone, moved or renamed", "Erase.by is new"]),
        ({"tenant: bytes": "tenant: str"}, ["Erase.tenant has another type"]),
        ({"tenant: bytes": "tenant: bytes | None"}, ["Erase.tenant can now be none"]),
        ({'str = ""': 'str = "admin"'}, ["Erase.by has another default"]),
        ({'"record"': '"hold"'}, ["Erase.kind has lost the value 'record'", "Erase.kind has the new value 'hold'"]),
        ({"class Entry": HOLD.format("since = 7"), "| Note": "| Note | Hold"}, []),
        ({"class Entry": HOLD.format("pass"), "| Note": "| Note | Hold"}, ["Entry.commands can now be Hold"]),
        ({"Note(Struct, tag=True": "Remark(Struct, tag='Note'", "| Note": "| Remark"}, []),
        (
            {"Note": "Remark"},
            [
                "Entry.commands can no longer be Note",
                "Entry.commands can now be Remark",
                "planted.Note is gone, or is both renamed and changed",
            ],
        ),
        ({"Ping": "Probe"}, ["the call Ping is gone, or is renamed with no wire_name", "the call Probe is new"]),
        ({"Ping": "Probe", "# ping": "\n    wire_name = 'Ping'"}, []),
        ({"own_node_only = True": "pass"}, ["the call Local is new"]),
        ({"own_node_only = True": "since = 7"}, []),
        ({"Call[list[int]]": "Call[list[bytes]]"}, ["the reply to Ping has another type"]),
        ({"FORMAT = 1": "FORMAT = 2"}, ["the format planted.FORMAT is now 2"]),
        ({"<II": "<IQ"}, ["the format planted._HEAD is now <IQ"]),
        ({"_HEAD": "_HEADER"}, []),
        ({", raw BLOB": ""}, ["the format of the table entries is now (position INTEGER)"]),
    ],
)
def test_a_change(edits, found, tmp_path, monkeypatch):
    edited = SOURCE
    for old, new in edits.items():
        assert old in edited
        edited = edited.replace(old, new)
    before, after = (described(source, tmp_path / "planted.py", monkeypatch) for source in (SOURCE, edited))
    assert Comparison(before, after).changes() == found


def test_a_renamed_class_may_have_the_changes_that_are_explained_and_no_other(tmp_path, monkeypatch):
    renamed = SOURCE.replace("Entry", "Row").replace("# entry", MARKED.replace("7", "6"))
    before, after = (described(source, tmp_path / "planted.py", monkeypatch) for source in (SOURCE, renamed))
    assert Comparison(before, after, ["Row.more is new"]).changes() == []
    assert "planted.Entry is gone, or is both renamed and changed" in Comparison(before, after).changes()
