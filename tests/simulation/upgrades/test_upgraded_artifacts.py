"""What the erasures of release 0.2.0 left in artifacts. Patches act that release."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.engine import door
from efface.engine.namesakes import Namesakes
from efface.engine.traces import Traces
from efface.shard.jobs import results
from efface.shard.writes import artifacts
from tests.set_up import need
from tests.simulation.earlier import start_this_release
from tests.simulation.folders import remains_on_disks
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated
from tests.simulation.words import make_word

WHO = make_word("t", 1)


async def erase_and_build_as_then(shop, *posts, meta=b""):
    def derive_with_meta(primary, slice_, draft, *more):
        return artifacts.derive(primary, slice_, replace(draft, meta=meta), *more)

    await shop.store(record("hers", "secret", who=WHO), record("his", "kept"))
    await shop.put(*posts)
    with (
        patch.object(results, "derive", derive_with_meta),
        patch.object(artifacts, "former_ancestors", return_value=[]),
        patch.object(Namesakes, "of", return_value=[]),
        patch.object(Namesakes, "include_any", return_value=False),
        patch.object(Traces, "people_named", return_value=[]),
    ):
        await shop.certificate(await shop.erase(WHO))
        await shop.serve()


async def upgrade(shop, monkeypatch):
    monkeypatch.setattr(door, "erased_before_upgrade", lambda state, tenant: state.tenants[tenant].erased_at)
    start_this_release(shop)
    await shop.certificate(await shop.erase("a stranger"))


@pytest.mark.parametrize("field", ["id", "kind"])
@simulated(nodes=1)
async def test_the_upgrade_takes_a_rebuilt_artifact_that_is_named_after_an_erased_person(shop, monkeypatch, field):
    post = replace(summary("digest", ["hers", "his"], "text"), **{field: f"about/{WHO}"})
    await erase_and_build_as_then(shop, post)
    need(await shop.has_text(post.id, "kept"), "the earlier release to rebuild it")
    await upgrade(shop, monkeypatch)
    assert not remains_on_disks(shop, WHO)


@pytest.mark.parametrize("text", [None, "kept"])
@simulated(nodes=1)
async def test_the_upgrade_spares_a_strangers_artifact_that_was_never_rebuilt(shop, monkeypatch, text):
    await erase_and_build_as_then(shop, summary(name := f"topic/{WHO}", ["his"], text))
    await upgrade(shop, monkeypatch)
    assert await shop.has_text(name, "kept")


@pytest.mark.parametrize("owner", [f"{WHO}-2", WHO.upper(), f"jo.{WHO}@example.com"])
@simulated(nodes=1)
async def test_the_upgrade_spares_an_artifact_of_somebody_whose_id_is_like_hers(shop, monkeypatch, owner):
    await shop.store(record("third", "also", who=owner))
    await erase_and_build_as_then(shop, summary(name := f"profile/{owner}", ["hers", "third"], "text"))
    await upgrade(shop, monkeypatch)
    assert await shop.has_text(name, "also")


@simulated(nodes=1)
async def test_the_upgrade_spares_the_meta_of_a_bystanders_first_build(shop, monkeypatch):
    await erase_and_build_as_then(shop, replace(summary("digest", ["his"]), meta={"team": "a"}), meta=b'{"team":"a"}')
    await upgrade(shop, monkeypatch)
    assert (await shop.ask("get_artifact", id="digest")).meta == {"team": "a"}


@simulated(nodes=1)
async def test_the_upgrade_takes_the_meta_of_a_rebuild_and_a_new_post_takes_that_of_a_first_build(shop, monkeypatch):
    async def meta_of(name):
        return (await reach("the artifact", lambda: shop.once("get_artifact", id=name))).meta

    posts = summary("rebuilt", ["hers", "his"], "text"), summary("unbuilt", ["hers", "his"])
    quoting = (replace(post, meta={"quote": "secret"}) for post in posts)
    await erase_and_build_as_then(shop, *quoting, meta=b'{"quote":"secret"}')
    need(await meta_of("rebuilt"), "the earlier release to keep `meta`")
    await upgrade(shop, monkeypatch)
    assert not await meta_of("rebuilt")
    need(await meta_of("unbuilt"), "the upgrade to leave the `meta` of a first build")
    await shop.store(summary("unbuilt", ["his"], "kept"))
    assert not await meta_of("unbuilt")
