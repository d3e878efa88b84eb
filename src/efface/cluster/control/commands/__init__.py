"""Everything that the control log can say. No command holds an id or content.

A proposal is appended at most once (proposals.py). But one that fails may have been appended, and its proposer may
propose it anew, so each command is either harmless to repeat or names the state that it expects and does nothing in
any other.
"""

# ruff: noqa: F403
from collections.abc import Iterable

import msgspec
from msgspec import Struct

from efface.base.errors import LaterFormat
from efface.base.versions import SPOKEN
from efface.bundle.tail import link_of as link_of
from efface.cluster.control.commands import (
    admin,
    erasures,
    holds,
    keys,
    nodes,
    recovery,
    requests,
    retention,
    shards,
    snapshots,
    tenants,
    upgrade,
)
from efface.cluster.control.commands.admin import *
from efface.cluster.control.commands.base import *
from efface.cluster.control.commands.erasures import *
from efface.cluster.control.commands.holds import *
from efface.cluster.control.commands.keys import *
from efface.cluster.control.commands.nodes import *
from efface.cluster.control.commands.recovery import *
from efface.cluster.control.commands.requests import *
from efface.cluster.control.commands.retention import *
from efface.cluster.control.commands.shards import *
from efface.cluster.control.commands.snapshots import *
from efface.cluster.control.commands.tenants import *
from efface.cluster.control.commands.upgrade import *

FORMAT = SPOKEN.newest  # the newest that this release reads

Command = (
    tenants.TenantCommand
    | erasures.ErasureCommand
    | shards.ShardCommand
    | nodes.NodeCommand
    | keys.KeyCommand
    | admin.AdminCommand
    | recovery.RecoveryCommand
    | snapshots.SnapshotCommand
    | upgrade.UpgradeCommand
    | retention.RetentionCommand
    | holds.HoldCommand
    | requests.OpenRequest
    | requests.UsesAliases
    | requests.LogAliases
)

# No restore or fork may take these back.
Irrevocable = (
    erasures.Erase
    | admin.RemoveToken
    | recovery.LogSubjects
    | recovery.LogReached
    | erasures.SetCustodian
    | erasures.ListLives
    | erasures.LogLowered
    | nodes.SetVersion
    | holds.PlaceHold
    | holds.Guard
    | holds.ReleaseHold
    | holds.Defer
    | requests.LogAliases
    | requests.OpenRequest
)


class Entry(Struct, array_like=True, frozen=True, omit_defaults=True):
    format: int
    position: int
    previous: bytes  # the link of the entry before
    at_ms: int  # by the appender's clock; shown to people, and no part of any safety argument
    author: int  # the appender's boot, so that no two nodes write the same bytes
    commands: list[Command]
    proposals: tuple[int, ...] = ()  # the ids of those that the commands came in


def is_applied(command: Command) -> bool:
    """Whether the cluster state takes it. A purge logs a `LogReached` for each of its tenants, thousands at once.
    Searches wait until their process has passed those, and only the local log and the ledger have a use for them."""
    return type(command) is not recovery.LogReached or command.is_rescued


def format_of(commands: Iterable[Command], version: int = SPOKEN.oldest) -> int:
    """Of an entry: the cluster's version, or a later one if nodes of that one could not read it."""
    return max(
        [version, *(each.version if type(each) is nodes.SetVersion else each.needed_version for each in commands)]
    )


encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Entry).decode


def decode(raw: bytes) -> Entry:
    try:
        entry = _decode(raw)
    except msgspec.ValidationError:  # as from a command that this release does not know
        require_known(msgspec.msgpack.decode(raw, type=_Versioned).format)
        raise
    require_known(entry.format)
    return entry


class _Versioned(Struct, array_like=True):
    format: int


def require_known(version: int) -> None:
    if not 1 <= version <= FORMAT:
        raise LaterFormat("the control log", version)
