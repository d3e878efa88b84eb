"""A post of artifacts, some of whose records lie on a shard that is away."""

import pytest

from efface.api import schemas as s
from efface.shard.writes import artifacts
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated


@pytest.mark.parametrize("is_cut", [False, True], ids=["in one part", "in several parts"])
@simulated(nodes=9, shards=3, evict_after_s=600.0)
async def test_a_child_is_not_refused_for_good_while_its_parent_has_no_answer(shop, is_cut, monkeypatch):
    names = [f"r{number}" for number in range(20)]
    await shop.spread(2)
    await shop.store(*(record(name, "text") for name in names))
    first, second = shop.shards
    need(not set(first.holders) & set(second.holders), "shards apart")
    for machine in map(shop.world.machines.__getitem__, second.holders):
        machine.holds = 1
        machine.kill(power=False)
    if is_cut:
        monkeypatch.setattr(artifacts.WriteBudget, "is_over", True)
    child, grandchild = (summary(name, [], name, s.Parent(artifact=of, version=1)) for name, of in ("cp", "gc"))
    posts = s.WriteArtifacts(
        [
            summary("p", names, "parent"),
            child,
            grandchild,
            summary("other", [], "x", s.Parent(artifact="none", version=1)),
        ]
    )
    reply = await reach("a reply", lambda: shop.once("write_artifacts", posts))
    assert [result.status for result in reply.results] == ["unavailable"] * 3 + ["unknown_parent"]
