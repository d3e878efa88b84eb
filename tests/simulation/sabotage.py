"""Parts for tests that break one method of the product on one node."""

from efface.api import schemas as s
from tests.simulation.clients import vector_of
from tests.simulation.loop import current
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape, World

SHAPE = Shape(shards=1, encrypt=False, audit_pause_s=3600)
SECRET, KEPT = "qzt99998x", "c2x"


def run(script, shape=SHAPE):
    outcome = simulate(1, script, shape)
    assert outcome.failure is None, outcome.failure


def record(name, text):
    return s.Record(name, [f"person-{name}"], [s.Chunk(text, vector_of(text))], [text])


async def erase(world: World, target: s.Target) -> str:
    return (await world.ask("erase", "t", s.Erase([target]))).erasures[0].id


async def state_of(world: World, erasure: str) -> str:
    return (await world.ask("get_erasure", id=erasure)).state


async def counted(world: World, node: str, series: str) -> float:
    text = await world.ask("metrics", node=node)
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(series))


def sabotage(owner, method, broken, node="n2"):
    """On that node alone, and only until the returned function is called."""
    sound = getattr(owner, method)

    def either(*given, **named):
        return (broken if current().name.startswith(f"{node}/") else sound)(*given, **named)

    setattr(owner, method, either)
    return lambda: setattr(owner, method, sound)
