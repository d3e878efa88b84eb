"""What a node's processes get of the cores."""

from typing import NamedTuple


class CoreUse(NamedTuple):
    """Summed over the processes, since it was last asked for."""

    ran_s: float = 0.0
    waited_s: float = 0.0  # ready to run, with no core
    cores: int = 1  # that they may run on
