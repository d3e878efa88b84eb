"""What the rules know of the network: typed calls that return, are refused, or end as unknown."""

from collections.abc import Awaitable, Callable, Hashable
from contextvars import ContextVar
from typing import Any, ClassVar, Generic, Literal, NamedTuple, Protocol, TypeVar

from msgspec import Struct

from efface.base.admission import Limit
from efface.base.net.allow_list import AllowList

Reply = TypeVar("Reply")

Role = Literal["supervisor", "log", "coordinator", "store", "serve"]

ANY = -1

caller = ContextVar[str | None]("caller", default=None)  # in a handler: the node that has called, unless it is this one


class Address(NamedTuple):
    """One process of a node. `serve` with the slot ANY reaches whichever serving process accepts."""

    node: str
    role: Role
    slot: int = 0


class Call(Struct, Generic[Reply], array_like=True):
    """A request. `class Ping(Call[int])` declares that its reply is an int. The class name is its name on the wire."""

    own_node_only: ClassVar[bool] = False  # refused when another node asks
    since: ClassVar[int] = 1  # no node relies on it before the cluster has this version
    wire_name: ClassVar[str] = ""  # of a class that has been renamed: the name that earlier releases know
    # Of a large read, which waits in a line and ends when its caller has gone. A write, replication or a freshness
    # round must have none.
    limit_of_line: ClassVar[Limit | None] = None

    def place_in_line(self) -> tuple[Hashable, int]:
        """Who asks, such as a tenant, and how many of the line's places the call takes."""
        return None, 1

    def may_come_from(self, node: str) -> bool:
        """A call that speaks in a node's name is taken from that node alone."""
        return True


C = TypeVar("C", bound=Call[Any])


class Network(Protocol):
    """One process's end of the network."""

    def call(self, to: Address, request: Call[Reply], timeout_s: float) -> Awaitable[Reply]:
        """Sends at once and returns a future.

        The handler's Refused, Overloaded or Unavailable is raised here, and a bug in it as Internal. Any other failure,
        and the time-out, raise Unavailable: the handler may have run, or may yet run. Calls are not ordered.
        """

    def handle(self, kind: type[C], handler: Callable[[C], Any]) -> None:
        """Registers the handler of a call. It returns the reply, or a coroutine that does."""

    def learn(self, node: str, host: str, port: int) -> None:
        """Says where a node listens."""

    @property
    def allow_list(self) -> AllowList:
        """All that `admit` has said."""

    def admit(self, allow_list: AllowList) -> None:
        """Says who the members are. Connections with any other node end."""
