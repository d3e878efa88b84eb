"""What the verdict needs of each resource that can make a node slow."""

from typing import Protocol

from efface.base.notices import Notice
from efface.base.sensors import Totals

PROBE_S = 0.5


class Resource(Protocol):
    """A cheap probe runs all the time, and can only raise a doubt. A harder test settles the doubt."""

    notice: Notice
    good_result: float  # a test with this result is passed, whatever the peers' results are
    bad_result: float  # a worse one stands out beside peers that pass, however narrowly they do
    # Under at least this load a second, and this multiple of the peers' load, the node only waits for its own work.
    heavy_load: float
    times_peers_load: float

    async def run(self) -> None:
        """Keeps probing."""

    def is_doubtful(self) -> bool: ...

    async def test(self) -> float:
        """A higher result is worse. Raises Unavailable if the test has shown nothing."""

    def load(self, totals: Totals) -> float: ...
