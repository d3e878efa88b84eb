"""A scan gives each living record once, whatever happens to the cluster meanwhile."""

import asyncio
from collections import Counter

import pytest
from msgspec import UNSET

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.server import listing
from efface.shard import scanning
from efface.shard.spread import moving
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, reach, simulated
from tests.simulation.steps import calls_by_step


def many(count: int) -> list[s.Record]:
    return [record(f"r{n}", "one", "two", who=f"p{n % 3}", meta={"n": n}) for n in range(count)]


async def pages(tenant: Tenant, between=None, **options) -> list[list[str]]:
    request, found = s.Scan(**options), []
    while True:
        page = await tenant.ask("scan", request)
        found.append([each.id for each in page.records])
        if page.next is None:
            return found
        request.cursor = page.next
        if between:
            await between(len(found))


async def ids(tenant: Tenant, between=None, **options) -> Counter[str]:
    return Counter(name for page in await pages(tenant, between, **options) for name in page)


def names(numbers) -> Counter[str]:
    return Counter(f"r{n}" for n in numbers)


async def sizes(tenant: Tenant, **options) -> list[tuple[str, int, int]]:
    return [
        (each.name, each.records, each.chunks) for each in (await tenant.ask("list_tenants", s.Page(**options))).tenants
    ]


@simulated(shards=3)
async def test_pages_are_full_and_records_are_whole(tenant):
    await tenant.ask("put_tenant", s.TenantSettings(3))
    await tenant.store(*many(700), s.Record("bare", ["ada"]), record("x", "text", embedded=False, suggest=["te"]))
    assert list(map(len, await pages(tenant, limit=300))) == [300, 300, 102]
    assert await ids(tenant, limit=7) == names(range(700)) + Counter(["bare", "x"])
    for parts in 2, 7:
        each = [await ids(tenant, limit=40, part=part, parts=parts) for part in range(parts)]
        assert all(each) and sum(each, Counter()) == await ids(tenant)
    whole = {each.id: each for each in (await tenant.ask("scan", s.Scan(limit=1000))).records}
    assert [whole[name] for name in ("r5", "bare", "x")] == [
        await tenant.ask("get_record", id=n) for n in ("r5", "bare", "x")
    ]
    assert whole["r5"].chunks[0].vector is UNSET
    for packed, length in (False, 8), (True, 32):
        found = {
            each.id: each
            for each in (await tenant.ask("scan", s.Scan(limit=1000, vectors=True, packed=packed))).records
        }
        assert (len(found["r5"].chunks[1].vector), found["x"].chunks[0].vector) == (length, None)


@simulated(shards=2)
async def test_a_filter_keeps_what_a_search_would(tenant):
    await tenant.ask("put_tenant", s.TenantSettings(2))
    await tenant.store(*many(400), s.Record("bare", ["Ada@X.org"], meta={"n": [-1, 7]}))
    assert await ids(tenant, filter=s.Filter("p1"), limit=50) == names(range(1, 400, 3))
    assert await ids(tenant, filter=s.Filter("p1", {"n": {"$gte": 390}})) == names([391, 394, 397])
    assert await ids(tenant, filter=s.Filter(meta={"n": 7})) == Counter(["r7", "bare"])
    assert await ids(tenant, filter=s.Filter("ada@x.org")) == Counter(["bare"])
    assert await pages(tenant, filter=s.Filter("nobody")) == await pages(tenant.other("unknown")) == [[]]


@simulated(shards=3)
async def test_each_record_comes_once_across_a_spread_a_failover_and_updates(tenant):
    moving.RANGE_CHUNKS = 40
    await tenant.store(*many(600))
    etcd, flips, counts = tenant.world.etcd, set(), set()
    known = etcd.state.tenants[tenant.world.digests.tenant(tenant.name)]

    async def disturb(page: int) -> None:
        if page == 3:
            await tenant.ask("put_tenant", s.TenantSettings(3))
        if page == 20:
            await tenant.fail_over(known.shards[0])
        if page % 10 == 5:
            await tenant.store(record(f"r{page}", "new", "text", who=f"p{page % 3}"))
        if page % 4 == 0:
            await reach("a range to move", lambda: not etcd.state.spreading or known.flipped_at not in flips, 0.002)
        flips.add(known.flipped_at)
        counts.update(await sizes(tenant))

    assert await ids(tenant, disturb, limit=8) == names(range(600))
    assert len(flips) > 5 and counts == {("tenant", 600, 1200)}


@simulated()
async def test_no_later_page_shows_whom_an_erasure_has_taken(tenant):
    await tenant.store(*many(300))
    first = await tenant.ask("scan", s.Scan())
    await tenant.erase("p0")
    rest = await ids(tenant, cursor=first.next)
    assert rest == names(n for n in range(300) if n % 3) - Counter(each.id for each in first.records)
    assert await sizes(tenant) == [("tenant", 200, 400)]


@simulated()
async def test_a_cursor_outlasts_a_restore(tenant):
    await tenant.store(*many(200))
    snapshot, first = await tenant.snapshot(), await tenant.ask("scan", s.Scan())
    await tenant.erase("p0")
    await tenant.restore(snapshot)
    assert await ids(tenant, cursor=first.next) == names(n for n in range(200) if n % 3) - Counter(
        e.id for e in first.records
    )


@simulated(shards=2)
async def test_a_page_that_a_shard_cannot_answer_is_unavailable(tenant):
    await tenant.ask("put_tenant", s.TenantSettings(2))
    await tenant.store(*many(50))
    silent = tenant.world.etcd.state.tenants[tenant.world.digests.tenant(tenant.name)].shards[1]
    shown = scanning._candidates

    def refuse(view, call):
        if view.shard == silent:
            raise Unavailable("closed")
        return shown(view, call)

    scanning._candidates = refuse
    with pytest.raises(Unavailable):
        await tenant.once("scan", s.Scan())


@simulated()
async def test_a_cursor_serves_only_its_own_list(tenant):
    other = tenant.other("other")
    await asyncio.gather(tenant.store(*many(3)), other.store(*many(3)))
    cursor = (await tenant.ask("scan", s.Scan(limit=1))).next
    of_tenants = (await tenant.ask("list_tenants", s.Page(limit=1))).next
    for name, request in [
        *(("scan", s.Scan(cursor=bad)) for bad in (cursor, of_tenants, cursor[:-2], "", "x", "\u00e9")),
        ("list_tenants", s.Page(cursor)),
    ]:
        with pytest.raises(Refused, match="`cursor`"):
            await other.once(name, request)


@simulated()
async def test_the_tenants_are_listed_by_name_without_the_erased(tenant):
    for count, name in enumerate(("b", "\u00e9", "a", "gone", "c/d"), 1):
        await tenant.other(name).store(*many(count))
    await tenant.other("gone").erase(everything=True)
    first = await tenant.ask("list_tenants", s.Page(limit=2))
    last = await tenant.ask("list_tenants", s.Page(first.next, 2))
    assert [(each.name, each.records) for each in first.tenants + last.tenants] == [
        ("a", 3),
        ("b", 1),
        ("c/d", 5),
        ("\u00e9", 2),
    ]
    assert last.next is None


@pytest.mark.parametrize("narrowing", [UNSET, s.Filter(meta={"n": -1}), s.Filter("p1")], ids=["all", "meta", "subject"])
@simulated(nodes=1)
async def test_no_step_grows_with_the_tenant(tenant, narrowing):
    await tenant.store(*many(3000))
    await reach("the index to settle", lambda: tenant.ask("search", s.Search(text="one")))
    reads = await calls_by_step(
        tenant.world, ids(tenant, filter=narrowing, limit=1000), lambda frame: frame.f_code.co_name == "unpack_frame"
    )
    assert sum(reads) == (1000 if narrowing and narrowing.subject else 3000) and max(reads) <= scanning.READS_A_STEP


@simulated(nodes=1)
async def test_a_page_of_large_records_ends_early(tenant):
    listing.PAGE_BYTES = 500_000
    await tenant.store(*(record(f"r{n}", *["word " * 12_000] * 5) for n in range(6)))
    assert list(map(len, await pages(tenant))) == [2, 2, 2]
