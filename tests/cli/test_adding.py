"""What `efface cluster add` leaves in DIR."""

from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

import pytest

from efface.base.config import layout
from efface.base.config.settings import load
from efface.cli import membership
from efface.client import PartlyRefused, Refused, Unavailable


@pytest.mark.parametrize(("refusal", "is_kept"), [(Refused, False), (PartlyRefused, True)])
def test_the_folder_of_a_node_that_may_have_been_admitted_is_kept(refusal, is_kept, tmp_path, monkeypatch):
    (folder := tmp_path / "n4").mkdir()
    client = mock.MagicMock()
    client.__enter__.return_value = client
    client.add_node.side_effect = refusal(409, "conflict", "the nodes have changed")
    monkeypatch.setattr(membership, "_client", lambda *_, **__: client)
    written = mock.Mock(return_value=mock.MagicMock(folder=folder))
    monkeypatch.setattr(membership, "layout", mock.MagicMock(layout, add_node=written))
    monkeypatch.setattr(membership, "_full_address", lambda _client, _folder, given: given)
    for name in "_await_second_signer", "_introduce":
        monkeypatch.setattr(membership, name, mock.Mock())
    with pytest.raises(refusal):
        membership.add.main([str(tmp_path), "127.0.0.1:7700"], standalone_mode=False)
    assert folder.exists() == is_kept


@pytest.mark.parametrize(
    ("folders", "members", "replaces", "signatures"), [(2, ["n2"], "n2", 1), (1, ["n1", "n5"], "", 2)]
)
def test_a_node_is_endorsed_for_the_members_that_stay(folders, members, replaces, signatures, tmp_path, monkeypatch):
    layout.init_cluster(tmp_path, ["127.0.0.1:7700"])
    for port in range(7750, 7700 + 50 * folders, 50):
        layout.add_node(tmp_path, f"127.0.0.1:{port}")
    client = mock.MagicMock()
    client.cluster().nodes = [SimpleNamespace(name=name, state="active", control=False) for name in members]
    for name in "_await_second_signer", "_introduce", "_bring_up_to_date":
        monkeypatch.setattr(membership, name, mock.Mock())
    added = membership._admit(client, tmp_path, "127.0.0.1:7900", replaces)
    assert load(tmp_path / added).admissions[added].signatures == signatures


@pytest.mark.parametrize(
    ("ahead", "tries"), [(["n16", "n16", "n17", "n18", "n18", "n18", "n19"], None), (["n16"] * 9, 4), ([""] * 9, 2)]
)
def test_a_replacement_waits_its_turn_while_those_before_it_keep_starting(ahead, tries, tmp_path, monkeypatch):
    """Each try lasts for the client's 20 s. With nobody ahead, the cluster is only unavailable."""

    layout.init_cluster(tmp_path, ["127.0.0.1:7700"])
    client = mock.MagicMock()
    listed = ([SimpleNamespace(name=name, state="added")] * bool(name) for name in ["", *ahead])
    client.cluster.side_effect = (SimpleNamespace(nodes=nodes) for nodes in listed)
    client.add_node.side_effect = [*(Unavailable("not now") for _ in ahead), None]
    monkeypatch.setattr(membership, "time", SimpleNamespace(monotonic=lambda: 20.0 * client.add_node.call_count))
    for name in "_await_second_signer", "_introduce", "_bring_up_to_date":
        monkeypatch.setattr(membership, name, mock.Mock())
    with pytest.raises(Unavailable) if tries else nullcontext():
        membership._admit(client, tmp_path, "127.0.0.1:7900", "n1")
    assert client.add_node.call_count == (tries or len(ahead) + 1)
