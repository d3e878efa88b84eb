"""An old folder or a restored etcd that nothing within the cluster's reach shows to be old."""

from efface.cluster.etcd.calls import Standing
from tests.known_bugs.marks import known_bug
from tests.simulation.bundling import Backup
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


@known_bug("bare_majority_with_old_disk")
@simulated()
async def test_a_bare_majority_with_an_old_disk_misses_no_write(shop):
    n1, n2, _ = shop.world.machines.values()
    await shop.store(record("a", "text"))
    n2.kill()
    await shop.store(record("b", "text"))
    backup = Backup(shop.world)
    await shop.store(record("c", "text"))
    shop.lose("n3")
    n1.kill(power=True)
    n1.disk, n1.databases = backup.images["n1"]
    for machine in n1, n2:
        machine.standing = Standing(unvouched=True)
        machine.start()

    async def is_missing():
        return await shop.once("get_record", id="c") is None

    assert not await within(60, is_missing)
