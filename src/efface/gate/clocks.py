"""A time of day that no single wrong clock can bring forward, for work that deletes by age."""

from typing import ClassVar

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import ANY, Address, Call
from efface.base.tasks import attempt_all
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState

ASK_S = 1.0


class ReadClock(Call[int]):
    since: ClassVar[int] = 7


def serve_clock(env: Environment) -> None:
    env.net.handle(ReadClock, lambda _: env.wall_ms())


async def agreed_ms(env: Environment, state: ClusterState) -> int:
    """The earliest time among a majority of the voters. It is the majority with the latest clocks that answers."""
    voters = state.control
    replies = await attempt_all(env.net.call(Address(node, "serve", ANY), ReadClock(), ASK_S) for node in voters)
    times = sorted((each for each in replies if each is not None), reverse=True)
    if len(times) < majority(len(voters)):
        raise Unavailable("a majority of the control nodes cannot be asked for the time")
    return times[majority(len(voters)) - 1]
