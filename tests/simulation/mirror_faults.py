"""What befalls the mirrors of the recovery log, beside a schedule's other faults."""

import asyncio
import contextlib
import random
from collections.abc import Iterator

from efface.base.errors import Refused
from efface.base.tasks import attempt, insist
from efface.bundle.recovery_log.gate import GATE, decode
from efface.bundle.stores.objects import Stored
from efface.bundle.tail import Bundle
from tests.simulation.archive import SlowStore
from tests.simulation.archive_faults import Impaired
from tests.simulation.world import World


@contextlib.contextmanager
def place_away(world: World, place: str, *nodes: str, how: str = "failing") -> Iterator[None]:
    """For these nodes, or for all: it gives errors, hangs, is read-only, or is an empty mount point."""
    instead = SlowStore(place, world.random)
    instead.trouble = float(how == "failing")
    mount = Impaired(world.stores[place], how == "hanging") if how in ("hanging", "read-only") else instead
    if how == "hanging":
        mount.get = mount.names = mount.reread = mount.swap
    machines = [world.machines[name] for name in nodes or world.machines]
    for machine in machines:
        machine.mounts[place] = mount
    try:
        yield
    finally:
        mount.is_over = True
        for machine in machines:
            if machine.mounts.get(place) is mount:
                del machine.mounts[place]


def unsettled(world: World) -> str | None:
    """Until all that the cluster was founded with count, and only those."""
    known, wanted = world.etcd.state.bundle.mirrors, world.config.settings.mirrors
    if not known.is_settled or sorted(known.written.values()) != sorted(wanted):
        return f"the mirrors are {known}"
    for mark, place in known.written.items():
        data = (store := world.stores[place]).objects.get(GATE)
        gate = decode(Bundle.of(world.config, store), Stored(data, "")) if data else None
        if not gate or gate.mirror != mark:  # an emptied mirror gets a new gate before the log has its mark
            return f"{place} has the gate {gate}, and {mark} counts"
    return None


async def upset_mirrors(world: World, duration_s: float) -> None:
    rng, end_s = random.Random(f"mirrors {world.seed} {world.loop.now_s}"), world.loop.now_s + duration_s
    places, given = world.config.settings.mirrors, world.config.settings.bundle_mirrors

    async def set_mirrors(value: str) -> None:
        with contextlib.suppress(Refused):
            await world.ask("put_settings", request={"bundle_mirrors": value})

    def counts_both() -> bool:
        return len(world.etcd.state.bundle.mirrors.written) == 2

    is_setting_fixed = True
    while places and world.loop.now_s < end_s:
        store, lasts_s = world.stores[place := rng.choice(places)], rng.choice((1, 4, 10))
        kind = rng.choice(("calm", "failing", "hanging", "read-only", "unmounted", "emptied", "put back", "dropped"))
        world.note(f"FAULT mirror {place}: {kind}")
        older, is_setting_fixed = dict(store.objects), is_setting_fixed and kind != "dropped"
        counted_both, decided_at = counts_both(), world.etcd.state.bundle.decided_at
        if kind == "dropped":
            await attempt(set_mirrors(",".join(other for other in places if other != place)))
        with contextlib.ExitStack() as stack:
            if kind in ("failing", "hanging", "read-only", "unmounted"):
                nodes = rng.sample(list(world.machines), rng.choice((1, len(world.machines))))
                stack.enter_context(place_away(world, place, *nodes, how=kind))
            await asyncio.sleep(lasts_s)
        if counted_both and is_setting_fixed and world.etcd.state.bundle.decided_at == decided_at:
            assert counts_both(), f"a fault of {place} has changed the quorum"
        if kind in ("emptied", "put back"):
            store.objects = older if kind == "put back" else {}
        if kind == "dropped":
            await insist(lambda: set_mirrors(given))
