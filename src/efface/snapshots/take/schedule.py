"""When the next automatic snapshot is due, and which automatic ones have been outlived. Pure rules."""

from itertools import takewhile

from efface.base.config.settings import Settings
from efface.cluster.control import commands as c
from efface.cluster.control.snapshots import Snapshot, Snapshots

FIRST_S, SECOND_S = 60.0, 3600.0  # before a new cluster's first two, so that its first day is not left without any
RETRY_S = 5.0  # four times as long after each further one that is not whole
RETRY_MAX_S = 3600.0
FAILURES_KEPT = 7


def due(snapshots: Snapshots, settings: Settings, since_last_s: float, now_ms: int, founded_ms: int) -> list[c.Command]:
    """`since_last_s` counts from the last automatic snapshot, or from the founding."""
    commands: list[c.Command] = [c.DeleteSnapshot(name, None) for name in _outlived(snapshots, settings.snapshot_keep)]
    if since_last_s >= _wait_s(snapshots, settings, founded_ms) and not (snapshots.taking or snapshots.restoring):
        commands.append(c.TakeSnapshot(f"auto-{snapshots.taken + 1}", now_ms, None))
    return commands


def interim(snapshots: Snapshots, now_ms: int) -> list[c.Command]:
    """For write backups that need a snapshot.

    None is begun while deleting every snapshot may be the operator's way out.
    """
    if snapshots.taking or snapshots.restoring or snapshots.moving or snapshots.trouble:
        return []
    failed = [one for one in _unsound(snapshots) if one.is_interim]
    if failed and abs(now_ms - failed[0].at_ms) < 1000 * _retry_s(len(failed)):
        return []
    return [snapshots.next_interim(now_ms)]


def keeps_markers(snapshots: Snapshots, settings: Settings, now_ms: int) -> bool:
    """Whether an interim one is to be replaced, since no marker of a later deletion is forgotten while it stays."""
    oldest = next((one for one in snapshots.by_id.values() if one.state == "ready"), None)
    if not (oldest and oldest.is_interim and oldest.number == snapshots.newest_current):
        return False
    return now_ms - oldest.at_ms > 1000 * max(settings.deleted_keep_s, FIRST_S)


def _unsound(snapshots: Snapshots) -> list[Snapshot]:
    """Those since the last whole one, the newest first."""
    return list(takewhile(lambda snapshot: not snapshot.is_whole, reversed(snapshots.by_id.values())))


def _retry_s(tries: int) -> float:
    return min(RETRY_S * 4.0 ** min(max(tries - 1, 0), FAILURES_KEPT), RETRY_MAX_S)


def needs_repair(snapshots: Snapshots) -> bool:
    """Whether the snapshot that a restore or a give-up would choose is damaged."""
    ready = [snapshot for snapshot in snapshots.by_id.values() if snapshot.state == "ready"]
    current = [snapshot for snapshot in ready if snapshot.number not in snapshots.rolled_back]
    return not all(snapshot.is_whole for snapshot in ready[-1:] + current[-1:])


def _wait_s(snapshots: Snapshots, settings: Settings, founded_ms: int) -> float:
    """Damage is repaired by a new snapshot, even where none is scheduled."""
    wait_s = settings.snapshot_interval_s or float("inf")
    tries = sum(snapshot.scheduled and not snapshot.is_interim for snapshot in _unsound(snapshots))
    if needs_repair(snapshots) or (tries and settings.snapshot_interval_s):
        return min(wait_s, _retry_s(tries))
    if settings.snapshot_interval_s and snapshots.last_scheduled_ms < founded_ms + 1000 * SECOND_S:
        return min(wait_s, SECOND_S if snapshots.last_scheduled_ms else FIRST_S)
    return wait_s


def _outlived(snapshots: Snapshots, keep: int) -> list[str]:
    """Snapshots that somebody asked for stay until somebody deletes them. Only whole ones push a ready one out.

    An interim one goes once any later one is whole.
    """
    automatic = {name: snapshot for name, snapshot in snapshots.by_id.items() if snapshot.scheduled}
    whole = [snapshot.number for snapshot in automatic.values() if snapshot.is_whole and not snapshot.is_interim]
    oldest, oldest_interim = whole[-keep] if len(whole) >= keep else 0, snapshots.newest_current
    ready = [
        name
        for name, snapshot in automatic.items()
        if snapshot.state == "ready" and snapshot.number < (oldest_interim if snapshot.is_interim else oldest)
    ]
    failed = [name for name, snapshot in automatic.items() if snapshot.state == "failed"][:-FAILURES_KEPT]
    return [name for name in ready + failed if not (snapshots.in_use(name) or snapshots.is_last_base(name))]
