"""A node that is put back on an earlier release says in its log why it fails."""

import json
import logging

import apsw
import msgspec
import pytest
from click.testing import CliRunner

from efface.cli import operate
from efface.cli.main import main
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.state import ClusterState
from efface.engine.storage.errors import Unreadable
from efface.node.logs import JsonFormatter


def logged(error: Exception) -> str:
    grouped = ExceptionGroup("tasks", [error])
    record = logging.makeLogRecord({"msg": "the process failed", "exc_info": (type(grouped), grouped, None)})
    return json.loads(JsonFormatter("n1", "log").format(record))["errors"][1].get("reason", "")


@pytest.mark.parametrize("commands", [[], [{"type": "Unheard"}]])
def test_of_an_entry_of_the_log(commands):
    with pytest.raises(ValueError) as raised:
        c.decode(msgspec.msgpack.encode([c.FORMAT + 1, 1, b"", 0, 0, commands]))
    assert f"format version {c.FORMAT + 1}, so a later release wrote it" in logged(raised.value)


def test_of_a_checkpoint():
    log = LocalLog(db := apsw.Connection(":memory:"))
    db.execute("INSERT INTO checkpoint (state) VALUES (?)", (ClusterState(version=c.FORMAT + 1).encode(),))
    with pytest.raises(ValueError) as raised:
        log.last_checkpoint()
    assert "a later release" in logged(raised.value)


def test_of_a_segment_but_no_other_message_is_logged():
    assert logged(Unreadable("1.seg has format version 200")) == "1.seg has format version 200"
    assert logged(ValueError("ada@example.com")) == ""


def test_a_command_says_it_in_one_line(monkeypatch):
    monkeypatch.setattr(operate.status, "callback", lambda **_: c.require_known(c.FORMAT + 1))
    result = CliRunner().invoke(main, ["status"])
    assert result.exit_code == 1 and result.output.startswith("Error: the control log has format version")
