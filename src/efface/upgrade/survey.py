"""Reads from the control log what earlier releases have left to be mended."""

from collections import Counter
from collections.abc import AsyncIterator, Callable, Mapping
from itertools import takewhile

from efface.base.tasks import paced
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.state import ClusterState
from efface.cluster.etcd.rollback_counters import LEAP

LOGS_SUBJECTS = 2  # the first format in whose time a record's new subjects were logged
LOGS_TRUST = 3  # the same of starts on the operator's word. From then on, too, no rebuild put moved records back
NEEDS_NO_PASS = 4
ENTRIES_A_STEP = 64


def needs_pass(log: LocalLog) -> bool:
    return next(log.entries(0)).format < NEEDS_NO_PASS


def has_all_rollback_counters(state: ClusterState) -> bool:
    return all(node.speaks >= LOGS_TRUST for name, node in state.nodes.items() if node.started and state.usable(name))


async def survey(
    log: LocalLog, state: ClusterState, proven_by: Callable[[int, int], int], now_ms: int, heard: Mapping[str, int]
) -> c.Upgraded:
    """`proven_by` gives the position through which all erasures were complete at an entry's position and time.
    `heard` has the last rollback counters that the nodes heard of each other.

    A start on old folders forked the log, and what the bundle had beyond them was then logged again, with no mark.
    So a start counts as made after all subjects that were logged until the bundle is known to have had it.
    """
    then, swapped, starts = ClusterState(), dict[str, int](), list[tuple[int, int, int]]()
    unbundled_start, sound = 0, await _sound_starts(log, state.position, heard)
    async for entry in _entries_while(log, lambda entry: entry.format < LOGS_TRUST):
        then.position = entry.position
        for command in entry.commands:
            if isinstance(command, c.Restarted) and (node := then.nodes.get(command.node)) and node.boot:
                if command.unvouched and entry.position not in sound.get(command.node, ()):
                    whole_since = max(then.losses.latest_at, starts[-1][1] if starts else 0)
                    starts.append((whole_since, entry.position, proven_by(entry.position, entry.at_ms)))
                    unbundled_start = entry.position
                # The first release did not log that the node went on with its key on another disk.
                if entry.format < LOGS_SUBJECTS and command.old_disk and not command.stray_key:
                    swapped[command.node] = node.incarnation
            elif isinstance(command, c.Bundled) and command.position >= unbundled_start:
                unbundled_start = 0
            elif isinstance(command, c.LogSubjects | c.LogReached) and unbundled_start and then.bundle.shared:
                starts[-1] = starts[-1][0], entry.position, starts[-1][2]
            then.apply(command)
    return c.Upgraded(
        at_ms=now_ms,
        lacks_subjects=next(log.entries(0)).format < LOGS_SUBJECTS,
        swapped={name: number for name, number in swapped.items() if f"node/{name}/{number}" in state.dealings},
        unvouched_starts=starts,
        strays_through=then.position,
        was_always_sealed=state.snapshots.inherits_plain and await _was_always_sealed(log, state),
    )


async def _sound_starts(log: LocalLog, end: int, heard: Mapping[str, int]) -> dict[str, range]:
    """By node, the positions at which a start that nobody vouched for has lost nothing.

    1d888f0 logged a start with a bare majority just like one on the operator's word. But only the second made the
    disk's rollback counter leap, as its first start and each change of its disk did, and later releases log that
    counter. A bare majority loses writes only if a replica is revoked before it has been merged.

    One change may be logged by several starts, so it counts once the node has gone on. `old_disk` alone is no change,
    since a node that leaves a fork says that too.
    """
    then, through, lost_at = ClusterState(), dict[str, int](), 0
    changes, changing, with_counter = Counter[str](), set[str](), set[str]()
    async for entry in _entries_while(log, lambda entry: entry.position <= end):
        then.position = entry.position
        for command in entry.commands:
            match command:
                case c.Restarted(old_disk=True) if command.stray_key or command.lost_counter:
                    changing.add(command.node)
                case c.Restarted(old_disk=False) | c.Rejoin() if command.node in changing:
                    changing.remove(command.node)
                    changes[command.node] += 1
                case c.Revoke() | c.RevokeReplicas() if any(command.node in shard.unmerged for shard in then.shards):
                    lost_at = entry.position
            if isinstance(command, c.Restarted) and command.rollback_counter:
                with_counter.add(command.node)
                if (
                    not (command.trusted or command.old_disk)
                    and command.rollback_counter // LEAP == 1 + changes[command.node]
                ):
                    through[command.node] = entry.position
            then.apply(command)
    through |= {node: end for node in heard.keys() - with_counter if heard[node] // LEAP == 1 + changes[node]}
    return {node: range(lost_at + 1, position + 1) for node, position in through.items()}


async def _was_always_sealed(log: LocalLog, state: ClusterState) -> bool:
    """Whether every cluster that a restore has replaced encrypted. Only such a cluster deals keys."""
    has_dealt = False
    async for entry in _entries_while(log, lambda entry: entry.position <= state.snapshots.restored_at):
        for command in entry.commands:
            if isinstance(command, c.Restored):
                if not has_dealt:
                    return False
                has_dealt = False
            has_dealt |= isinstance(command, c.Deal | c.OpenDealing) and bool(command.keepers)
    return True


async def _entries_while(log: LocalLog, holds: Callable[[c.Entry], bool]) -> AsyncIterator[c.Entry]:
    async for entries in paced(takewhile(holds, log.entries(0)), ENTRIES_A_STEP):
        for entry in entries:
            yield entry
