"""What all commands share. A command is stored as an array that starts with its tag, or else its class's name."""

from functools import cache
from typing import ClassVar

from msgspec import Struct, inspect


class Base(Struct, tag=True, array_like=True):
    since: ClassVar[int] = 1  # no node appends it before the cluster has this version

    @property
    def needed_version(self) -> int:
        needed = self.since
        for name, default, version in _later_fields(type(self)):
            if getattr(self, name) != default:
                needed = max(needed, version)
        return needed


@cache
def _later_fields(kind: type) -> list[tuple[str, object, int]]:
    """The name, default and version of each field that is marked by `versions.since`, and is no hint."""
    described = inspect.type_info(kind)
    assert isinstance(described, inspect.StructType)
    return [
        (field.name, field.default_factory() if callable(field.default_factory) else field.default, mark["since"])
        for field in described.fields
        if (mark := getattr(field.type, "extra", None)) and not mark["is_hint"]
    ]
