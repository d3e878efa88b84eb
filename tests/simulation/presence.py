"""The locks by which nodes on one host see that another holds a lease."""

from efface.base.presence import Presence


class SimulatedPresence(Presence):
    def __init__(self, host: bytes, everyone: list["SimulatedPresence"]) -> None:
        self.host, self._everyone, self.generations = host, everyone, set[int]()
        everyone.append(self)

    def hold(self, generation: int) -> None:
        self.generations.add(generation)

    def release(self) -> None:
        self.generations.clear()

    def is_vacant(self, generation: int) -> bool:
        others = (other for other in self._everyone if other.host == self.host and other is not self)
        return all(held > generation for other in others for held in other.generations)

    def close(self) -> None:
        if self in self._everyone:
            self._everyone.remove(self)
