"""A preview within every limit stops a process, or is never answered."""

import sys
from collections import Counter

from efface.api import schemas as s
from tests.known_bugs.live import once, own_cluster, ticket
from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import simulated


def preview(nodes, *subjects):
    body = {"targets": [{"subject": subject} for subject in subjects]}
    return once(nodes, "POST", "/v1/tenants/shop/lineage", body, limit_s=60)[0]


@known_bug("preview_never_answers", strict=False)
def test_a_preview_answers_though_many_tickets_quote_many_addresses(tmp_path):
    text = "Cc: " + ", ".join(f"first.last{n}@example.com" for n in range(300))
    with own_cluster(tmp_path, shards=1) as (nodes, client):
        client.put_records("shop", (ticket(f"r{n}", f"p{n}", text=f"ticket {n}. {text}") for n in range(16_000)))
        assert preview(nodes, "ada@example.com") == 200


@known_bug("preview_reply_too_large", strict=False)
def test_a_preview_of_many_people_who_share_a_record_answers(tmp_path):
    people = [f"p{n}" for n in range(6000)]
    with own_cluster(tmp_path, shards=1) as (nodes, client):
        for first in range(0, len(people), 1000):
            client.put_records("shop", [ticket("announcement", *people[first : first + 1000])])
        assert preview(nodes, *people[:3000]) == 200


@known_bug("big_person")
@simulated(nodes=1)
async def test_no_step_of_a_preview_grows_with_the_person(shop):
    """It counts the calls of functions in each step of the event loop, during which no other tenant is served."""
    loop, longest = shop.world.loop, []
    for person, records in ("small", 4000), ("large", 32_000):
        await shop.store(*(s.Record(f"{person}{n}", [person, f"{person} {n}"]) for n in range(records)))
        calls = Counter()
        sys.setprofile(lambda *_, calls=calls: calls.update([loop.steps]))
        await shop.ask("preview", s.Preview([s.Target(person)]))
        sys.setprofile(None)
        longest.append(max(calls.values()))
    assert longest[1] < 4 * longest[0], longest
