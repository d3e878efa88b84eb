"""One write within every limit stops a process, and then the replica that takes over."""

import random
import re
from concurrent.futures import ThreadPoolExecutor

from tests.known_bugs.live import once, own_cluster, ticket
from tests.known_bugs.marks import known_bug

DECIDED = (200, 400, 413)  # a clear refusal will do for input that no real user has
RECORDS = "/v1/tenants/shop/records"
SIX_LETTERS = "\N{SQUARE KIROMEETORU}"  # once it is normalised


def write(nodes, records, tenant="shop", limit_s=20):
    """The status of one try, and 503 if an item is `unavailable`."""
    status, reply = once(nodes, "POST", f"/v1/tenants/{tenant}/records", {"records": records}, limit_s=limit_s)
    return 503 if any(result["status"] == "unavailable" for result in reply.get("results", ())) else status


def failovers(nodes):
    texts = (str(once(nodes, "GET", "/metrics", node=node)[1]) for node in range(len(nodes.configs)))
    return sum(float(count) for text in texts for count in re.findall(r"^efface_failovers_total (\S+)", text, re.M))


def chinese_records():
    choose, letters = random.Random(0).choices, list(map(chr, range(0x4E00, 0x5E00)))
    texts = [{"text": "".join(choose(letters, k=21_000))} for _ in range(15 * 64)]
    return [ticket(f"r{n}", "ada", chunks=texts[n::15]) for n in range(15)]


@known_bug("long_ids_stall", strict=False)
def test_a_write_of_many_long_ids_is_stored_or_refused(tmp_path):
    records = [ticket(f"r{n}", *(f"{n}-{i}{SIX_LETTERS * 165}" for i in range(1000))) for n in range(100)]
    with own_cluster(tmp_path, shards=1) as (nodes, _):
        assert write(nodes, records) in DECIDED


@known_bug("combining_marks_stall", strict=False)
def test_a_record_of_combining_marks_is_stored_or_refused(tmp_path):
    chunks = [{"text": f"n{n} a" + "\u0344" * 16_000 + "\u0334" * 16_000} for n in range(64)]
    with own_cluster(tmp_path, shards=1) as (nodes, _):
        assert write(nodes, [ticket("r", "ada", chunks=chunks)]) in DECIDED


@known_bug("one_record_stalls_all_replicas", strict=False)
def test_a_record_that_normalising_makes_longer_is_stored_or_refused(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, _):
        assert write(nodes, [ticket("r", "ada", chunks=[{"text": SIX_LETTERS * 21_000}] * 60)]) in DECIDED


@known_bug("heavy_batch", strict=False)
def test_a_batch_at_the_limits_is_stored_at_the_first_try(tmp_path):
    records = chinese_records()
    with own_cluster(tmp_path, 3, shards=1) as (nodes, _):
        assert (write(nodes, records, limit_s=60), failovers(nodes)) == (200, 0)


@known_bug("gate_behind_batch", strict=False)
def test_a_heavy_batch_fails_no_search_of_another_tenant(tmp_path):
    records, statuses = chinese_records(), []
    with own_cluster(tmp_path, 3, shards=1, purge_interval_s=120) as (nodes, client), ThreadPoolExecutor() as pool:
        client.put_records("quiet", [ticket(f"r{n}", f"p{n}") for n in range(2000)])
        writing = pool.submit(write, nodes, records)
        while not writing.done():  # each search must wait until the erasure before it has been applied
            once(nodes, "POST", "/v1/tenants/quiet/erasures", {"targets": [{"subject": f"p{len(statuses)}"}]})
            status, reply = once(nodes, "POST", "/v1/tenants/quiet/search", {"text": "hello"})
            statuses.append("partial" if reply.get("partial") else status)
        assert set(statuses) == {200}


@known_bug("many_subject_updates", strict=False)
def test_updates_to_a_record_with_many_subjects_are_stored(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, client):
        for group in range(50):
            client.put_records("shop", [ticket("list", *(f"member{group}-{n}@example.com" for n in range(1000)))])
        updates = [ticket("list", "member0-0@example.com", text=f"edition {n}") for n in range(1000)]
        assert (write(nodes, updates), failovers(nodes)) == (200, 0)


@known_bug("write_too_large_inside", strict=False)
def test_a_write_whose_numbers_grow_when_written_out_is_stored_or_refused(tmp_path):
    meta = b'{"a":{"b":[%b]}}' % b",".join([b"1e15"] * 7270)
    body = b'{"records":[%b]}' % b",".join(
        b'{"id":"r%d","subjects":["ada"],"meta":%b}' % (n, meta) for n in range(1000)
    )
    with own_cluster(tmp_path, shards=1) as (nodes, _):
        status, reply = once(nodes, "POST", RECORDS, body)
        assert status in DECIDED, reply
