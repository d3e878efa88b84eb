"""Who should be a member of a shard next. Pure rules; the caller proposes the answer as a compare-and-swap."""

from collections.abc import Collection, Sequence

from efface.cluster.control.commands import Configure
from efface.cluster.control.model import Shard, merged_from


def steer(
    number: int,
    shard: Shard,
    me: str,
    min_disks: int,
    silent: Collection[str],
    reconciled: Collection[str],
    available: Sequence[str],
    unfit: Collection[str] = (),
    unmerged: Collection[str] = (),
) -> Configure | None:
    """The members that `me` wants as the primary, or None for no change.

    `silent` members do not answer. `reconciled` ones, `me` among them, are known to have every acknowledged write.
    `available` nodes are not members and could be, the best first. `unfit` ones are not handed the lead.
    `unmerged` ones may have writes that the members lack, and join until those are taken, wanted or not.
    """
    caught_up = [node for node in shard.joining if node in reconciled and node not in silent]
    joining = [node for node in shard.joining if node not in reconciled and node not in silent]
    suspect = [node for node in shard.suspect if node not in reconciled]
    trusted = [node for node in (*shard.in_sync, *caught_up) if node not in suspect]

    # Writes wait rather than rest on one whole copy, whose loss would leave no replica that may lead.
    for node in silent:
        if node in trusted and len(trusted) > min(2, min_disks):
            trusted.remove(node)
        elif node in suspect and trusted:
            suspect.remove(node)

    joining += [node for node in available if node in (*shard.wanted, *merged_from(shard, min_disks), *unmerged)]
    for node in available:
        answering = sum(member not in silent for member in (*trusted, *suspect, *joining))
        if answering < min_disks and node not in joining:
            joining.append(node)

    primary, first = me, shard.wanted[0]
    if all(node in trusted and node in reconciled and node not in silent for node in shard.wanted):
        if len(shard.wanted) >= min_disks and not any(node in unmerged for node in (*trusted, *suspect, *joining)):
            trusted, suspect, joining = list(shard.wanted), [], []
            primary = min(shard.wanted, key=lambda node: (node in unfit, node not in (first, me)))
    elif first in shard.trusted and first in reconciled and first not in silent and first not in unfit:
        primary = first

    in_sync = (*trusted, *suspect)
    unchanged = (shard.primary, set(shard.in_sync), set(shard.joining), set(shard.suspect))
    if (primary, set(in_sync), set(joining), set(suspect)) == unchanged:
        return None
    return Configure(number, shard.epoch, primary, in_sync, tuple(joining), tuple(suspect))


def heirs(shard: Shard) -> list[str]:
    """Who may take over from a silent primary, in the order in which they try."""
    able = shard.trusted or shard.in_sync
    return sorted((node for node in able if node != shard.primary), key=lambda node: node not in shard.wanted)
