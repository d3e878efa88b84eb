from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from efface.cluster.etcd import version
from efface.cluster.etcd.binary import Binary, NoEtcd, find_etcd
from tests.etcd.test_binary import fake_etcd


@pytest.fixture
def program(tmp_path, monkeypatch):
    """It finds a program of the version that it takes for the cluster's."""
    (tmp_path / "etcd").mkdir()
    monkeypatch.setattr(version, "Folder", lambda _: SimpleNamespace(has_log=lambda: True))
    monkeypatch.setattr(version, "client_url", str)
    monkeypatch.setattr(version, "find_etcd", lambda _, cluster, __: Binary("etcd", cluster))
    found = version.Program(SimpleNamespace(data=tmp_path, me="n1", settings=SimpleNamespace(etcd_bin=None)))
    found._ask = AsyncMock(return_value=(3, 5))
    return found


async def test_no_flipped_bit_in_the_note_is_believed_and_it_is_written_again(program, tmp_path):
    await program.find([])
    await program.note()
    sound = (note := tmp_path / "etcd/version").read_bytes()
    for bit in range(8 * len(sound)):
        note.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        for answer in None, (3, 5):
            program._ask.return_value = answer
            assert (await program.find([])).version == answer
        await program.note()
        assert note.read_bytes() == sound
    program._ask.return_value = None
    assert (await program.find([])).version == (3, 5)


async def test_the_note_of_an_earlier_release_counts_if_no_member_answers(program, tmp_path):
    (tmp_path / "etcd/version").write_text("3.4")
    assert (await program.find([])).version == (3, 5)
    program._ask.return_value = None
    assert (await program.find([])).version == (3, 4)


@pytest.mark.parametrize("ran", [["3.5.25"], ["3.5.26"], ["3.5.26", "3.5.21"], ["3.5.21", "3.5.30", "3.6.4"]])
async def test_a_node_goes_to_3_6_only_from_a_release_that_mends_the_list_of_members(
    program, tmp_path, monkeypatch, ran
):
    async def run(release):
        program._config.settings.etcd_bin = fake_etcd(tmp_path / "program", f"etcd Version: {release}")
        await program.find([])
        await program.note()

    monkeypatch.setattr(version, "find_etcd", find_etcd)
    for release in ran:
        await run(release)
    with pytest.raises(NoEtcd, match="bring removed members back") if ran[-1] < "3.5.26" else nullcontext():
        await run("3.6.5")
