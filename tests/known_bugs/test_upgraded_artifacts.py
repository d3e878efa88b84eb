"""What the erasures of release 0.2.0 left in artifacts, and the upgrade does not find. Patches act that release."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.base.items import ArtifactDetail
from efface.engine import door
from efface.engine.namesakes import Namesakes
from efface.engine.traces import Traces
from efface.shard.jobs import results
from efface.shard.writes import artifacts
from tests.known_bugs.marks import known_bug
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
        patch.object(artifacts, "ArtifactDetail", lambda *some, is_meta_sound, **more: ArtifactDetail(*some, **more)),
    ):
        await shop.certificate(await shop.erase(WHO))
        await shop.serve()


async def upgrade(shop, monkeypatch):
    monkeypatch.setattr(door, "may_have_old_meta", lambda *_: True)
    start_this_release(shop)
    await shop.certificate(await shop.erase("a stranger"))


@known_bug("upgrade_keeps_meta_of_first_build")
@simulated(nodes=1)
async def test_the_upgrade_takes_the_meta_that_an_erasure_reached_before_the_first_build(shop, monkeypatch):
    async def meta_of(name):
        return (await reach("the artifact", lambda: shop.once("get_artifact", id=name))).meta

    posts = summary("rebuilt", ["hers", "his"], "text"), summary("unbuilt", ["hers", "his"])
    quoting = (replace(post, meta={"quote": "secret"}) for post in posts)
    await erase_and_build_as_then(shop, *quoting, meta=b'{"quote":"secret"}')
    need(await meta_of("rebuilt"), "the earlier release to keep `meta`")
    await upgrade(shop, monkeypatch)
    need(not await meta_of("rebuilt"), "the upgrade to clean a rebuilt artifact")
    assert not await meta_of("unbuilt")


@known_bug("upgrade_keeps_rebuilt_names")
@pytest.mark.parametrize("field", ["id", "kind"])
@simulated(nodes=1)
async def test_the_upgrade_takes_a_rebuilt_artifact_that_is_named_after_an_erased_person(shop, monkeypatch, field):
    post = replace(summary("digest", ["hers", "his"], "text"), **{field: f"about/{WHO}"})
    await erase_and_build_as_then(shop, post)
    need(await shop.has_text(post.id, "kept"), "the earlier release to rebuild it")
    await upgrade(shop, monkeypatch)
    assert not remains_on_disks(shop, WHO)
