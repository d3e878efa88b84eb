"""A write that adds a subject has two steps, and may end after the first."""

import asyncio

from efface.api import schemas as s
from efface.base.tasks import attempt
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import Plain, record
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario
from tests.simulation.settling import unwhole


@known_bug("subject_of_a_cut_write")
def test_a_get_lists_the_person_whose_erasure_takes_the_record():
    @scenario(builtin_workers=False)
    async def script(clients):
        world, plain = clients.world, Plain(clients)
        first = await plain.put(record("ticket", "ann asks", who="ann"), seen="")
        shard = world.etcd.state.shards[0]
        slow = next(node for node in shard.members if node != shard.primary)
        delay(clients, NEVER_S, lambda _, to, call: to.node == slow and is_a(call, "Replicate"))
        update = s.WriteRecords([record("ticket", "bob answers", who="bob")], first.seen)
        world.spawn(attempt(world.ask("write_records", TENANT, update, node=shard.primary)))
        await asyncio.sleep(0.5)
        world.wires.taps.clear()
        await plain.fail_over(0)
        await world.until(lambda: unwhole(world), 60)
        need(await plain.text("ticket") == "ann asks", "a write that was cut")
        listed = (await plain.ask("get_record", id="ticket")).subjects
        [erasure] = (await plain.ask("erase", s.Erase([s.Target(subject="bob")]))).erasures
        assert erasure.found == ("bob" in listed)

    script()
