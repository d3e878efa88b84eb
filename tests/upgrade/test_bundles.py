"""A bundle of a release that had no tail, and kept the log under the head."""

from dataclasses import replace
from unittest.mock import AsyncMock

import pytest
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from efface.base.config.abandonments import Abandonment
from efface.base.config.settings import ConfigError
from efface.bundle import succession
from efface.bundle.tail import TAIL
from efface.cluster.control import commands as c
from efface.snapshots.restore import doubts, liveness, restoration, seed
from tests.upgrade import sample


@pytest.fixture
def source(tmp_path):
    sample.unpack("e2178d0", tmp_path)
    key = load_pem_private_key((tmp_path / "recovery.key").read_bytes(), None)
    return restoration.Source(str(tmp_path / "snapshots"), str(tmp_path / "recovery/bundle"), key)


async def log_of(source):
    remains = (await restoration.survey(source)).remains
    return remains.log, [raw async for page in remains.pages() for raw in page]


async def pages_of(entries):
    if entries:
        yield entries


async def test_the_whole_log_is_restored_however_much_of_it_an_upgrade_has_copied_to_the_tail(source):
    bundle, entries = await log_of(source)
    for copied in range(len(entries) + 1):
        await succession.begin(bundle, pages_of(entries[:copied]), "origin")
        assert (await log_of(source))[1] == entries


@pytest.mark.parametrize("was_claimed", [False, True])
async def test_a_living_cluster_that_reads_no_tail_is_not_taken_over(source, tmp_path, monkeypatch, was_claimed):
    monkeypatch.setattr(liveness, "_answers", AsyncMock(return_value=True))
    bundle, entries = await log_of(source)
    if was_claimed:
        await succession.begin(bundle, pages_of(entries), generation=1)
    before = await bundle.store.get(TAIL)
    with pytest.raises(ConfigError, match="cannot shut out"):
        await restoration.restore(tmp_path / "new", ["127.0.0.1:7700"], {}, source, "take over")
    assert await bundle.store.get(TAIL) == before


async def test_an_encrypted_cluster_whose_log_does_not_say_so_leaves_no_plain_files(source, tmp_path, monkeypatch):
    monkeypatch.setattr(liveness, "sign_of_life", AsyncMock(return_value=""))
    monkeypatch.setattr(succession, "LOOK_LASTS_S", 0)
    restored = await restoration.restore(tmp_path / "new", ["127.0.0.1:7700"], {}, replace(source, is_trusted=True))
    remains = restored.survey.remains
    assert "encrypt" not in remains.state.settings.values
    with (restored.nodes[0].folder / seed.LOG_FILE).open("rb") as log_file:
        await remains.replay(pages_of([raw for page in seed.read_pages(log_file) for raw in page]))
    assert remains.state.snapshots.restored_at and not remains.state.snapshots.inherits_plain


async def test_a_cluster_whose_nodes_would_serve_again_is_restored_only_on_the_operators_word(
    source, tmp_path, monkeypatch
):
    monkeypatch.setattr(liveness, "sign_of_life", AsyncMock(return_value=""))
    with pytest.raises(ConfigError, match=r"serve again.*--trust-backup"):
        await restoration.restore(tmp_path / "new", ["127.0.0.1:7700"], {}, source)
    assert not (tmp_path / "recovery/bundle" / TAIL).exists()


SWITCHING = c.AdvanceArchiveMove("move", "copying", switches=True)


@pytest.mark.parametrize(
    ("steps", "may_be_left"),
    [
        ([], True),
        ([SWITCHING], True),
        ([SWITCHING, c.AdvanceArchiveMove("move", "switching", switches=True)], False),
        ([c.AdvanceArchiveMove("move", "copying", "it failed")], False),
        ([c.AdvanceArchiveMove("move", "copying", spares=True)], False),
    ],
)
async def test_a_log_answers_for_a_noted_abandonment_only_if_it_has_the_outcome(source, steps, may_be_left):
    remains = (await restoration.survey(source)).remains
    request = c.MoveArchive("move", {"bundle_path": "/new"}, True, 0, "admin")
    last = c.encode(c.Entry(c.FORMAT, remains.state.position + 1, b"", 0, 0, [request, *steps]))
    await remains.replay(pages_of([*(await log_of(source))[1], last]))
    assert bool(doubts.of_abandonment(remains, [Abandonment(remains.site.cluster, "move", "/new")])) == may_be_left
