"""Tells from the settings alone that a cluster has been given nowhere to keep its backups."""

from collections.abc import Iterable, Mapping
from pathlib import PurePath

from efface.base.config.settings import PLACE_KEYS, Member


def unshared_places(members: Iterable[Member], written: Mapping[str, object]) -> str:
    """A warning, or nothing. A relative place lies beside each node's own folder, and so on its own machine."""
    machines = {member.machine for member in members}
    places = {name: str(written[name]) for name in PLACE_KEYS if name in written}
    local = [name for name, place in places.items() if "://" not in place and not PurePath(place).is_absolute()]
    if len(machines) < 2 or not local:
        return ""
    return (
        f"there are no backups, since the machines share no {' and no '.join(local)}. Give them a network folder or"
        " a bucket, with --set at `efface init` or later with `efface snapshot move`"
    )
