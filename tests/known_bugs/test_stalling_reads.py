"""A preview or a list within every limit stops a process, or is never answered."""

import asyncio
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


async def longest_step(shop, name, request):
    """The most calls of functions in one step of the event loop, during which nobody else is served."""
    loop, calls = shop.world.loop, Counter()
    sys.setprofile(lambda *_: calls.update([loop.steps]))
    await shop.ask(name, request)
    sys.setprofile(None)
    return max(calls.values())


@known_bug("big_person")
@simulated(nodes=1)
async def test_no_step_of_a_preview_grows_with_the_person(shop):
    steps = []
    for person, records in ("small", 4000), ("large", 32_000):
        await shop.store(*(s.Record(f"{person}{n}", [person, f"{person} {n}"]) for n in range(records)))
        steps.append(await longest_step(shop, "preview", s.Preview([s.Target(person)])))
    assert steps[1] < 4 * steps[0], steps


@known_bug("long_list_stalls_node")
@simulated(shards=16)
async def test_no_step_of_a_list_of_open_erasures_grows_with_both_rows_and_shards(shop):
    tenants, steps = {shop.other("narrow"): 1, shop.other("wide"): 16}, []
    for tenant, shards in tenants.items():
        await tenant.spread(shards)
        await tenant.store(*(s.Record(f"r{n}", ["somebody"]) for n in range(100)))
    shop.lose("n3")
    for tenant in tenants:
        await tenant.ask("erase", s.Erase([s.Target(f"p{n}") for n in range(1000)]))
        await asyncio.sleep(10)
        steps.append(await longest_step(shop, "list_erasures", s.ErasureQuery(tenant=tenant.name, limit=1000)))
    assert steps[1] < 2 * steps[0], steps
