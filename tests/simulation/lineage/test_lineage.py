"""Lineage in the real slices, against a plain graph that is walked afresh for every question."""

from dataclasses import dataclass, field
from functools import partial

from hypothesis import example, given, settings
from hypothesis import strategies as st

from efface.api import schemas as s
from tests.simulation.clients import Clients
from tests.simulation.faults import Faults
from tests.simulation.schedule import simulate
from tests.simulation.settling import unwhole
from tests.simulation.world import Shape

RECORDS, SUBJECTS, ARTIFACTS = ([f"{kind}{number}" for number in range(5)] for kind in "rua")
TENANT = "tenant"

record, subject, artifact = map(st.sampled_from, (RECORDS, SUBJECTS, ARTIFACTS))
writes = st.tuples(st.just("write"), record, subject)
posts = st.tuples(
    st.just("post"), artifact, st.lists(record, max_size=2, unique=True), st.lists(artifact, max_size=2, unique=True)
)
upsets = st.tuples(st.just("erase"), record | subject) | st.just(("restart",))
histories = st.builds(
    list.__add__,
    st.lists(writes, min_size=4, max_size=6),
    st.lists(st.integers(0, 7).flatmap(lambda n: posts if n < 5 else writes if n < 6 else upsets), min_size=12),
)
CYCLE_THROUGH_THE_DEAD = [
    ("write", "r0", "u0"),
    ("post", "a0", ["r0"], []),
    ("post", "a1", [], ["a0"]),
    ("erase", "r0"),
    ("post", "a0", [], ["a1"]),
]


@dataclass(eq=False)
class Version:
    records: list[str]
    parents: list[tuple[str, "Version"]]
    number: int = 0

    def sources(self) -> set[str]:
        return set(self.records).union(*(parent.sources() for _, parent in self.parents))


@dataclass
class Graph:
    subjects: dict[str, set[str]] = field(default_factory=dict)
    current: dict[str, Version] = field(default_factory=dict)
    erased: set[str] = field(default_factory=set)

    def is_dead(self, record: str) -> bool:
        return not self.erased.isdisjoint({record, *self.subjects.get(record, ())})

    def lives(self, artifact: str) -> bool:
        return artifact in self.current and not any(map(self.is_dead, self.current[artifact].sources()))

    def is_above(self, artifact: str, other: str) -> bool:
        parents = self.current[other].parents if self.lives(other) else []
        return artifact == other or any(self.is_above(artifact, parent) for parent, _ in parents)

    def reach(self, target: str) -> tuple[set[str], set[str]]:
        records = {r for r, subjects in self.subjects.items() if target in (r, *subjects) and not self.is_dead(r)}
        return records, {
            name for name, version in self.current.items() if self.lives(name) and version.sources() & records
        }


async def play(history: list[tuple], clients: Clients) -> None:
    graph, world = Graph(), clients.world
    ask = partial(world.ask, tenant=TENANT)
    await clients.put_tenant(TENANT, world.shape.shards)
    for at, step in enumerate(history):
        match step:
            case "write", name, who:
                sent = s.WriteRecords([s.Record(name, [who], [s.Chunk(f"text {at}")])])
                [result] = (await ask("write_records", request=sent)).results
                refusal = "has_erased_subject" if name in graph.subjects and not graph.is_dead(name) else "erased"
                assert result.status == (refusal if graph.is_dead(name) or who in graph.erased else "stored")
                if result.status == "stored":
                    graph.subjects.setdefault(name, set()).add(who)
            case "post", name, records, artifacts:
                version = Version(
                    [each for each in records if each in graph.subjects],
                    [(each, graph.current[each]) for each in artifacts if each in graph.current],
                )
                parents = [s.Parent(record=each) for each in version.records]
                parents += [s.Parent(artifact=each, version=read.number) for each, read in version.parents]
                if not parents:
                    continue
                sent = s.WriteArtifacts([s.Artifact(name, "summary", parents, text=f"text {at}")])
                [result] = (await ask("write_artifacts", request=sent)).results
                refusals = {"erased"} if any(map(graph.is_dead, version.sources())) else set()
                refusals |= {"cycle" for parent, _ in version.parents if graph.is_above(name, parent)}
                assert result.status in (refusals or {"stored"}), step
                if not refusals:
                    version.number, graph.current[name] = result.version, version
            case "erase", name:
                target = s.Target(record=name) if name in RECORDS else s.Target(subject=name)
                await ask("erase", request=s.Erase([target]))
                graph.erased.add(name)
            case ("restart",):
                await Faults(clients).lose_power(world.machines["n1"])
                await world.until(lambda: unwhole(world), 30)
        hits = (await ask("search", request=s.Search(text="text", k=100, candidates=100 + at))).hits
        living = {*(r for r in graph.subjects if not graph.is_dead(r)), *filter(graph.lives, ARTIFACTS)}
        assert {hit.record or hit.artifact for hit in hits} == living, step
        for name in RECORDS + SUBJECTS:
            query = s.LineageQuery(record=name) if name in RECORDS else s.LineageQuery(subject=name)
            found = await ask("lineage", request=query)
            assert (set(found.records), set(found.artifacts)) == graph.reach(name), (step, name)


@settings(deadline=None, max_examples=100)
@given(histories, st.integers(1, 3), st.sampled_from([0.0, 30.0]))
@example(CYCLE_THROUGH_THE_DEAD, 1, 30.0)
def test_an_erasure_reaches_exactly_what_the_graph_says(history, shards, purge_interval_s):
    shape = Shape(nodes=1, shards=shards, encrypt=False, purge_interval_s=purge_interval_s, disk_s=0.02)
    assert simulate(0, partial(play, history), shape).failure is None
