"""What `efface status` and the metrics say about the backups. It needs no leader, so no fault of one can silence it."""

from collections.abc import Iterator

from efface.base.ages import Age
from efface.base.config.places import unshared_places
from efface.cluster.control import write_backups
from efface.cluster.control.follower import StateFollower
from efface.proof.documents import rfc3339
from efface.snapshots.election import Election
from efface.snapshots.take import schedule

FALLBACK_SHOWN_MS = 24 * 3600 * 1000
UNCOPIED = "until the next snapshot is ready, some writes are only on their shards' three disks"


class Outlook:
    def __init__(self, follower: StateFollower, election: Election) -> None:
        self._env, self._state, self._snapshots = follower.env, follower.state, follower.state.snapshots
        self._election, self._age = election, Age()

    def update(self, founded_ms: int) -> None:
        env, snapshots, notices = self._env, self._snapshots, self._env.notices
        whole_ms = [snapshot.at_ms for snapshot in snapshots.by_id.values() if snapshot.is_whole]
        age_s = self._age.seconds(whole_ms[-1] if whole_ms else founded_ms, env.wall_ms())
        env.metrics["efface_snapshot_age_seconds"] = age_s if whole_ms or env.settings.snapshot_interval_s else 0
        env.metrics["efface_snapshots_damaged"] = len(self._damaged())
        is_control = env.node in self._state.usable_voters
        for post, found in ((notices.problem, self._problems()), (notices.warning, self._warnings())):
            for name, text in found.items():
                if text and is_control:
                    post(name, text)
                else:
                    notices.clear(name)

    def _damaged(self) -> list[str]:
        return [name for name, snapshot in self._snapshots.by_id.items() if snapshot.damage]

    def _fallbacks(self) -> Iterator[str]:
        for shard, one in self._state.losses.fallbacks.items():
            if self._env.wall_ms() < one.found_ms + FALLBACK_SHOWN_MS:
                writes = f"its writes since {rfc3339(one.whole_at_ms)}" if one.whole_at_ms else "all its writes"
                yield f"shard {shard} was given up, and its snapshot was damaged: send {writes} again"

    def _lacks_base(self) -> bool:
        snapshots = self._snapshots
        is_behind = snapshots.newest_current < snapshots.least_base
        return is_behind and self._state.size >= write_backups.LEAST_NODES and write_backups.need_snapshot(self._state)

    def _problems(self) -> dict[str, str]:
        election, has_archive = self._election, self._snapshots.marker
        return {
            "snapshots_unwritable": election.unwritable and f"cannot lead the snapshots: {election.unwritable}",
            "snapshots_unseen": election.blindness if has_archive and election.unseen else "",
            "snapshot_awaited": UNCOPIED if self._lacks_base() else "",
            "snapshot_repair": (
                "the newest snapshot is damaged, and has yet to be replaced"
                if schedule.needs_repair(self._snapshots)
                else ""
            ),
        }

    def _warnings(self) -> dict[str, str]:
        snapshots, election, damaged = self._snapshots, self._election, ", ".join(self._damaged())
        ended = [snapshot for snapshot in snapshots.by_id.values() if snapshot.state != "running"]
        failure = ended[-1].detail if ended else ""
        members = [node.member for node in self._state.nodes.values() if not node.leaving]
        unshared = unshared_places(members, self._state.settings.values, shares_bundle=self._state.bundle.shared)
        return {
            "snapshots_unshared": "" if snapshots.marker else unshared,
            "snapshots_out_of_sight": election.blindness if snapshots.marker and not election.unseen else "",
            "snapshot_failed": failure and f"the last snapshot failed: {failure}",
            "snapshots_damaged": damaged and f"damaged snapshots: {damaged}; see `efface snapshot list`",
            "refill_damaged": "; ".join(self._fallbacks()),
            "drill": (
                "this cluster is a drill: an export of another's data, which no erasure there reaches and no"
                " certificate covers. Destroy it afterwards"
                if snapshots.is_drill
                else ""
            ),
        }
