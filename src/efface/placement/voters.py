"""Which nodes should vote. A pure function of the state and of absences."""

from collections import Counter
from collections.abc import Collection, Mapping

from efface.base.config.voters import voter_count
from efface.cluster.control import commands as c
from efface.cluster.control.placement import ranked
from efface.cluster.control.state import ClusterState
from efface.cluster.etcd.process import ROOM_BYTES

# Longer than a restart takes. Passing a vote on copies next to nothing, so it does not wait for `evict_after_s`.
AWAY_S = 20.0


def next_change(
    state: ClusterState,
    away_s: Mapping[str, float],
    lost: Collection[str],
    sick: Collection[str] = (),
    spare_bytes: Mapping[str, int] | None = None,
) -> c.ChangeControl | None:
    """One step towards the right number of voters, all of them staying, and evenly over the zones.

    A node whose disk etcd would fill is the last choice, since its shards would then take no writes. It votes only if
    a majority of all nodes might otherwise hold no majority of the voters.
    """
    count, control = voter_count(state.size), state.control
    stay = [name for name in state.members if state.usable(name) and name not in lost and away_s.get(name, 0) < AWAY_S]
    going = [name for name in control if name not in stay]
    beside = [state.nodes[name].member for name in control if name in stay]
    others = [state.nodes[name].member for name in stay if name not in (*control, *away_s, *state.awaited)]
    is_needed = len(control) < count or any(
        name not in state.members or (state.outnumbers_voters and (name in lost or name not in sick)) for name in going
    )
    if spare_bytes is not None:
        unreported = 0 if going and not is_needed else ROOM_BYTES  # a new leader has yet to hear from all
        others = [one for one in others if spare_bytes.get(one.name, unreported) >= ROOM_BYTES] or others * is_needed
    best = tuple(member.name for member in ranked(others, beside, {})[:1])
    zones = Counter(member.zone for member in beside)
    crowded = sorted(beside, key=lambda member: zones[member.zone])[-1:]
    calm = not any(name in away_s for name in control)
    if len(control) > count:
        out = (going or [name for name in control if name in away_s] or [crowded[0].name])[-1]
        after = tuple(name for name in control if name != out)
    elif best and going:
        after = tuple(name for name in control if name != going[0]) + best
    elif best and calm and len(control) < count:
        after = control + best + _third(state, best[0], away_s)
    elif best and calm and zones[state.nodes[best[0]].member.zone] + 1 < zones[crowded[0].zone]:
        after = tuple(name for name in control if name != crowded[0].name) + best
    else:
        return None
    return c.ChangeControl(control, after)


def kept_for_lack_of_room(
    state: ClusterState,
    away_s: Mapping[str, float],
    lost: Collection[str],
    sick: Collection[str],
    spare_bytes: Mapping[str, int],
) -> str | None:
    """A voter that is gone, and that another node would relieve if it had room for etcd."""
    roomy = next_change(state, away_s, lost, sick)
    if roomy is None or next_change(state, away_s, lost, sick, spare_bytes):
        return None
    relieved = (name for name in roomy.before if name not in roomy.after)
    return next((name for name in relieved if name in away_s or not state.usable(name)), None)


def _third(state: ClusterState, second: str, away_s: Collection[str]) -> tuple[str, ...]:
    """One voter becomes three at once. If they were two, the second's crash would leave nobody to add the third."""
    if len(state.control) > 1:
        return ()
    rest = [
        name for name in state.members if state.usable(name) and name not in (*state.control, second, *state.awaited)
    ]
    return tuple(sorted(rest, key=away_s.__contains__)[:1])
