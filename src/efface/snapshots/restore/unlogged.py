"""Finds the subjects that records gained under a release that logged none. Only the later snapshots know of them.

It is for a cluster that was lost before the pass at its upgrade had logged them (upgrade/replicas.py).
"""

from collections import defaultdict
from functools import partial

from efface.base.config.settings import ConfigError
from efface.base.digests import united, unpack
from efface.base.items import Head, Kind
from efface.bundle.copies import Damaged
from efface.cluster.control import commands as c
from efface.shard.writes.subjects import in_commands
from efface.snapshots import slices
from efface.snapshots.format import content
from efface.snapshots.restore.remains import Remains
from efface.snapshots.section import Section


async def gained_subjects(remains: Remains, snapshot: str) -> list[c.LogSubjects]:
    """What the log must be told before this snapshot is loaded. A record may have changed its shard meanwhile."""
    if not _may_lack_some(remains, snapshot):
        return []
    seen, gained = defaultdict[bytes, dict[bytes, bytes]](dict), defaultdict[bytes, dict[bytes, bytes]](dict)

    async def compare(section: Section, tenant: bytes) -> None:
        keys = await section.key_file(tenant)
        for file in (file for file in keys.files if not file.artifacts):
            try:
                _note(await content.read_heads(section.site.content, file), seen[tenant], gained[tenant])
            except Damaged:
                slices.note_losses(section, tenant, keys, file)

    _require_a_later_one(remains, snapshot, await remains.each_slice(compare))
    return [c.LogSubjects(tenant, some, is_backdated=True) for tenant in gained for some in in_commands(gained[tenant])]


def may_be_lost(remains: Remains, snapshot: str) -> bool:
    """Whether a record may have gained a subject of whom nothing that is left knows."""
    return _may_lack_some(remains, snapshot) and not _since_upgrade(remains)


def _may_lack_some(remains: Remains, snapshot: str) -> bool:
    state = remains.state
    return not state.upgrade.has_logged_subjects and state.snapshots.by_id[snapshot].number <= remains.unlogged_through


def _since_upgrade(remains: Remains) -> list[int]:
    return [number for number in remains.catalog.ready if number > remains.unlogged_through]


def _note(heads: list[Head], seen: dict[bytes, bytes], gained: dict[bytes, bytes]) -> None:
    for head in heads:
        if head.kind is Kind.RECORD and not head.purged:
            earlier = seen.setdefault(head.key, head.subjects)
            if earlier != head.subjects and set(unpack(earlier)) != set(unpack(head.subjects)):
                seen[head.key] = gained[head.key] = united(earlier, head.subjects)


def _require_a_later_one(remains: Remains, snapshot: str, losses: list[c.Loss]) -> None:
    """If the cluster took any after its upgrade. What the chosen one has lost too hides no change."""

    def is_in(number: int, loss: c.Loss) -> bool:
        return loss.first <= number <= loss.last

    chosen = remains.state.snapshots.by_id[snapshot].number
    shared = {loss.name for loss in losses if is_in(chosen, loss)}
    losses = [loss for loss in losses if loss.name not in shared]
    later = _since_upgrade(remains)
    if later and all(any(map(partial(is_in, number), losses)) for number in later):
        raise ConfigError(
            f"{snapshot} was taken by a release that logged no subjects. Only the snapshots since the upgrade say whom"
            f" its records gained, and {remains.site.content.place} lacks files of each, so an erasure could miss a"
            " record. Give a newer copy of the snapshots, or a later one with --snapshot"
        )
