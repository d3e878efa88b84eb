"""etcd keeps two log files of a fixed size. It deletes the spare one as it stops, and makes it again as it starts."""

from efface.base.disk import Disk

FOLDER = "etcd/raft/member/wal"
FILE_BYTES = 64_000_000


def lacking_bytes(disk: Disk) -> int:
    """The room that looks free, and that this node's etcd member is about to take back."""
    names = disk.listdir(FOLDER)
    return FILE_BYTES if names and not any(name.endswith(".tmp") for name in names) else 0
