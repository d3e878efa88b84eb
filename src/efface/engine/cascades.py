"""The records and remote records of one slice whose deletion has yet to reach artifacts (shard/jobs/cascading.py)."""

from efface.base.items import Cascade


class Cascades:
    __slots__ = ("revived", "unswept", "untold")

    def __init__(self) -> None:
        self.unswept: dict[bytes, int] = {}  # each with the version of its deletion
        self.untold: dict[bytes, int] = {}
        self.revived: dict[bytes, None] = {}  # those of the unswept that live again

    def __bool__(self) -> bool:
        return bool(self.unswept or self.untold)

    def __contains__(self, key: bytes) -> bool:
        return key in self.unswept or key in self.untold

    def add(self, key: bytes, cascade: Cascade, is_deleted: bool) -> None:
        if cascade.is_unswept:
            self.unswept[key] = cascade.version
            if not is_deleted:
                self.revived[key] = None
        if cascade.is_untold:
            self.untold[key] = cascade.version

    def discard(self, key: bytes) -> None:
        self.unswept.pop(key, None)
        self.untold.pop(key, None)
        self.revived.pop(key, None)
