"""What the erasures of release 0.2.0 left in artifacts, and the upgrade cannot find."""

from msgspec.structs import replace

from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import summary
from tests.simulation.scripted import reach, simulated
from tests.simulation.test_upgraded_artifacts import erase_and_build_as_then, upgrade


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
