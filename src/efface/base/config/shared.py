"""The settings that must be the same on all nodes. Files only seed them, and from then on the control log holds."""

import os
from collections.abc import Mapping
from typing import Any

import msgspec

from efface.base.config.settings import BOUNDS, PLACE_KEYS, NodeConfig, Settings, parse_settings

Value = bool | int | float | str

FIXED = ("encrypt", "stores", "tls")  # a node whose file differs on one of these does not run
CHANGEABLE = (
    "audit_pause_s",
    "builtin_workers",
    "bundle_lease_s",
    "bundle_mirrors",
    "deleted_keep_s",
    "evict_after_s",
    "nightly_at",
    "purge_interval_s",
    "refresh_after_s",
    "snapshot_interval_s",
    "snapshot_keep",
    "spread_at_chunks",
)
SHARED = (*FIXED, *PLACE_KEYS, *CHANGEABLE)


def in_file(config: NodeConfig) -> dict[str, Value]:
    return {name: getattr(config.settings, name) for name in SHARED} | config.written_places


def in_force(config: NodeConfig, shared: Mapping[str, Value]) -> Settings:
    """The node's own settings under the cluster's. A relative place starts at the node's folder."""
    values = {name: value for name, value in shared.items() if name in SHARED and name not in FIXED}
    for name in PLACE_KEYS:
        if name in values and "://" not in (place := str(values[name])):
            values[name] = os.path.normpath(config.folder / place)
    own = {name: getattr(config.settings, name) for name in BOUNDS}
    return msgspec.structs.replace(config.settings, **bounded(own | values))


def bounded(stored: Mapping[str, Any]) -> dict[str, Value]:
    """Each value, or the nearest to it within the bounds."""
    values = dict(stored)
    for name in values.keys() & BOUNDS.keys():
        least, most = BOUNDS[name]
        values[name] = min(max(values[name], least), most)
    return values


def conflicts(config: NodeConfig, shared: Mapping[str, Value]) -> list[str]:
    """The fixed settings on which the node's file differs."""
    return [name for name in FIXED if name in shared and shared[name] != getattr(config.settings, name)]


def parsed(given: Mapping[str, Value]) -> dict[str, Value]:
    """Checks values given as text or as themselves."""
    checked = parse_settings(given)
    return {name: getattr(checked, name) for name in given}
