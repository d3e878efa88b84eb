"""The locks by which nodes on one host see that another holds a lease."""

from efface.base.presence import Presence


class SimulatedPresence(Presence):
    def __init__(self, machine: bytes, everyone: list["SimulatedPresence"]) -> None:
        """A machine called `clone of X` looks like X, and shares neither its locks nor its later traces."""
        self._machine, self._everyone, self.generations = machine, everyone, set[int]()
        self.host, self.trace = machine.removeprefix(b"clone of "), b"start %d" % len(everyone)
        self._is_open = True
        everyone.append(self)

    def has_trace(self, trace: bytes) -> bool:
        return any(other.trace == trace and other._machine == self._machine for other in self._everyone)

    def hold(self, generation: int) -> None:
        self.generations.add(generation)

    def release(self) -> None:
        self.generations.clear()

    def is_vacant(self, generation: int) -> bool:
        others = (other for other in self._everyone if other._machine == self._machine and other is not self)
        return all(held > generation for other in others if other._is_open for held in other.generations)

    def close(self) -> None:
        self._is_open = False
