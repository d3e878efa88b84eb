"""Who should be a member of a shard next. Pure rules; the caller proposes the answer as a compare-and-swap."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from efface.cluster.control.commands import Configure
from efface.cluster.control.model import Shard, merged_from, without


class Look(NamedTuple):
    """What a primary, or an heir, knows besides the log."""

    silent: Collection[str] = ()  # members that do not answer
    reconciled: Collection[str] = ()  # members known to have every acknowledged write, itself among them
    available: Sequence[str] = ()  # nodes that are not members and could be, the best first
    unfit: Collection[str] = ()  # are not handed the lead
    slow: Collection[str] = ()  # nor are these, and no write waits for one if others will do
    unmerged: Collection[str] = ()  # may have writes that the members lack, and join until those are taken
    late: Collection[str] = ()  # members that may soon be silent


def steer(number: int, shard: Shard, me: str, min_disks: int, look: Look) -> Configure | None:
    """The members that `me` wants as the primary, or None for no change."""
    silent, reconciled, available, unfit, slow, unmerged, late = look
    caught_up = [node for node in shard.joining if node in reconciled and node not in silent]
    joining = [node for node in shard.joining if node not in reconciled and node not in silent]
    suspect = [node for node in shard.suspect if node not in reconciled]
    trusted = [node for node in (*shard.in_sync, *caught_up) if node not in suspect]

    # Writes wait rather than rest on one whole copy, whose loss would leave no replica that may lead.
    # And a primary that hears none of its backups may itself be the cause.
    for node in silent:
        if node in trusted and sum(other not in (*silent, *late) for other in trusted) >= min(2, min_disks):
            trusted.remove(node)
        elif node in suspect and trusted:
            suspect.remove(node)
    for node in reversed(list(trusted)):
        if node in slow and node != me and sum(other not in silent for other in trusted) > 2:
            trusted.remove(node)
            joining.append(node)

    joining += [node for node in available if node in (*shard.wanted, *merged_from(shard, min_disks), *unmerged)]
    for hindered in [*silent, *slow], silent:  # a slow spare is better than none
        for node in available:
            answering = sum(member not in hindered for member in (*trusted, *suspect, *joining))
            if answering < min_disks and node not in joining and node not in hindered:
                joining.append(node)

    primary, first, unfit = me, shard.wanted[0], [*unfit, *slow]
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


def heirs(shard: Shard, slow: Collection[str] = ()) -> list[str]:
    """Who may take over from a silent primary, in the order in which they try."""
    able = shard.trusted or shard.in_sync
    return sorted(without(able, shard.primary), key=lambda node: (node in slow, node not in shard.wanted))
