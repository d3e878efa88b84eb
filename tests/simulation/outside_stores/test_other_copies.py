"""The other copies that a purger names reach the certificates that rest on its receipt, and no others."""

import asyncio

import msgspec

from efface.api import limits
from efface.api.schemas import Record
from efface.outside import OtherCopy
from efface.outside.purger import REWRITING_REST
from efface.proof.documents import Certificate
from tests.simulation.outside_stores.test_outside_stores import adopted, purged
from tests.simulation.scripted import simulated


async def copies_after_erasing(shop, app, who, copies):
    app.store.other_copies = lambda: copies
    await purged(shop, app, erasure := await shop.erase(who))
    custodians = msgspec.convert(await shop.certificate(erasure), Certificate).custodians
    listed = [each.name for each in custodians if (each.kind, each.outcome) == ("copy", "abandoned")]
    assert ((await shop.once("get_erasure", id=erasure)).abandoned or []) == listed
    return listed


@simulated()
async def test_a_certificate_lists_the_copies_that_were_there_at_its_receipt(shop):
    app = await adopted(shop)
    copies = [OtherCopy("view", "old"), OtherCopy("index", "ann@example.org")]
    assert await copies_after_erasing(shop, app, "ann", copies) == ["store: index (name withheld)", "store: view old"]
    assert await copies_after_erasing(shop, app, "bob", []) == []
    many = [OtherCopy("index", "a" * length) for length in range(limits.OTHER_COPIES + 1)]
    assert await copies_after_erasing(shop, app, "cy", many) == ["store: index *"]


@simulated()
async def test_a_copy_with_a_number_goes_by_that_alone(shop):
    copies = [OtherCopy("table", "export_ann", 16502), OtherCopy("table", "export_bob", 16503)]
    listed = await copies_after_erasing(shop, await adopted(shop), "ann", copies)
    assert listed == ["store: table 16502", "store: table 16503"]


@simulated()
async def test_a_trickle_of_erasures_shares_rewrites_and_deletes_each_row_at_once(shop):
    app, clock, rewrites = await adopted(shop), asyncio.get_running_loop().time, []
    app.store.expunge, app.store.rewriting_s = lambda: rewrites.append(clock()) or [], lambda: 5
    erasures = []
    for who in map(str, range(6)):
        assert await app.publish(who, Record(f"of {who}", subjects=[who]))
        erasures.append(await shop.erase(who))
        began_s = clock()
        while who in app.rows:
            await app.purger.run_once(may_rest=True)
            await asyncio.sleep(0.1)
        assert clock() < began_s + 5
    assert len(rewrites) == 1 and (await shop.once("get_erasure", id=erasures[-1])).state != "complete"
    while (await shop.once("get_erasure", id=erasures[-1])).state != "complete":
        await app.purger.run_once(may_rest=True)
        await asyncio.sleep(1)
    assert len(rewrites) == 2 and rewrites[1] >= rewrites[0] + REWRITING_REST * 5
