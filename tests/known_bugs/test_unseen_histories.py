"""An old folder or a restored etcd that nothing within the cluster's reach shows to be old."""

import asyncio
import shutil
import signal

from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.cluster.control import log as control_log
from efface.cluster.control.calls import Beyond
from efface.cluster.etcd.calls import Standing
from tests.cluster.live import once, own_cluster, ticket
from tests.cluster.live import within as in_real_time
from tests.cluster.test_grown_founder import forget_own_notes, lose_machine
from tests.cluster.test_membership import admit, settled
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


@known_bug("older_folder_founds_again", strict=False)
def test_a_founders_folder_from_before_the_growth_founds_no_second_cluster(tmp_path):
    with own_cluster(tmp_path, 1, shards=1) as (nodes, _):
        for _ in range(2):
            admit(nodes, "add")
        settled(nodes, "n1", "n2", "n3")
        for node in 1, 2:
            nodes.signal(node, signal.SIGSTOP)
        lose_machine(nodes)
        forget_own_notes(nodes)
        shutil.rmtree(nodes.folder / "recovery")
        nodes.start(0)
        records = {"records": [ticket("r1", "ada")]}
        assert not in_real_time(15, lambda: once(nodes, "POST", "/v1/tenants/acme/records", records)[0] == 200)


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


@known_bug("paused_append_forks_log")
@simulated(shares_bundle=False, etcd_endpoints=["http://127.0.0.1:2379"])
async def test_a_node_that_is_paused_just_before_its_append_does_not_fork_a_restored_etcd(shop):
    world = shop.world
    await shop.store(record("a", "text", who="ada"))
    await asyncio.sleep(5)
    logs = {name: machine.ends[Address(name, "log")].process for name, machine in world.machines.items()}
    backup, ask = world.etcd.entries.tip.position, control_log.entries_beyond

    async def ask_and_pause(env, *arguments):
        found = await ask(env, *arguments)
        if env.node == "n3":
            control_log.entries_beyond, logs["n3"].pauses = ask, 1
            await asyncio.sleep(0)
        return found

    control_log.entries_beyond = ask_and_pause
    own_log = world.machines["n3"].ends[Address("n3", "log")].handlers[Beyond].__self__
    world.keep(world.loop.start(logs["n3"], attempt(own_log.propose([], here=True))))
    await reach("n3 to be paused", lambda: logs["n3"].pauses)
    await shop.through("n1").ask("put_settings", {"snapshot_keep": 30})
    need(world.etcd.entries.tip.position > backup, "an entry that n3 lacks")
    for name in "n1", "n2":
        logs[name].pauses += 1
    world.etcd.restore(backup)
    for name in "n3", "n1", "n2":
        world.loop.resume(logs[name])
        await asyncio.sleep(0.1)
    await shop.erase("ada")
    await asyncio.sleep(30)
    assert (await shop.ask("get_settings"))["snapshot_keep"] == 30
