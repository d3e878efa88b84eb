"""What must come true once the faults have ended: the cluster is whole, and owes nothing."""

import asyncio
from collections.abc import Callable
from functools import partial

from efface.base.errors import Unavailable
from efface.base.items import SET_ASIDE, Item, Kind, artifact_detail
from efface.cluster.control.placement import REPLICAS
from efface.engine.lineage.sources import declared_records, parent_numbers
from efface.engine.renewal import renewed
from efface.shard.writes.parents import awaited_by
from efface.snapshots.take.schedule import needs_repair
from tests.simulation import inspection
from tests.simulation.clients import Clients
from tests.simulation.history import NEVER
from tests.simulation.loop import Violation
from tests.simulation.world import World

PATIENCE_S = 400.0  # replicas that are reconciled are compared again only every five minutes
RECOVERY_S = 120.0  # as promised, for health and for the erasures


async def settle(clients: Clients, recipes: list[str], recovery_s: float = PATIENCE_S) -> None:
    """An outside worker with these recipes stays at work meanwhile."""
    world, obstacle, has_recovered = clients.world, None, False
    began_s = world.loop.now_s
    while (waited_s := world.loop.now_s - began_s) < (PATIENCE_S if has_recovered else recovery_s):
        try:
            if waited_s > recovery_s / 2 and not has_recovered:
                is_healthy = not unwhole(world) or (await world.ask("cluster")).healthy
                has_recovered = is_healthy and not await _open_erasure(clients)
            await _replace_lost_posts(clients)
            while jobs := await clients.lease(recipes, 5):
                for job in jobs:
                    await clients.complete(job)
            obstacle = (
                unwhole(world)
                or await _open_erasure(clients)
                or await clients.models.unfinished()
                or _disagreement(world)
                or await clients.remains()
                or await _missing(clients)
            )
        except Unavailable as failure:
            obstacle = f"a call fails: {failure}"
        if not obstacle:
            inspection.check_nothing_outside_custodians(world)
            clients.damaged.clear()
            world.note("SETTLED")
            return
        world.note(f"waiting: {obstacle}")
        await asyncio.sleep(2)
    raise Violation(f"progress: {obstacle}")


def owes_merges(world: World) -> bool:
    return any(shard.unmerged for shard in world.etcd.state.shards)


def has_lost_disks(world: World) -> bool:
    return any(holder.lost_counter for shard in world.etcd.state.shards for holder in shard.replicas.values())


def unwhole(world: World) -> str | None:
    state = world.etcd.state
    present = [name for name, machine in world.machines.items() if not machine.gone]
    for name, machine in world.machines.items():
        node = state.nodes.get(name)
        if node is None or node.state not in (("revoked", "removed") if machine.gone else ("active",)):
            return f"{name} is {node and node.state}"
        if node.stray_key or node.is_rotating:
            return f"{name} still has the key of its earlier disk, or one to rotate"
        ready = machine.disk_is_current and machine.services and all(s.ready() for _, s in machine.services.values())
        if not ready and not machine.gone:
            return f"{name} is not ready"
    for number, shard in enumerate(state.shards):
        wanted = set(shard.wanted)
        whole = len(wanted) == min(REPLICAS, len(present)) and wanted.issubset(present)
        if not whole or any(set(nodes) != wanted for nodes in (shard.trusted, shard.members, shard.holders)):
            return f"shard {number} is {shard}"
    if state.former_control or state.obsolete or len(state.usable_voters) < min(len(state.control), len(present)):
        return f"the control nodes are {state.control}, after {state.former_control}, with {state.obsolete} to destroy"
    if pending := [links.pending for links in state.links.values() if links.pending]:
        return f"links are pending: {pending}"
    snapshots = state.snapshots
    if snapshots.taking or snapshots.rebuilding or snapshots.moving or snapshots.trouble or needs_repair(snapshots):
        return f"the snapshots are {state.snapshots}"
    held = {share.hash for name in present for share in inspection.shares_on(world.machines[name].disk)}
    keepers = set(state.shareholders).intersection(present)
    for name in filter(state.living, state.dealings):
        if len(keepers) == len(state.shareholders) and not state.is_settled(name, keepers):
            return f"{name} has yet to be dealt to all"
        if not any(
            keepers <= state.sound_keepers(dealing)
            and all(
                share in held
                for who, share in zip(dealing.keepers, dealing.share_hashes, strict=True)
                if who in keepers
            )
            for dealing in state.living(name)
        ):
            return f"a keeper lacks its share of {name}"
    return None


async def _open_erasure(clients: Clients) -> str | None:
    for name, erasure in clients.history.erasures.items():
        if not erasure.id:
            await clients.erase(name)
        if not erasure.proved and (found := await clients.follow(erasure)).state != "complete":
            return f"the erasure of {name} waits on {found.waiting_on}"
    return None


async def _replace_lost_posts(clients: Clients) -> None:
    """As the manual asks, since their children stay set aside until then. Only a restore may lose a post."""
    world, history, state = clients.world, clients.history, clients.world.etcd.state
    for name in [name for name, posts in history.attempts.items() if history.restored_at and len(posts) > 1]:
        digest = world.digests.tenant(tenant := history.tenants[name])
        if digest not in state.tenants or unwhole(world):
            continue
        shard, key = state.tenants[digest].shards[0], world.digests.of(digest, "artifact", name)
        item = inspection.items_on(world.machines[state.shards[shard].primary], shard, digest).get(key)
        if item and item.body and (detail := artifact_detail(item.body.detail)).is_placeholder and detail.superseded_at:
            await clients.write([clients.draft(record := history.word("r", tenant), [history.word("u", tenant)])])
            await clients.post(name, [record])


def _disagreement(world: World) -> str | None:
    """Replicas that purge an item at different times may note different causes, and nothing else may differ."""

    def essence(item: Item | None) -> object:
        return (item.head.seqno, item.head.version, item.head.job, item.body) if item and item.head.purged else item

    state = world.etcd.state
    for digest, tenant in state.tenants.items():
        for shard in tenant.shards:
            held = {n: inspection.items_on(world.machines[n], shard, digest) for n in state.shards[shard].holders}
            if tenant.next_model_at:  # a finish or a cancellation rewrites no item, and each replica compacts by itself
                held = {n: {key: renewed(item, tenant) for key, item in items.items()} for n, items in held.items()}
            for key in sorted({key for items in held.values() for key in items}):
                copies = {name: items.get(key) for name, items in held.items()}
                first, *others = copies.values()
                if tenant.gone or any(essence(other) != essence(first) for other in others):
                    return f"the replicas of shard {shard} differ, or outlive their tenant: {copies}"
                has_job = first.head.job and first.head.kind is not Kind.REMOTE_RECORD
                if has_job and not _is_orphan(first, held, partial(_is_absent, world, digest)):
                    return f"a job is left in shard {shard}: {first}"
    return None


def _is_orphan(item: Item, held: dict[str, dict[bytes, Item]], is_absent: Callable[[bytes], bool]) -> bool:
    """An artifact whose build is set aside since it has no parent.

    Either it keeps its content and all its parents are gone for good, or all are records that it awaits and are absent.
    """
    if item.head.kind is not Kind.ARTIFACT or not item.head.job.startswith(SET_ASIDE):
        return False
    detail = artifact_detail(item.body.detail)
    if not declared_records(item):
        parents = [items[key] for items in held.values() for key, _ in detail.artifacts]
        return bool(item.body.chunks) and not any(one.body for one in parents)
    heads = (one.head for items in held.values() for one in items.values() if one.head.kind is not Kind.ARTIFACT)
    keys, numbers = {head.number: head.key for head in heads}, parent_numbers(item).tolist()
    are_awaited = not detail.artifacts and awaited_by(item) == numbers
    return are_awaited and all(number in keys and is_absent(keys[number]) for number in numbers)


def _is_absent(world: World, tenant: bytes, record: bytes) -> bool:
    """Whether its own shard has nothing of it, or only the subjects that a loss has left."""
    shard = world.etcd.state.tenants[tenant].shard_of(record)
    held = (inspection.items_on(world.machines[name], shard, tenant) for name in world.etcd.state.shards[shard].holders)
    return all(record not in items or items[record].head.is_lost for items in held)


async def _missing(clients: Clients) -> str | None:
    """Every node must find each record that was acknowledged, and each summary with a parent left."""
    history = clients.history
    wanted: dict[str, set[str]] = {}
    for name, record in history.records.items():
        if (shown := record.shown) > max((version for _, version in record.acknowledged), default=0):
            history.check_lasted(name, await clients.get_record(name), shown)
        if record.acknowledged and history.blocked(name) == NEVER and await clients.get_record(name):
            wanted.setdefault(record.tenant, set()).add(name)
    living = {name for records in wanted.values() for name in records}
    for tenant, records in wanted.items():
        if (status := await clients.post(history.word("a", tenant), sorted(records))) != "stored":
            return f"a summary of all living records of {tenant} is {status}"
    for name in history.posts:
        if await clients.get_artifact(name):
            wanted.setdefault(history.tenants[name], set()).add(name)
        elif history.must_exist(name, living):
            return f"the summary {name} has not come back"
    for tenant, names in wanted.items():
        for node in [name for name, machine in clients.world.machines.items() if not machine.gone]:
            hits = await clients.search(tenant, node, by_vector=True)
            if lacking := names - {hit.record or hit.artifact for hit in hits.hits}:
                return f"a search on {node} does not find {sorted(lacking)}"
    return None
