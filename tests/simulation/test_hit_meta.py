"""`with_meta` reads each record a second time. That must neither mix two versions nor lose a hit."""

import asyncio
from itertools import count

from efface.api import schemas as s
from efface.shard.calls import GetMetas
from efface.shard.routing import Readers
from tests.simulation.plain import Plain, record
from tests.simulation.scenarios import TENANT, delay, is_a, scenario

PUBLIC, PRIVATE = {"access": "public"}, {"access": "private"}


def search(clients, **fields):
    return clients.world.ask("search", TENANT, s.Search(text="case", with_meta=True, **fields), node="n1")


def slow_metas(clients, delay_s):
    delay(clients, delay_s, lambda _, __, call: is_a(call, "GetMetas"))


@scenario()
async def test_a_cached_hit_gets_no_meta_that_its_filter_rules_out(clients):
    plain, public = Plain(clients), s.Filter(meta=PUBLIC)
    await plain.store(record("r1", "case", meta=PUBLIC), record("r2", "case", meta=PUBLIC))
    for _ in range(8):  # so that each serving process has it
        assert len((await search(clients, filter=public)).hits) == 2
    await plain.store(record("r1", "case", meta=PRIVATE))
    found = await search(clients, filter=public)
    assert ([(hit.record, hit.meta) for hit in found.hits], found.partial) == ([("r2", PUBLIC)], False)


@scenario()
async def test_a_record_that_changes_between_the_two_reads_is_given_in_one_version(clients):
    plain = Plain(clients)
    await plain.store(record("r1", "case as it was", meta=PUBLIC))
    slow_metas(clients, 1)
    searching = clients.world.spawn(search(clients))
    await asyncio.sleep(0.3)
    await plain.store(record("r1", "case as it is", meta=PRIVATE))
    found = await searching
    assert ([(hit.text, hit.meta) for hit in found.hits], found.partial) == ([("case as it is", PRIVATE)], False)


@scenario()
async def test_a_record_that_never_stands_still_makes_the_reply_partial(clients):
    plain = Plain(clients)
    await plain.store(record("r1", "case"), record("r2", "case"))
    slow_metas(clients, 1)
    searching = clients.world.spawn(search(clients))
    for turn in count():
        if searching.done():
            break
        await plain.store(record("r1", f"case {turn}"))
        await asyncio.sleep(0.1)
    assert ([hit.record for hit in searching.result().hits], searching.result().partial) == (["r2"], True)


def test_no_read_of_an_earlier_try_takes_a_hit_away(monkeypatch):
    """One shard refuses its read as moved. The other has answered, and is asked again for records that it gave away."""
    total, read = 1000, Readers.read

    @scenario(shards=4)
    async def script(clients):
        world = clients.world
        await world.ask("put_tenant", "spread", s.TenantSettings(shards=2))
        await world.ask("write_records", "spread", s.WriteRecords([record(f"r{n}", "case") for n in range(total)]))
        refusing, answering = world.etcd.state.tenants[key := world.digests.tenant("spread")].shards

        async def slowly(readers, at, shard, kind, *fields, **options):
            is_stale = kind is GetMetas and {*map(world.etcd.state.tenants[key].shard_of, fields[1])} != {shard}
            reply = asyncio.ensure_future(read(readers, at, shard, kind, *fields, **options))
            await asyncio.sleep(0.3 if is_stale else 0.1 * (kind is GetMetas and shard == answering))
            return await reply

        monkeypatch.setattr(Readers, "read", slowly)
        delay(clients, 0.1, lambda _, __, call: is_a(call, "GetMetas") and call.shard == refusing)
        request = s.Search(text="case", k=total, with_meta=True)
        searching = world.spawn(world.ask("search", "spread", request))
        await asyncio.sleep(0.02)
        await world.ask("put_tenant", "spread", s.TenantSettings(shards=3))
        found = await searching
        assert (len(found.hits), found.partial) == (total, False)

    script()
