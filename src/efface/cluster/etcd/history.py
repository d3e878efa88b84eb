"""What a node knows of its past when its data folder is empty: that it has run, and whom to ask for today's voters.

Both are kept away from the data folder, so that a volume which is not mounted does not pass for that of a new node. The
node writes them beside its settings, and the commands that change the nodes write them into its folder in DIR.
"""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from efface.base.config.files import write_file
from efface.base.config.settings import Member, NodeConfig

PEERS_KEPT = 12


def had_data(config: NodeConfig) -> bool:
    return any(map(os.path.exists, _paths(config, "started")))


def note_data(config: NodeConfig) -> None:
    if not had_data(config):
        _write(config, "started", _HAS_RUN)


def known_peers(config: NodeConfig) -> list[Member]:
    """They are only asked, and any may be gone, so a damaged list counts as none."""
    found: list[Member] = []
    for path in _paths(config, "peers"):
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            found += msgspec.json.decode(path.read_bytes(), type=list[Member])
    return [member for member in dict.fromkeys(found) if member.name != config.me.name]


def note_peers(config: NodeConfig, peers: Sequence[Member]) -> None:
    _write(config, "peers", _listed(peers))


def introduce(config: NodeConfig, peers: Sequence[Member], has_run: bool) -> None:
    """Writes into the operator's copy of a node's folder, from which its machine may be rebuilt. Voters come first."""
    for kind, content in {"peers": _listed(peers), **({"started": _HAS_RUN} if has_run else {})}.items():
        if not (path := _paths(config, kind)[0]).exists() or path.read_bytes() != content:
            write_file(path, content, draft_suffix="introduced")  # the node may run from that very folder


_HAS_RUN = b"This node has had data, and never founds a cluster again.\n"


def _listed(peers: Sequence[Member]) -> bytes:
    return msgspec.json.encode(peers[:PEERS_KEPT]) + b"\n"


def _write(config: NodeConfig, kind: str, content: bytes) -> None:
    for path in _paths(config, kind):
        with contextlib.suppress(OSError):
            return write_file(path, content)
    return None


def _paths(config: NodeConfig, kind: str) -> list[Path]:
    """Beside its settings; or where those are read-only, as under systemd, in the cache that the unit gives it.

    Two restores may give their nodes the same names. Earlier releases did not tell those apart in the cache.
    """
    name, cache = f"{config.cluster_id}-{config.me.name}.{kind}", os.environ.get("XDG_CACHE_HOME")
    return [config.folder / name, *([Path(cache, f"{config.founding}-{name}"), Path(cache, name)] if cache else [])]
