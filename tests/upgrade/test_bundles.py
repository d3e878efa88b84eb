"""A bundle of a release that had no tail, and kept the log under the head."""

from dataclasses import replace
from unittest.mock import AsyncMock

import pytest
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from efface.base.config.settings import ConfigError
from efface.bundle import succession
from efface.bundle.tail import TAIL
from efface.snapshots.restore import liveness, restoration, seed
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
