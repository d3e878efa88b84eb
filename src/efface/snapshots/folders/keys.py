"""Combines the key shares in the folders. Any dealing will do, also one that the cluster has replaced or destroyed."""

import hashlib
from collections.abc import Iterable, Sequence

import msgspec

from efface.cluster.control import commands as c
from efface.cluster.keys import keeper
from efface.cluster.keys.replica_keys import derive
from efface.cluster.keys.vault import combine
from efface.engine.offline import Unreadable
from efface.snapshots.folders.inputs import Folder


class Keys:
    def __init__(self, folders: Sequence[Folder], entries: Iterable[c.Entry]) -> None:
        shares = {name: share for folder in folders for name, share in _shares_in(folder)}
        self._keys: dict[str, bytes] = {}
        self._derives: dict[str, bool] = {}  # of each secret that was ever dealt: false if release 0.1 made it
        opened: dict[tuple[str, int], list[c.OpenDealing]] = {}
        for entry in entries:
            for command in entry.commands:
                if isinstance(command, c.OpenDealing):  # one that is never confirmed may be of a key that was not used
                    opened.setdefault((command.secret, entry.position), []).append(command)
                elif isinstance(command, c.ConfirmDealing):
                    for dealing in opened.pop((command.secret, command.position), ()):
                        self._open(dealing, shares)
                elif isinstance(command, c.Deal):
                    self._open(command, shares)
                elif isinstance(command, c.Restored):  # which may have turned encryption off
                    self._derives.clear()

    def _open(self, dealing: c.OpenDealing | c.Deal, shares: dict[bytes, keeper.Share]) -> None:
        self._derives.setdefault(dealing.secret, isinstance(dealing, c.OpenDealing))
        for step in dealing.carried if isinstance(dealing, c.OpenDealing) else ():
            if step.source in shares:
                share = shares[step.source].carried_on([step])
                shares[share.hash] = share
        found = [shares[name] for name in dealing.share_hashes if name in shares]
        if len(found) >= dealing.threshold:
            self._keys[dealing.secret] = combine(found[: dealing.threshold])

    @property
    def are_in_use(self) -> bool:
        return bool(self._derives)

    def of_replica(self, node: str, incarnation: str, shard: int) -> bytes | None:
        """None with encryption off. Raises Unreadable if the shares are too few."""
        secret = f"node/{node}/{incarnation}"
        if not self.are_in_use:
            return None
        if key := self._keys.get(secret):
            return derive(key, shard) if self._derives[secret] else key
        if key := self._keys.get(f"{secret}/{shard}"):
            return key
        raise Unreadable("the folders hold too few shares of its key")


def _shares_in(folder: Folder) -> Iterable[tuple[bytes, keeper.Share]]:
    """A file is named by its hash, so a torn or corrupt one is simply missing."""
    for name in folder.disk.listdir(keeper.FOLDER):
        raw = folder.disk.read_file(f"{keeper.FOLDER}/{name}") or b""
        if (digest := hashlib.sha256(raw).digest()).hex() == name:
            yield digest, msgspec.msgpack.decode(raw, type=keeper.Share)
