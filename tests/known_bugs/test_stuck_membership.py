"""A change of members sticks, or a node cannot return."""

import asyncio
import tomllib

from efface.base.config.settings import load
from tests.known_bugs.live import efface, own_cluster
from tests.known_bugs.live import within as in_real_time
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import reach, simulated, within
from tests.simulation.plain import record


@known_bug("third_node_and_one_crash")
@simulated(nodes=2)
async def test_a_crash_as_the_third_node_starts_leaves_a_majority(shop):
    await shop.store(record("r1", "text", who="ada"))
    (await shop.admit()).start()
    await reach("n3 to start", lambda: shop.world.etcd.state.nodes["n3"].state != "added", 0.001)
    shop.lose("n2")
    await asyncio.sleep(10)
    assert await within(60, lambda: shop.try_to_erase("ada")), shop.world.etcd.state.control


@known_bug("added_while_one_is_dead_keeps_keys")
@simulated(shards=2)
async def test_nodes_that_are_added_while_one_is_dead_can_destroy_keys(shop):
    await shop.store(record("r1", "text", who="ada"))
    await shop.spread(2)
    shop.lose("n3")
    for _ in range(2):
        (await shop.admit()).start()
    await reach("n4 and n5 to vote", lambda: {"n1", "n4", "n5"} <= set(shop.world.etcd.state.control))
    await asyncio.sleep(10)
    shop.lose("n2")
    await shop.ask("put_settings", {"evict_after_s": 15})
    status = await shop.status_after(180, await shop.erase("ada"))
    assert status.state == "complete", status.waiting_on


@known_bug("replace_deletes_before_copy")
@simulated(shards=4)
async def test_replace_copies_each_replica_before_it_drops_one(shop):
    await shop.spread(4)
    await shop.store(*(record(f"r{n}", "text") for n in range(200)))
    new, copies = await shop.admit(replaces="n1"), set()
    await asyncio.sleep(5)
    new.start()

    def is_removed():
        copies.update(len(shard.in_sync) for shard in shop.shards)
        return shop.world.etcd.state.nodes["n1"].state == "removed"

    await reach("n1 to be removed", is_removed, 0.005)
    assert min(copies) >= 3


@known_bug("lone_node_gives_no_certificate")
@simulated(nodes=1)
async def test_nodes_that_never_started_hold_up_no_certificate(shop):
    await shop.store(record("r1", "text", who="ada"))
    for _ in range(2):
        await shop.admit()
    status = await shop.status_after(60, await shop.erase("ada"))
    need(status.state == "complete", "the erasure to complete")
    assert await within(60, lambda: shop.once("certificate", id=status.id))


def replace(nodes, name, address=None):
    return efface(nodes, "cluster", "replace", nodes.folder, name, address or nodes.reserve(), "--yes")


def listed_urls(nodes):
    return set(tomllib.loads(nodes.client_toml.read_text())["urls"])


@known_bug("replace_after_add_replaces_nothing", strict=False)
def test_replace_after_add_removes_the_old_node_or_refuses(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, client):
        need(efface(nodes, "cluster", "add", nodes.folder, address := nodes.reserve()).exit_code == 0, "a new node")
        if replace(nodes, "n1", address).exit_code == 0:
            nodes.configs.append(load(nodes.folder / "n4"))
            nodes.start(3)
            nodes.wait_ready()
            assert in_real_time(15, lambda: ("n1", "active") not in [(n.name, n.state) for n in client.cluster().nodes])


@known_bug("replacing_all_leaves_no_url", strict=False)
def test_the_client_file_keeps_a_running_node_while_all_are_replaced(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, _):
        for name in "n1", "n2", "n3":
            replace(nodes, name)
        assert listed_urls(nodes) & set(nodes.urls)


@known_bug("cancelled_replace_forgets_node", strict=False)
def test_a_replace_that_is_called_off_keeps_the_old_node(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, _):
        need(replace(nodes, "n1").exit_code == 0, "a new node")
        if efface(nodes, "cluster", "remove", nodes.folder, "n4", "--yes").exit_code == 0:
            assert listed_urls(nodes) == set(nodes.urls)
