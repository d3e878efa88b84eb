"""Which control store a node follows. Each `efface cluster recover` makes a new one, and so begins an era.

The voters of the last one may only be cut off, and go on with a log of their own. So nodes of different eras do not
talk, except for their supervisors, which pass the newer era on.
"""

from msgspec import Struct


class Era(Struct, array_like=True, frozen=True):
    number: int = 0
    position: int = 0  # of its first entry in the control log
    previous: int = 0  # the number of the era of the entry before that

    @property
    def suffix(self) -> str:
        """For names in etcd."""
        return f"-era{self.number}" if self.number else ""
