"""Which tenants an overloaded serving process owes a turn. One batch is too small to show who is busy."""

from collections import Counter
from collections.abc import Iterable

HALF_LIFE_S = 1.0


class Favour:
    """The searches that each tenant has lately been served while others were late."""

    def __init__(self) -> None:
        self.served = Counter[str]()
        self._most, self._faded_s = 0, 0.0

    def count(self, tenants: Iterable[str], now_s: float) -> None:
        if halvings := int((now_s - self._faded_s) / HALF_LIFE_S):
            self.served = Counter(
                {tenant: left for tenant, count in self.served.items() if (left := count >> halvings)}
            )
            self._most, self._faded_s = self._most >> halvings, now_s
        for tenant in tenants:
            self.served[tenant] += 1
            self._most = max(self._most, self.served[tenant])

    def is_owed(self, tenant: str, ahead: int) -> bool:
        """Whether it has had under half as many as the busiest, even once those `ahead` are served."""
        return 2 * (self.served[tenant] + ahead) < self._most
