"""Where a restored node finds the lost cluster's log.

It lies in the node's folder. But it grows with every erasure, and a Kubernetes Secret holds only 1 MiB. So a folder may
have just its digest, and the operator then copies the log next to the data folder.
"""

import hashlib
import time
from collections.abc import Callable
from pathlib import Path

from efface.base.config.settings import NodeConfig

FILE = "restore.log"
DIGEST_FILE = "restore.sha256"
POLL_S = 1.0


def digest(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest().encode()


def find(config: NodeConfig) -> Path | None:
    """None if the node needs none."""
    if (config.folder / DIGEST_FILE).exists():
        return config.data.parent / FILE
    return path if (path := config.folder / FILE).exists() else None


def await_copy(config: NodeConfig, tell: Callable[[str], object]) -> None:
    """Without the whole of it, the nodes would found an empty cluster, or one that has forgotten erasures."""
    told = ""
    while lack := _lack(config):
        if lack != told:
            tell(f"{config.me.name} waits for the {FILE} that `efface restore` wrote: {(told := lack)}.")
        time.sleep(POLL_S)


def _lack(config: NodeConfig) -> str:
    try:
        wanted = (config.folder / DIGEST_FILE).read_bytes()
    except FileNotFoundError:
        return ""
    path = config.data.parent / FILE
    try:
        return "" if digest(path) == wanted else f"{path} is incomplete, or from another restore"
    except OSError as error:
        return f"{path}: {error.strerror}"
