"""Everything that decides a run. Each generator process, on every machine, is handed the same plan."""

import math
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from efface.bench.workload import Workload
from efface.client import AsyncClient

Mode = Literal["vector", "keyword", "hybrid"]
Transport = Literal["http", "stream", "client"]

K = 10
CANDIDATES = 100
WARM_UP_S = 3
WINDOW_BURSTS = 1.5  # The main figure counts the searches of 90 s, where the erasures span 60.
LEAVING_TENANT = 0

SEARCHABLE_WITHIN_S = 60
CERTIFIED_WITHIN_S = 900
PATIENCE_S = 180


@dataclass(frozen=True)
class Plan:
    """Rates and counts are for all parts together. Seconds are counted from the start of the run.

    The load begins in steps, so that each cost can be told apart: nothing, then writes, then searches, then erasures.
    """

    workload: Workload
    client_toml: Path
    rate: float
    mode: Mode
    chunk_writes_per_s: float
    erasures: int
    calm_s: int
    burst_s: int
    tenant_leaves: bool
    round: int  # Each round on one loaded cluster erases other people and writes other records.
    shard_chunks: int | None
    processes: int
    part: int = 0
    parts: int = 1
    backlog: int = 0  # Records of one more tenant, which wait for their vectors when the burst begins.
    transport: Transport = "http"  # Of the searches.
    sick: str = ""  # What ails the first node while the erasures arrive (chaos/sicknesses.py).
    least_busy: bool = False  # A search goes to the node with the fewest unanswered, and not to each in turn.
    tenant_has_left: bool = False  # In an earlier round.
    other_jobs: int = 0  # So many may still wait when the run ends, since they can be those of another load.
    snapshot: bool = True  # The load stage ends with one.
    progress: Path | None = None  # Where the loaders note how far they are, so that they can go on from there.

    @property
    def writes_at_s(self) -> int:
        return math.ceil(self.calm_s / 2)

    @property
    def searches_at_s(self) -> int:
        return 2 * self.writes_at_s

    @property
    def calm_at_s(self) -> int:
        return self.searches_at_s + WARM_UP_S

    @property
    def burst_at_s(self) -> int:
        return self.calm_at_s + self.calm_s

    @property
    def window_ends_s(self) -> int:
        return self.burst_at_s + math.ceil(WINDOW_BURSTS * self.burst_s)

    @property
    def give_up_at_s(self) -> int:
        return self.burst_at_s + CERTIFIED_WITHIN_S

    @property
    def reference(self) -> str:
        """The case number on this round's erasures."""
        return self.reference_of(self.round)

    def reference_of(self, round_: int) -> str:
        return f"bench-{self.workload.seed}-{round_}"

    def owns(self, number: int) -> bool:
        """Whether this part has the job of that number."""
        return number % self.parts == self.part

    def client(self) -> AsyncClient:
        return AsyncClient(self.client_toml)

    def patient_client(self) -> AsyncClient:
        """For work that is not judged by its latency, and is dear to begin again."""
        return AsyncClient(self.client_toml, retry_s=PATIENCE_S)


@dataclass(frozen=True)
class Clock:
    """Seconds since the start of a run. Every process of a machine reads the same clock, and it never steps."""

    zero: float

    @classmethod
    def starting_at(cls, unix_time: float) -> "Clock":
        return cls(time.monotonic() + unix_time - time.time())

    def now(self) -> float:
        return time.monotonic() - self.zero

    def until(self, at_s: float) -> float:
        return max(0.0, at_s - self.now())
