"""Restores a simulated cluster from copies of its data folders."""

from efface.base.config.settings import ConfigError
from tests.simulation import inspection, restoring
from tests.simulation.bundling import Backup


async def restore_folders(shop, *backups: Backup, **consent) -> None:
    """The cluster is lost at this instant, and calls then go to the restored one."""
    inputs = restoring.as_input(shop.world, *backups, **consent)
    restoring.destroy(shop.world)
    await restoring.restore(shop.clients, (None, 0), folders=inputs)
    await shop.settle()


async def refusal_of(shop, *backups: Backup, **consent) -> str:
    """It has left both places as they were."""
    restoring.destroy(shop.world)
    before = dict(shop.bundle.objects), dict(shop.archive.objects)
    try:
        await restore_folders(shop, *backups, **consent)
    except ConfigError as refusal:
        assert (shop.bundle.objects, shop.archive.objects) == before
        return str(refusal)
    raise AssertionError("the restore was not refused")


async def back_up_stopped(shop, node: str) -> Backup:
    """As the manual says: the node is stopped, copied and started."""
    process, service = (machine := shop.world.machines[node]).services[0]
    await shop.world.loop.start(process, service.hand_over())
    machine.kill()
    backup = only(Backup(shop.world), node)
    machine.start()
    await shop.settle()
    return backup


def only(backup: Backup, *nodes: str) -> Backup:
    part = Backup()
    part.images = {node: backup.images[node] for node in nodes}
    return part


def but(backup: Backup, *nodes: str) -> Backup:
    return only(backup, *(node for node in backup.images if node not in nodes))


def remains_on_disks(shop, *words: str) -> bool:
    return any(inspection.remains(machine, list(words)) for machine in shop.world.machines.values())
