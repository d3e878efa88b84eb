"""Who should be a member of a shard next. Pure rules; the caller proposes the answer as a compare-and-swap."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from efface.cluster.control.commands import Configure
from efface.cluster.control.model import Shard, merged_from, without
from efface.cluster.control.placement import REPLICAS
from efface.cluster.control.state import ClusterState


class Look(NamedTuple):
    """What a primary, or an heir, knows besides the log."""

    silent: Collection[str] = ()  # members that do not answer
    caught_up: Collection[str] = ()  # members known to have every acknowledged write, the primary among them
    available: Sequence[str] = ()  # nodes that are not members and could be, the best first
    unfit: Collection[str] = ()  # nodes that are not handed the lead
    slow: Collection[str] = ()  # nor are these, and no write waits for one of them if others will do
    unmerged: Collection[str] = ()  # holders that may have writes which the members lack
    late: Collection[str] = ()  # members that may soon be silent
    out_of_space: Collection[str] = ()  # members and available nodes that have room only for new writes
    has_found_room: bool = False  # a member that the log marks as out of space has room, so the log must be told
    awaited: Collection[str] = ()  # members for which writes wait though they may be slow


def needed(shard: Shard, min_disks: int, unmerged: Collection[str] = ()) -> list[str]:
    """The nodes that are taken on even if there are enough disks for a write.

    Where two disks are enough for that, a replica that is on its way to another node is still the third copy.
    """
    is_short = min_disks < REPLICAS and len(shard.trusted) < len(shard.wanted)
    donors = shard.holders if is_short else ()
    return list(dict.fromkeys([*shard.wanted, *merged_from(shard, min_disks), *unmerged, *donors]))


def awaited(state: ClusterState, shard: Shard, copied: Collection[str]) -> list[str]:
    """The wanted nodes, while some work can end only once all of them are trusted. `copied` have had their copy.

    A replica or its key is given up only then, so writes wait for a slow node during that last step, and not while
    the copies are made. From five nodes up, a replica that is merely unwanted stays as the slow node's spare.
    """

    def is_going(name: str) -> bool:
        node, is_unwanted = state.nodes[name], name not in shard.wanted and state.min_disks < REPLICAS
        return name not in state.absences.marks and (is_unwanted or node.leaving or node.is_rotating or node.stray_key)

    ready = [node for node in shard.wanted if node in (*shard.trusted, *copied)]
    is_last_step = len(ready) == len(shard.wanted) and any(map(is_going, shard.holders))
    return ready if is_last_step or state.snapshots.rebuilding else []


def steer(number: int, shard: Shard, me: str, min_disks: int, look: Look) -> Configure | None:
    """The members that `me` wants as the primary, or None for no change."""
    silent, keeps = look.silent, needed(shard, min_disks, look.unmerged)
    # Writes go on without a learner until the log says that it is one no more. Only then can it have them all.
    whole = [node for node in look.caught_up if node not in (*silent, *shard.learners)]
    joining = [node for node in shard.joining if node not in (*whole, *silent)]
    suspect = [node for node in shard.suspect if node not in look.caught_up]
    trusted = [node for node in shard.members if node in (*shard.in_sync, *whole) and node not in suspect]

    # Writes wait rather than rest on one whole copy, whose loss would leave no replica that may lead.
    # And a primary that no backup answers in time may itself be the cause.
    can_spare = sum(node not in (*silent, *look.late) for node in trusted) >= min(2, min_disks)
    trusted = [node for node in trusted if not (can_spare and node in silent)]
    suspect = [node for node in suspect if not (trusted and node in silent)]

    def has_disks(but: Collection[str]) -> bool:
        return sum(node not in (*silent, *but) for node in (*trusted, *suspect, *joining)) >= min_disks

    joining += [node for node in look.available if node in keeps]
    # A spare that is slow or out of space is better than none.
    for passed_over in (*look.slow, *look.out_of_space), look.slow, ():
        for node in look.available:
            if not has_disks(passed_over) and node not in (*joining, *passed_over):
                joining.append(node)

    for node in look.out_of_space:
        if node in joining and node not in keeps and has_disks([node, *look.slow]):
            joining.remove(node)

    learners: list[str] = []
    for node in (
        each for each in (*joining, *suspect, *trusted) if each in look.slow and each not in (me, *look.awaited)
    ):
        if has_disks(out := [*learners, node]) and sum(other not in (*silent, *out) for other in trusted) >= 2:
            is_idle_spare = node in joining and node not in (*keeps, *shard.learners)
            trusted, suspect, joining = (list(without(tuple(some), node)) for some in (trusted, suspect, joining))
            learners += [] if is_idle_spare else [node]

    # A spare that is not needed gets no copy, so it would never sign. It must not wait for a learner to be trusted.
    is_placed, stay = all(node in (*whole, *learners) for node in shard.wanted), (me, *shard.wanted, *look.unmerged)
    for node in (each for each in (*joining, *learners, *trusted[::-1] * is_placed) if each not in stay):
        sound = [other for other in trusted if other in whole and other not in (node, *look.slow)]
        if len(sound) >= REPLICAS:
            trusted, joining, learners = (list(without(tuple(some), node)) for some in (trusted, joining, learners))

    primary, first, shunned = me, shard.wanted[0], (*look.unfit, *look.slow)
    if all(node in trusted and node in whole for node in shard.wanted):
        others = (*trusted, *suspect, *joining, *learners)
        if len(shard.wanted) >= min_disks and not any(node in look.unmerged for node in others):
            trusted, suspect, joining, learners = list(shard.wanted), [], [], []
            primary = min(shard.wanted, key=lambda node: (node in shunned, node not in (first, me)))
    elif first in shard.trusted and first in whole and first not in shunned:
        primary = first

    in_sync, joining = (*trusted, *suspect), joining + learners
    before = map(set, (shard.in_sync, shard.joining, shard.suspect, shard.learners))
    is_same = primary == shard.primary and [*before] == [set(in_sync), set(joining), set(suspect), set(learners)]
    if is_same and not look.has_found_room:
        return None
    return Configure(number, shard.epoch, primary, in_sync, tuple(joining), tuple(suspect), tuple(learners))


def heirs(shard: Shard, shunned: Collection[str] = ()) -> list[str]:
    """Who may take over from the primary, in the order in which they try."""
    able = without(shard.trusted or shard.in_sync, shard.primary)
    return sorted(able, key=lambda node: (node in shunned, node not in shard.wanted))
