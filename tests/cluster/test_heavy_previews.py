"""A preview within every limit is answered at the first try."""

from tests.cluster.live import once, own_cluster, ticket


def preview(nodes, *subjects):
    body = {"targets": [{"subject": subject} for subject in subjects]}
    status, reply = once(nodes, "POST", "/v1/tenants/shop/lineage", body, limit_s=60)
    assert status == 200, reply
    return reply["total"]


def test_a_preview_answers_though_many_tickets_quote_many_addresses(tmp_path):
    text = "Cc: " + ", ".join(f"first.last{n}@example.com" for n in range(300))
    with own_cluster(tmp_path, shards=1) as (nodes, client):
        client.put_records("shop", (ticket(f"r{n}", f"p{n}", text=f"ticket {n}. {text}") for n in range(16_000)))
        assert preview(nodes, "ada@example.com").items() >= {"targets": 1, "records": 0, "mentions": 0}.items()


def test_a_preview_of_many_people_who_share_a_record_answers(tmp_path):
    people = [f"p{n}" for n in range(6000)]
    with own_cluster(tmp_path, shards=1) as (nodes, client):
        for first in range(0, len(people), 1000):
            client.put_records("shop", [ticket("announcement", *people[first : first + 1000])])
        assert preview(nodes, *people[:3000]).items() >= {"targets": 3000, "records": 1, "other_subjects": 3000}.items()
