"""What a run changed, and when: the writes that were stored, and the erasures."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from efface.bench.people import people_starts
from efface.bench.workload import Workload


@dataclass(frozen=True)
class Write:
    """One call that was acknowledged. `version` is that of its first record, or 0 if that was refused as erased."""

    call: int
    tenant: int
    version: int
    sent_s: float
    acknowledged_s: float


@dataclass
class History:
    writes: list[Write] = field(default_factory=list)
    erasures: dict[int, tuple[float, float]] = field(default_factory=dict)  # By person: due, and acknowledged.

    def last_calls(self, workload: Workload) -> list[int]:
        """The calls whose records no other call has replaced."""
        in_order = sorted(self.writes, key=lambda write: write.version)
        return list({int(workload.numbers_written(write.call)[0]): write.call for write in in_order}.values())

    def by_tenant(self, workload: Workload) -> defaultdict[int, "History"]:
        """Without the writes that were refused."""
        histories: defaultdict[int, History] = defaultdict(History)
        for write in self.writes:
            if write.version:
                histories[write.tenant].writes.append(write)
        tenants = np.searchsorted(people_starts(workload), list(self.erasures), side="right") - 1
        for tenant, (person, times) in zip(tenants.tolist(), self.erasures.items(), strict=True):
            histories[tenant].erasures[person] = times
        return histories
