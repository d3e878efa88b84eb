"""What all commands share. A command is stored as an array that starts with its class's name."""

from typing import ClassVar

from msgspec import Struct


class Base(Struct, tag=True, array_like=True):
    since: ClassVar[int] = 1  # no node appends it before all speak this version
