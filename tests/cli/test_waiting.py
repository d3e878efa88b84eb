"""What `--wait` of the commands under `efface cluster` waits for."""

from unittest import mock

import pytest

from efface.api import schemas as s
from efface.cli import membership
from efface.placement.plan import COMPARING


@pytest.mark.parametrize(
    ("command", "words", "last_awaited"),
    [(membership.remove, ["n4", "--yes"], "removing n4"), (membership.add, ["127.0.0.1:7700"], COMPARING)],
)
@pytest.mark.parametrize("problems", [[], ["n1: its disk is slow"]], ids=["healthy", "beside a slow node"])
def test_only_a_new_node_waits_until_the_load_is_even(command, words, last_awaited, problems, tmp_path, monkeypatch):
    nodes = [s.Node("n5", "active", "http://127.0.0.1:7700", "", True, 1, 1, 1)]
    nodes.append(s.Node("n1", "sick" if problems else "active", "http://127.0.0.1:7600", "", True, 0, 1, 1))
    client = mock.MagicMock()
    client.cluster.side_effect = [
        s.Cluster(nodes, 1, not problems, problems, told, []) for told in (["removing n4"], [COMPARING], [])
    ]
    client.__enter__.return_value, remarks = client, []
    for name, result in {
        "_client": client,
        "_admit": "n5",
        "_written_url": "url",
        "_was_never_admitted": False,
    }.items():
        monkeypatch.setattr(membership, name, mock.Mock(return_value=result))
    for name in "_bring_up_to_date", "_tell_of_wait", "layout":
        monkeypatch.setattr(membership, name, mock.MagicMock())
    monkeypatch.setattr(membership, "remark", remarks.append)
    monkeypatch.setattr(membership, "_full_address", lambda _client, _folder, given: given)
    command.main([str(tmp_path), *words, "--wait"], standalone_mode=False)
    assert remarks[-1].endswith(last_awaited)
