"""A purge of many thin slices puts their key files into the manifest, where they serve as any others do."""

import pytest

from efface.api import schemas as s
from efface.snapshots import section
from tests.simulation.archive import words_in_snapshots
from tests.simulation.archive_faults import adopt_places, move_to
from tests.simulation.plain import record
from tests.simulation.scripted import PATIENCE_S, Tenant, reach, simulated, within
from tests.simulation.words import make_word

TENANTS = section.LEAST_SLICES_TO_INLINE + 4
PEOPLE = "abc"


def word(tenant: int, person: str) -> str:
    return make_word("r", len(PEOPLE) * tenant + PEOPLE.index(person))


async def saved_tenants(shop: Tenant) -> tuple[list[Tenant], str]:
    tenants = [shop.other(f"t{number}") for number in range(TENANTS)]
    for number, tenant in enumerate(tenants):
        await tenant.store(*(record(person, word(number, person), who=person) for person in PEOPLE))
    return tenants, await shop.snapshot()


async def erase_together(tenants: list[Tenant], person: str) -> None:
    async with tenants[0].purges_held():
        erasures = [await tenant.erase(person) for tenant in tenants]
    for tenant, erasure in zip(tenants, erasures, strict=True):
        assert (await tenant.status_after(PATIENCE_S, erasure)).state == "complete"


async def key_files(shop: Tenant) -> int:
    return len(await shop.bundle.names("keys"))


@pytest.mark.parametrize("encrypt", [True, False], ids=["encrypted", "plain"])
def test_inline_keys_are_purged_saved_and_restored(encrypt):
    async def script(shop):
        tenants, first = await saved_tenants(shop)
        assert await key_files(shop) == TENANTS
        await erase_together(tenants, "a")
        assert await key_files(shop) == 0
        await erase_together(tenants[:1], "b")
        left = {word(number, person) for number in range(TENANTS) for person in "bc"} - {word(0, "b")}
        assert await words_in_snapshots(shop.world) == left
        await tenants[1].store(record("d", "later"))
        await shop.snapshot()
        await shop.restore(first)
        for number, tenant in enumerate(tenants):
            texts = [await tenant.text(person) for person in PEOPLE]
            assert texts == [text if (text := word(number, person)) in left else None for person in PEOPLE]

    simulated(encrypt=encrypt, purge_interval_s=60.0)(script)()


@simulated(purge_interval_s=60.0)
async def test_a_manifest_takes_only_so_much_of_them(shop, monkeypatch):
    monkeypatch.setattr(section, "ALL_INLINE_BYTES", 2000)
    tenants, _ = await saved_tenants(shop)
    await erase_together(tenants, "a")
    assert TENANTS // 2 <= await key_files(shop) < TENANTS


async def texts_of(tenants: list[Tenant]) -> set[str]:
    return {text for tenant in tenants for person in PEOPLE if (text := await tenant.text(person))}


def words_of(people: str) -> set[str]:
    return {word(number, person) for number in range(TENANTS) for person in people}


@pytest.mark.parametrize("places", [(None, "/second"), ("/content", "/second")])
@simulated(purge_interval_s=60.0)
async def test_they_move_with_the_snapshots_and_leave_no_earlier_manifest(shop, places):
    tenants, taken = await saved_tenants(shop)
    await erase_together(tenants, "a")
    assert not (await move_to(shop.world, s.Places(*places))).detail
    adopt_places(shop.world)
    earlier = await shop.bundle.names("manifests")
    await erase_together(tenants, "b")
    assert not await key_files(shop) and len(manifests := await shop.bundle.names("manifests")) == 1
    assert manifests != earlier and await words_in_snapshots(shop.world, unshown=True) == words_of("c")
    await shop.restore(taken)
    assert await texts_of(tenants) == words_of("c")


@pytest.mark.parametrize("is_late", [False, True])
@simulated(purge_interval_s=60.0)
async def test_deleting_every_snapshot_frees_a_full_bundle_of_them_and_costs_the_next_nothing(shop, is_late):
    async def delayed(names):
        late.extend(names)

    tenants, taken = await saved_tenants(shop)
    await erase_together(tenants, "a")
    store, late = shop.bundle, []
    delete, manifests = store.delete, set(await store.names("manifests"))
    store.quota, store.delete = store.used - 1000, delayed if is_late else delete
    await reach("the trouble", lambda: shop.world.etcd.state.snapshots.trouble)
    await shop.ask("delete_snapshot", id=taken)
    assert await within(20, lambda: manifests <= {*late} or manifests.isdisjoint(store.objects), 0.001)
    shed, taken = list(late), (await shop.ask("create_snapshot")).id  # before the shard is thinned
    store.quota, store.delete = float("inf"), delete
    await reach("the snapshot", lambda: shop.world.etcd.state.snapshots.is_ready(taken))
    await delete(shed)
    await erase_together(tenants[:1], "b")
    assert shop.world.etcd.state.snapshots.by_id[taken].is_whole
    await shop.restore(taken)
    assert await texts_of(tenants) == words_of("bc") - {word(0, "b")}
