"""Tells that a cluster has been given no fit places to keep its backups."""

import os
from collections.abc import Iterable, Mapping
from pathlib import PurePath

from efface.base.config.settings import PLACE_KEYS, Member

DOES_NOT_JOIN = "it does not join until it sees"  # a new node's problem, which commands look for


def unshared_places(members: Iterable[Member], written: Mapping[str, object], shares_bundle: bool = False) -> str:
    """A warning, or nothing. A relative place lies beside each node's own folder, and so on its own machine.

    But nodes that have found one bundle in such a place have their folders side by side.
    """
    machines = {member.machine for member in members}
    places = {name: str(written[name]) for name in PLACE_KEYS if name in written}
    local = [name for name, place in places.items() if "://" not in place and not PurePath(place).is_absolute()]
    if len(machines) < 2 or not local or (shares_bundle and "bundle_path" in local):
        return ""
    cause = (
        f"since the machines share no {' and no '.join(local)}. Give them a network folder or a bucket, with --set at"
        " `efface init` or later with `efface snapshot move`"
    )
    return f"{'the cluster will take no data' if 'bundle_path' in local else 'there are no backups'}, {cause}"


def nesting(snapshot_dir: str, bundle_path: str) -> str:
    """A refusal, or nothing. It follows links, so it may hang where a place does."""
    if "://" in snapshot_dir + bundle_path:
        return ""
    outer, inner = map(os.path.realpath, (snapshot_dir, bundle_path))
    if not PurePath(inner).is_relative_to(outer):
        return ""
    return f"bundle_path leads to {inner}, and must lie outside snapshot_dir, so that a copy of that holds no keys"
