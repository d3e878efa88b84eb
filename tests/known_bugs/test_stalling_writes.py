"""Heavy writes come close to their time limits. The first three pass on an idle machine, and may fail on a busy one."""

import random
import re
from concurrent.futures import ThreadPoolExecutor

from tests.cluster.live import once, own_cluster, ticket
from tests.known_bugs.marks import known_bug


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
