"""The list of bystanders loses a person only in the purge of an erasure."""

from efface.cluster.etcd.calls import Standing
from tests.known_bugs.marks import known_bug
from tests.simulation.bundling import Backup, running_on
from tests.simulation.scripted import simulated, within
from tests.simulation.test_bystanders import list_ben_and_cy, listed


@known_bug("old_folders_list_again")
@simulated()
async def test_old_folders_that_are_trusted_list_no_erased_person_again(shop):
    ben, backup = await list_ben_and_cy(shop), Backup(shop.world)
    await shop.certificate(await shop.erase("ben"))
    for machine in shop.world.machines.values():
        machine.standing = Standing(trusted=True)
    running_on(shop.world, backup).__enter__()
    await shop.ask("get_record", id="r0")
    assert await within(300, lambda: ben not in listed(shop), 10)
