"""Whatever grows with a burst or a tenant goes in parts that fit an entry of the log, or a call."""

import asyncio
from collections import Counter
from unittest.mock import patch

from efface.api import limits
from efface.api import schemas as s
from efface.base.net import wire
from efface.base.tasks import insist
from efface.cluster.control import commands as c
from efface.cluster.control import images
from efface.cluster.etcd.client import ENTRY_BYTES_MAX
from efface.erasure import driver, queries
from tests.simulation.erasure.test_spellings import subjects
from tests.simulation.plain import Plain
from tests.simulation.proof.test_reports import completed
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario
from tests.simulation.settling import unwhole


async def store_people(plain, people):
    for at in range(0, len(people), limits.BATCH):
        await plain.store(*(s.Record(f"of {name}", [name]) for name in people[at : at + limits.BATCH]))


@scenario(nodes=1, audit_pause_s=3600.0)
async def test_a_receipt_counts_for_all_the_erasures_that_one_entry_can_hold(clients):
    plain, world = Plain(clients), clients.world
    people = [f"p{number}" for number in range(4 * limits.TARGETS)]
    await store_people(plain, people)
    key, (process, service) = world.digests.tenant(TENANT), world.machines["n1"].services[0]
    digests = [world.digests.of(key, "subject", name) for name in people]
    erase = c.Erase(key, service.sealer.seal_name(TENANT), b"".join(digests), bytes(len(people)), None, "admin")
    await world.loop.start(process, service.decide(erase))
    for _ in range(100):
        await asyncio.sleep(1)
        if (last := await plain.ask("get_erasure", id=digests[-1].hex())).state == "complete":
            break
    assert max(map(len, world.etcd.entries.raw)) <= ENTRY_BYTES_MAX
    assert (last.records, (await plain.ask("get_erasure", id=digests[0].hex())).records) == (1, 1)


@scenario()
async def test_counts_that_went_ahead_of_a_lost_receipt_count_once(clients):
    plain, world, lost = Plain(clients), clients.world, []
    await store_people(plain, people := [f"p{number}" for number in range(30)])

    def is_first_receipt(sender, _, call):
        is_receipt = is_a(call, "Propose") and any(isinstance(each, c.Receipted) for each in call.commands)
        return is_receipt and sender.node not in lost and not lost.append(sender.node)

    def is_third_part(sender, _, call):
        """Its loss makes the node say the first two again."""
        if is_part := is_a(call, "Propose") and any(isinstance(each, c.Counted) for each in call.commands):
            parts[sender.node] += 1
        return is_part and parts[sender.node] == 3

    parts = Counter()
    delay(clients, NEVER_S, is_first_receipt)
    delay(clients, NEVER_S, is_third_part)
    with patch.object(driver, "COUNTS_BYTES", 200):
        for erasure in (await plain.ask("erase", s.Erase(subjects(*people)))).erasures:
            await completed(plain, erasure)
            certificate = await plain.ask("certificate", id=erasure.id)
            assert (certificate["records"], certificate["removed"]["records"]) == (1, 3)
    commands = [each for raw in world.etcd.entries.raw for each in c.decode(raw).commands]
    counted = [each for each in commands if isinstance(each, c.Counted)]
    assert len(lost) == 3 and max(len(each.counts) for each in counted) < 10
    said = Counter((each.custodian, erasure) for each in counted for erasure in each.counts)
    assert len(said) == 3 * len(people) and {name for (name, _), times in said.items() if times > 1} == set(lost)


@scenario()
async def test_a_list_of_erasures_with_many_references_comes_in_shorter_pages(clients):
    plain, people = Plain(clients), [f"p{number}" for number in range(100)]
    for case in range(10):
        await plain.ask("erase", s.Erase(subjects(*people), f"{case}".ljust(limits.REFERENCE_BYTES, "x")))
    listed, cursor = [], None
    with patch.object(wire, "MAX_FRAME_BYTES", 100_000), patch.object(queries, "LIST_BYTES", 50_000):
        while cursor or not listed:
            page = await insist(lambda at=cursor: clients.world.ask("list_erasures", request=s.ErasureQuery(cursor=at)))
            listed, cursor = listed + page.erasures, page.next
    assert len({erasure.id for erasure in listed}) == len(listed) == 100


@scenario()
async def test_a_node_starts_though_the_cluster_state_is_larger_than_a_frame(clients):
    world, machine = clients.world, clients.world.machines["n1"]
    for number in range(200):
        await world.ask("put_tenant", f"{number}".ljust(limits.ID_BYTES, "x"), s.TenantSettings(1))
    await asyncio.sleep(15)
    assert len(world.etcd.state.encode()) > 100_000
    with patch.object(wire, "MAX_FRAME_BYTES", 100_000), patch.object(images, "IMAGE_PART_BYTES", 10_000):
        machine.kill()
        machine.start()
        await world.until(lambda: unwhole(world), 30)
