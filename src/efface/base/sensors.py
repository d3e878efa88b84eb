"""What a process can measure of the machine that its node runs on. The simulation has sensors of its own."""

from typing import NamedTuple


class Totals(NamedTuple):
    """What all the processes of a node have used and waited for. Each number only rises."""

    cpu_s: float = 0.0
    core_wait_s: float = 0.0  # ready to run, with no core to run on
    stored_bytes: float = 0.0  # written to the disk
    sent_bytes: float = 0.0  # written to any file or socket
    sent_packets: float = 0.0  # of TCP, by all that share the node's network
    resent_packets: float = 0.0


class Sensors:
    """These belong to a machine on which nothing takes any time."""

    def totals(self) -> Totals:
        return Totals()

    def process_cpu_s(self) -> float:
        """The CPU time of all the calling process's threads."""
        return 0.0

    def spin(self, cpu_s: float) -> float:
        """Uses this much CPU time, and returns how long it had to wait for a core meanwhile."""
        return 0.0

    async def time_disk(self, is_heavy: bool) -> float:
        """How many seconds the disk needs to write and sync one page, or several large pieces, and read a page back."""
        return 0.0
