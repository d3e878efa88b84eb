"""Damage to a node's own small files is not believed."""

import os

from efface.cluster.etcd.binary import find_etcd
from efface.engine.storage.layout import slot_offset
from tests.cluster.live import once, own_cluster, ticket, within
from tests.set_up import need

PAGE, FRAME_HEADER, WAL_HEADER, INDEX_LEAF = 4096, 24, 32, 10  # of SQLite
INDEX_HASHES_AT = 16384  # the second half of the first block of `*-shm`


def comes_back(nodes, node):
    nodes.start(node)
    within(45, lambda: nodes.exited() or once(nodes, "GET", "/readyz", node=node)[0] == 200)
    return once(nodes, "GET", "/readyz", node=node)[0] == 200


def flip(path, at, bit=1):
    with path.open("r+b") as file:
        file.seek(at)
        [byte] = file.read(1)
        file.seek(at)
        file.write(bytes([byte ^ bit]))


def test_a_flipped_bit_in_the_write_ahead_log_lets_no_erased_person_back(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, client):
        client.put_records("shop", [ticket("r", "ada")])
        primary = nodes.urls.index(client.get_tenant("shop").urls[0])
        digest = bytes.fromhex(client.erase("shop", "ada").wait(60)[0].id)
        content = (path := nodes.data(primary) / "control/log.db-wal").read_bytes()
        pages = range(WAL_HEADER + FRAME_HEADER, len(content), FRAME_HEADER + PAGE)
        holding = [at for at in pages if content[at] == INDEX_LEAF and digest in content[at : at + PAGE]]
        flip(path, content.index(digest, need(holding, "the tombstone in that file")[-1]) + 15)
        assert not within(15, lambda: client.put_records("shop", [ticket("late", "ada")])[0].status == "stored", 1)


def test_damage_to_the_index_of_the_write_ahead_log_lets_no_erased_person_back(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, client):
        client.put_records("shop", [ticket("r", "ada")])
        primary = nodes.urls.index(client.get_tenant("shop").urls[0])
        client.erase("shop", "ada").wait(60)
        with os.fdopen(os.open(nodes.data(primary) / "control/log.db-shm", os.O_RDWR | os.O_CREAT), "r+b") as file:
            file.seek(INDEX_HASHES_AT)
            file.write(bytes(INDEX_HASHES_AT))
        assert client.put_records("shop", [ticket("late", "ada")])[0].status == "erased"


def test_a_node_with_a_zeroed_block_in_its_log_comes_back(tmp_path):
    def last_pages_of_the_state():
        content = path.read_bytes()
        pages = ((at, content[at : at + PAGE]) for at in range(PAGE, len(content), PAGE))
        return [at for at, page in pages if page.startswith(bytes(4)) and b"losses" in page]

    with own_cluster(tmp_path, 3) as (nodes, client):
        path = nodes.data(2) / "control/log.db"
        for number in range(60):  # so that the saved state takes more than a page
            client.put_tenant(f"shop{number}", shards=1)
        within(20, last_pages_of_the_state)
        nodes.stop(2)
        with path.open("r+b") as file:
            file.seek(need(last_pages_of_the_state(), "a saved state")[-1])
            file.write(bytes(PAGE))
        assert comes_back(nodes, 2)


def test_a_node_with_a_flipped_bit_in_its_note_of_etcds_version_comes_back(tmp_path):
    with own_cluster(tmp_path, 3, shards=1, etcd_bin=str(find_etcd(None).path)) as (nodes, _):  # so none is fetched
        need(within(30, (note := nodes.data(2) / "etcd/version").exists), "the note")
        nodes.stop(2)
        flip(note, note.stat().st_size - 1, 2)
        assert comes_back(nodes, 2)


def test_replicas_with_a_flipped_bit_in_the_slots_of_different_records_mend_each_other(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, client):
        client.put_records("shop", [ticket(f"r{number}", "ada") for number in range(6)])
        nodes.stop()
        for node in range(3):
            [path] = nodes.data(node).rglob("*.seg")
            flip(path, slot_offset(2 * node) + 20 * node)
        for node in range(3):
            nodes.start(node)
        assert within(45, lambda: once(nodes, "GET", "/v1/tenants/shop/records/r0")[0] == 200)
        assert all(client.get_record("shop", f"r{number}") for number in range(6))
