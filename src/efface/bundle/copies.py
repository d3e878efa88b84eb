"""What many rows depend on is stored twice in its object, so that damage in one spot costs nothing."""

import contextlib
from collections.abc import Callable
from typing import TypeVar

from efface.bundle.stores.objects import ArchiveError

T = TypeVar("T")


class Damaged(ArchiveError):
    """The store answered, and the object is missing or not what was written. Asking again will not help."""

    def __init__(self, name: str, how: str = "damaged") -> None:
        super().__init__(f"{name} is {how}")
        self.name = name


def twice(data: bytes) -> bytes:
    return data + data


def is_twice(data: bytes) -> bool:
    return data[: len(data) // 2] == data[len(data) // 2 :]


def either(name: str, data: bytes, decode: Callable[[bytes], T]) -> T:
    """Decodes whichever copy is sound. Earlier formats have only one."""
    for copy in (slice(len(data) // 2), slice(len(data) // 2, None), slice(None)):
        with contextlib.suppress(ArchiveError):
            return decode(data[copy])
    raise Damaged(name)
