"""Whose a data folder is, and the fixed settings of its cluster. A node that does not fit them is refused at once.

Under another name it would take over that node's votes and replicas, and under other fixed settings it could not read
its files or reach its peers, which alone could tell it so.
"""

from collections.abc import Mapping
from pathlib import Path
from zlib import crc32

import msgspec
from msgspec import Struct

from efface.base.config import shared
from efface.base.config.settings import NODE_FILE, ConfigError, NodeConfig
from efface.base.disk import Disk

FILE = "owner.json"
FORMAT = 1


class _Owner(Struct):
    format: int
    cluster_id: str
    node: str
    fixed: dict[str, shared.Value]  # empty until the log has told them
    in_file: dict[str, shared.Value] = {}  # as first seen, or as last seen to agree with the log


class _Checked(Struct):
    crc32: int
    owner: msgspec.Raw


def _read(disk: Disk, data: Path) -> _Owner | None:
    """A damaged file counts as none, or one flipped bit would keep the rightful node down."""
    try:
        stored = msgspec.json.decode(disk.read_file(FILE) or b"", type=_Checked)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    if crc32(stored.owner) != stored.crc32:
        return None
    if (found := msgspec.json.decode(stored.owner)["format"]) != FORMAT:
        raise ConfigError(f"{data / FILE} has format {found}, and this release reads format {FORMAT}")
    return msgspec.json.decode(stored.owner, type=_Owner)


def record(disk: Disk, config: NodeConfig, settings: Mapping[str, shared.Value]) -> list[str]:
    """Returns the settings that have been edited in the node's file to no effect."""
    fixed = {name: settings[name] for name in shared.FIXED if name in settings}
    stored, in_file = _read(disk, config.data), shared.in_file(config)
    before = stored.in_file if stored else {}
    edited = {name: was for name, was in before.items() if in_file.get(name, was) not in (was, settings.get(name))}
    owner = _Owner(FORMAT, config.cluster_id, config.me.name, fixed, in_file | edited)
    if stored != owner:
        raw = msgspec.json.encode(owner)
        disk.write_file(FILE, msgspec.json.encode(_Checked(crc32(raw), msgspec.Raw(raw))))
    return list(edited)


def owner_of(disk: Disk, data: Path) -> tuple[str, str] | None:
    """The cluster and the node. The first releases did not record them."""
    return (owner.cluster_id, owner.node) if (owner := _read(disk, data)) else None


def knows_fixed(disk: Disk, config: NodeConfig) -> bool:
    owner = _read(disk, config.data)
    return bool(owner and owner.fixed)


def check(disk: Disk, config: NodeConfig) -> None:
    """Takes a folder that has no owner yet."""
    if (owner := _read(disk, config.data)) is None:
        record(disk, config, {})
        return
    if (owner.cluster_id, owner.node) != (config.cluster_id, config.me.name):
        whose = owner.node if owner.cluster_id == config.cluster_id else f"{owner.node} of another cluster"
        raise ConfigError(
            f"{config.data} holds the data of {whose}: start {config.me.name} on its own, or on an empty one"
        )
    for name in shared.conflicts(config, owner.fixed):
        value = msgspec.json.encode(owner.fixed[name]).decode()
        raise ConfigError(
            f"{name} is fixed for this cluster: put `{name} = {value}` back in {config.folder / NODE_FILE}"
        )
