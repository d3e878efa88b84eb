"""Reads back what a shard's recovery manifest lists, while the replicas can still make a damaged object again."""

from itertools import count

from efface.base.tasks import attempt
from efface.bundle.recovery_records import recovery_segment_of
from efface.shard.recovery.manifest_writer import ManifestWriter

READ_BACK_S = 30.0
NEW_A_ROUND, AGAIN_A_ROUND = 128, 8  # objects, of about a megabyte at most


class ReadBack:
    def __init__(self, shard: int, manifest_writer: ManifestWriter) -> None:
        self._shard, self._manifest_writer = shard, manifest_writer
        self._read_at: dict[bytes, int] = {}
        self._reads = count()

    async def find_damage(self) -> bool:
        """One round. The next tidying replaces what it finds, and notices for itself what is missing."""
        writer = self._manifest_writer
        listed = writer.held.keys
        self._read_at = {key: at for key, at in self._read_at.items() if key in listed}
        writer.damaged &= listed
        new, again = sorted(listed - self._read_at.keys()), sorted(self._read_at, key=self._read_at.__getitem__)
        for key in [*new[:NEW_A_ROUND], *again[:AGAIN_A_ROUND]]:
            self._read_at[key], name = next(self._reads), recovery_segment_of(self._shard, key)
            stored = writer.held.checked(key, await attempt(writer.access.read(self._shard, name)))
            if stored and not stored.data and key in writer.held.keys:
                writer.note_damage(name)
                writer.damaged.add(key)
        return bool(writer.damaged)
