"""Copies an archive's objects to another place, for a move or a drill."""

from collections.abc import Iterable

from efface.bundle.stores.objects import ObjectStore
from efface.snapshots.sites import for_each


async def copy(source: ObjectStore, target: ObjectStore, names: Iterable[str]) -> list[str]:
    """Returns those that the source has. The target must be claimed, and may hold an old or unfinished copy."""

    async def copy_one(name: str) -> str | None:
        if (stored := await source.get(name)) is None:
            return None
        if (old := await target.get(name)) is None or old.data != stored.data:
            await target.replace(name, stored.data, old.tag if old else None)
        return name

    return [name for name in await for_each(names, copy_one) if name]
