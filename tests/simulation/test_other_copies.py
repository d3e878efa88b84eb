"""The other copies that a purger names reach the certificates that rest on its receipt, and no others."""

import msgspec

from efface.api import limits
from efface.outside import OtherCopy
from efface.proof.documents import Certificate
from tests.simulation.scripted import simulated
from tests.simulation.test_outside_stores import adopted, purged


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
