"""Shards that are lost, and what giving one up does. Rules of the cluster state.

A shard that is given up begins again on the nodes that are up. Whatever they hold of it passes the door again, and so
does the newest snapshot. Only then does any take a role, and all are merged. Records that have moved to it since
the snapshot are in other shards' files, and come last, through its primary. It serves once it has them. Its former
holders stay custodians until they are revoked. If the snapshot turns out to be damaged, all of this is done again with
the one before it, and with what has been loaded.

A *lossless* give-up needs no operator (models/lost_shards.py). Its primary ends the merge only if it has read every
acknowledged write (shard/recovery/completeness.py). Until then no holder is revoked, and each new attempt is lossless
too.
"""

from collections.abc import Container

from efface.cluster.control import commands as c
from efface.cluster.control.fields import StateFields
from efface.cluster.control.holders import Doubt, Event
from efface.cluster.control.losses import Fallback, Unproven
from efface.cluster.control.merge_partial import STRIKES_ALL_SINCE, have_all_writes
from efface.cluster.control.model import Shard, merged_from, without
from efface.cluster.control.snapshots import LOSSES_KEPT, OUTDATED, GivingUp, Reload, Snapshot


def is_emptied(state: StateFields, number: int) -> bool:
    """Whether every disk of some write may be empty, old, damaged or revoked. A merge would pass for a repair."""
    if (shard := state.shards[number]).trusted:
        return False
    lacking, merged = set(shard.doubted(Doubt.LACKING)), merged_from(shard, state.min_disks)
    others = [name for name in merged if name not in lacking]
    if number not in state.losses.merging_partial:  # whose members never had all, so that only the sets can tell
        if not lacking.issuperset(shard.in_sync):
            return False
        are_few = len(merged) - len(others) < state.min_disks and number not in state.losses.depleted
        if are_few and any(name in shard.wanted for name in others):
            return False  # each write is on more disks than have lost anything
    # A former replica and a spare may. A loss strikes a node from the sets, so it was put in these after its last.
    undamaged = set(merged).difference(shard.doubted(Doubt.INCOMPLETE))
    if have_all_writes(state, number, undamaged if state.version >= STRIKES_ALL_SINCE else others):
        return False
    return any(number in tenant.shards and not tenant.gone for tenant in state.tenants.values())


def is_lost(state: StateFields, number: int, away: Container[str]) -> bool:
    """Whether the members that are up cannot make the shard whole."""
    if (shard := state.shards[number]).trusted:
        return all(name in away for name in shard.trusted)
    if is_emptied(state, number):
        return True
    return any(name in away and state.usable(name) for name in merged_from(shard, state.min_disks))


def best_snapshot(state: StateFields, shard: int) -> str:
    """One with damage to the shard's tenants would lose them more quietly than an older one that has none.

    One that a restore has rolled back is taken only in place of nothing.
    """

    def rank(name: str) -> tuple[bool, bool, int]:
        snapshot = known.by_id[name]
        return snapshot.number not in known.rolled_back, _is_whole_for(state, snapshot, shard), snapshot.number

    known = state.snapshots
    return max(filter(known.is_ready, known.by_id), key=rank, default="")


def whole_number(state: StateFields, shard: int, name: str) -> int:
    """0 for a snapshot that lacks some of the shard's items, or has writes that a restore has undone."""
    known = state.snapshots
    is_whole = known.is_ready(name) and _is_whole_for(state, known.by_id[name], shard)
    return known.by_id[name].number if is_whole and known.by_id[name].number not in known.rolled_back else 0


def needs_proof(state: StateFields, number: int) -> bool:
    """Whether only the snapshot and the bundle can show that a lossless give-up is one."""
    unproven = state.losses.unproven.get(number)
    return unproven is not None and set(unproven.whole).isdisjoint(state.shards[number].in_sync)


def fallback(state: StateFields, shard: int, loaded: Snapshot) -> str | None:
    """None if the shard has got all of this snapshot. Otherwise the one before it, or "" if there is none."""
    known = state.snapshots
    if loaded.damage.keys() <= {OUTDATED} or _is_whole_for(state, loaded, shard):
        return None
    undone = known.rolled_back + loaded.rolled_back
    older = (name for name, one in known.by_id.items() if one.number < loaded.number and one.number not in undone)
    return max(filter(known.is_ready, older), key=lambda name: known.by_id[name].number, default="")


def _is_whole_for(state: StateFields, snapshot: Snapshot, shard: int) -> bool:
    tenants = [state.tenants.get(loss.tenant) for loss in snapshot.damage.values()]
    return len(tenants) < LOSSES_KEPT and all(tenant and shard not in tenant.shards for tenant in tenants)


def give_up(state: StateFields, command: c.GiveUp) -> None:
    shard, snapshots = state.shards[command.shard], state.snapshots
    nodes = tuple(dict.fromkeys(command.nodes + command.copies))
    if shard.epoch != command.epoch or not all(map(state.usable, nodes)) or snapshots.restoring:
        return
    if command.snapshot and not snapshots.is_ready(command.snapshot):
        return
    state.shards[command.shard] = shard.begun_again(state.next_term(), nodes, command.nodes)
    snapshots.reloads[command.shard] = Reload(state.position, command.snapshot, nodes)
    earlier = snapshots.given_up.get(command.shard)  # the cluster itself may begin a reload again
    snapshots.given_up[command.shard] = GivingUp(
        command.request or (earlier.request if earlier else ""),
        command.snapshot,
        command.is_lossless or snapshots.is_made_whole(command.snapshot, command.shard),
    )
    state.reload([command.shard])
    if not command.is_lossless:
        state.retention.pause(state.tenants, command.shard, state.position)
        state.bundle.accept_loss(command.shard, shard.term, state.version)
    unproven = state.losses.unproven.pop(command.shard, None)
    if command.is_lossless:
        _begin_proof(state, command, shard, unproven.whole if unproven else shard.trusted)
    elif command.damage_found_ms:
        older = snapshots.by_id.get(command.snapshot)
        state.losses.fallbacks[command.shard] = Fallback(command.damage_found_ms, older.at_ms if older else 0)


def _begin_proof(state: StateFields, command: c.GiveUp, before: Shard, whole: tuple[str, ...]) -> None:
    """Those that return later are merged too, in case the bundle has lost its last entries without a trace."""
    number, members = command.shard, state.shards[command.shard].members
    whole = tuple(name for name in whole if name not in before.doubted(Doubt.LACKING))
    state.losses.unproven[number] = Unproven(whole_number(state, number, command.snapshot), whole)
    state.note(number, Event.OWE_MERGE, (name for name in (*before.in_sync, *before.unmerged) if name not in members))


def end_proof(state: StateFields, number: int) -> None:
    if state.shards[number].trusted and number not in state.snapshots.reloads:
        state.losses.unproven.pop(number, None)


def end_restore(state: StateFields) -> None:
    """If it has kept the write backups, each shard has yet to get the records that have moved to it
    since the snapshot.
    """
    snapshots = state.snapshots
    if (loaded := snapshots.by_id.get(snapshots.restoring)) and snapshots.write_backup_markers:
        for number in sorted({number for key in loaded.ranges for number in state.tenants[key].shards}):
            snapshots.reloads[number] = Reload(state.position, snapshots.restoring, (), is_loaded=True)
    snapshots.restoring = ""


def advance(state: StateFields, command: c.Emptied | c.Reloaded) -> None:
    reloads = state.snapshots.reloads
    if (reload := reloads.get(command.shard)) and reload.position == command.given_up_at:
        is_unloaded = isinstance(command, c.Reloaded) and not state.snapshots.is_ready(reload.snapshot)
        if is_unloaded and command.shard in state.losses.unproven:
            return
        if isinstance(command, c.Emptied):
            reload.unemptied = without(reload.unemptied, command.node)
        if isinstance(command, c.Reloaded) and command.lacks_moved:
            reload.is_loaded = True
        elif not reload.unemptied and (isinstance(command, c.Reloaded) or not reload.snapshot):
            del reloads[command.shard]
            end_proof(state, command.shard)
