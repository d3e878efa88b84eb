"""When the next automatic snapshot is due, and which automatic ones have been outlived. Pure rules."""

from efface.base.config.settings import Settings
from efface.cluster.control import commands as c
from efface.cluster.control.snapshots import Snapshots

RETRY_FAILED_S = 3600.0


def due(snapshots: Snapshots, settings: Settings, founded_ms: int, now_ms: int) -> list[c.Command]:
    """Snapshots that somebody asked for stay until somebody deletes them."""
    automatic = {name: snapshot for name, snapshot in snapshots.by_id.items() if snapshot.scheduled}
    commands: list[c.Command] = []
    for state in ("ready", "failed"):
        outlived = [name for name, snapshot in automatic.items() if snapshot.state == state][: -settings.snapshot_keep]
        commands += [c.DeleteSnapshot(name, None) for name in outlived if not snapshots.in_use(name)]
    wait_s = settings.snapshot_interval_s
    if automatic and list(automatic.values())[-1].state == "failed":
        wait_s = min(wait_s, RETRY_FAILED_S)
    last_ms = snapshots.last_scheduled_ms or founded_ms
    if wait_s and not snapshots.taking and not snapshots.restoring and now_ms >= last_ms + wait_s * 1000:
        commands.append(c.TakeSnapshot(f"auto-{snapshots.taken + 1}", now_ms, None))
    return commands
