"""One tenant sends more searches than can be served, and no other pays."""

import asyncio
import contextlib
import itertools
import json
import random
import resource
from collections import Counter

from tests.cluster.live import once, own_cluster, ticket, within
from tests.set_up import need

WORDS = [f"w{n}" for n in range(300)]


def load(client):
    choose = random.Random(0).choices
    client.put_records("busy", (ticket(f"r{n}", f"p{n}", text=" ".join(choose(WORDS, k=60))) for n in range(60_000)))
    client.put_records("quiet", [ticket("r", "ann")])


async def keep_searching(nodes, node, replies):
    """It waits for each reply, and backs off after a refusal."""
    await asyncio.sleep(2 * random.random())
    reader, writer = await asyncio.open_connection(nodes.configs[node].me.host, nodes.configs[node].me.port)
    with contextlib.closing(writer):
        while True:
            body = json.dumps({"text": " ".join(random.sample(WORDS, 12))})
            fields = f"Host: efface\r\nAuthorization: Bearer {nodes.token}\r\nContent-Length: {len(body)}"
            writer.write(f"POST /v1/tenants/busy/search HTTP/1.1\r\n{fields}\r\n\r\n{body}".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            await reader.readexactly(int(head.partition(b"content-length: ")[2].split()[0]))
            replies[status := int(head.split()[1])] += 1
            await asyncio.sleep(0 if status == 200 else random.uniform(0.1, 0.3))


async def statuses_under_load(nodes, entrances, connections, call, bodies):
    """Of the quiet tenant's calls, which go through every node in turn."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    replies, through = Counter(), itertools.cycle(entrances)
    flood = [asyncio.create_task(keep_searching(nodes, next(through), replies)) for _ in range(connections)]
    try:
        await asyncio.sleep(5)  # the flood's queues build up
        need(await asyncio.to_thread(within, 60, lambda: replies[429]), "the flood to be refused")
        path, count = f"/v1/tenants/quiet/{call}", len(nodes.configs)
        statuses = [
            (await asyncio.to_thread(once, nodes, "POST", path, body, n % count, 5))[0] for n, body in enumerate(bodies)
        ]
        need(sum(task.done() for task in flood) < connections / 10, "the flood to last")
        return statuses
    finally:
        for task in flood:
            task.cancel()
        await asyncio.gather(*flood, return_exceptions=True)


async def test_too_many_searches_through_nodes_with_no_replica_fail_no_erasure(tmp_path):
    with own_cluster(tmp_path, 5) as (nodes, client):
        load(client)
        entrances = [n for n, url in enumerate(nodes.urls) if url not in client.get_tenant("busy").urls]
        erasures = [{"targets": [{"subject": f"p{n}"}]} for n in range(15)]
        assert set(await statuses_under_load(nodes, entrances, 1500, "erasures", erasures)) == {200}


async def test_a_quiet_tenants_filtered_searches_are_not_refused_first(tmp_path):
    with own_cluster(tmp_path) as (nodes, client):
        load(client)
        searches = [{"text": f"hello {n}", "filter": {"subject": "ann"}} for n in range(50)]
        statuses = await statuses_under_load(nodes, [0], 600, "search", searches)
        assert statuses.count(200) >= 40, statuses
