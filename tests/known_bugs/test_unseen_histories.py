"""An old folder or a restored etcd that nothing within the cluster's reach shows to be old."""

import shutil
import signal

from efface.cluster.etcd.calls import Standing
from tests.cluster.live import once, own_cluster, ticket
from tests.cluster.live import within as in_real_time
from tests.cluster.test_grown_founder import forget_own_notes, lose_machine
from tests.cluster.test_membership import admit, settled
from tests.known_bugs.marks import known_bug
from tests.simulation.bundling import Backup
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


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
