"""Each replica is sealed under a key of its own, derived from its node's.

Only the node's key is dealt, as long as all its replicas share one fate. When a lost node holds the last copy of one
shard, that replica's key is dealt by itself, and the node's can then be destroyed (cluster/control/revocation.py).
"""

import hmac

from msgspec import Struct

from efface.base.disk import Disk, parent
from efface.cluster.control.model import Node
from efface.cluster.keys.vault import Vault

FOLDER = "shards"


def manifest_of(folder: str) -> str:
    """Where a replica's folder has its manifest (engine/storage/manifest.py), or a folder of replicas has theirs."""
    return f"control/{folder}"


def remove_replicas(disk: Disk, path: str) -> None:
    """Durably deletes a replica's folder, or a folder of replicas. The manifests go first."""
    for each in manifest_of(path), path:
        if disk.is_folder(each):
            disk.remove_tree(each)
        else:
            disk.remove(each)
            disk.sync_folder(parent(each))


def missing_replicas(disk: Disk, shards: int) -> tuple[int, ...]:
    """The shards of which the disk has no folder."""
    folders = filter(disk.is_folder, (f"{FOLDER}/{name}" for name in disk.listdir(FOLDER)))
    held = {name for folder in folders for name in disk.listdir(folder)}
    return tuple(number for number in range(shards) if str(number) not in held)


def has_lost_replicas(disk: Disk) -> bool:
    """Whether a manifest lists a segment, and no replica is here. Only a segment's entry begins with a tenant."""
    folders = filter(disk.is_folder, (f"{manifest_of(FOLDER)}/{name}" for name in disk.listdir(manifest_of(FOLDER))))
    manifests = (disk.read_file(f"{folder}/{name}") or b"" for folder in folders for name in disk.listdir(folder))
    return not disk.listdir(FOLDER) and any(
        any(raw[at : at + 16]) for raw in manifests for at in range(0, len(raw), 32)
    )


def derive(node_key: bytes, shard: int) -> bytes:
    return hmac.digest(node_key, b"efface-replica-key-1/%d" % shard, "sha256")


class DataKey(Struct, array_like=True):
    key: bytes | None  # None with encryption off
    incarnation: int
    derives: bool  # false for a key of release 0.1, which seals every replica itself
    kept: dict[int, tuple[bytes, int]]  # by shard: keys that have outlived an earlier incarnation, with its number

    def of(self, shard: int) -> tuple[bytes | None, str]:
        """The key of a replica, and the folder in which it has its own."""
        own = derive(self.key, shard) if self.key and self.derives else self.key
        key, incarnation = self.kept.get(shard, (own, self.incarnation))
        return key, f"{FOLDER}/{incarnation}"


async def set_aside(vault: Vault, node: Node, shards: tuple[int, ...]) -> None:
    """Deals the keys of these replicas of another node, so that they outlive the node's own."""
    names = {shard: node.secret_of(shard) for shard in shards if shard not in node.kept}
    key = await vault.open(node.secret) if names else b""
    for shard, name in names.items():
        await vault.adopt(name, derive(key, shard))
