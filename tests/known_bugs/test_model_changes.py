"""A change of model beside other tenants' changes of language."""

import asyncio
from unittest.mock import patch

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.engine import renewing
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@known_bug("finish_waits_for_others_language")
@simulated(nodes=1)
async def test_a_tenant_is_searched_though_it_finishes_between_two_changes_of_language(shop):
    async def renew_all_but_words(slice_):
        await (asyncio.sleep(1) if slice_.renewal and slice_.renewal.has_old_words else renew_some(slice_))

    earlier, later, renew_some = shop.other("earlier"), shop.other("later"), renewing.renew_some
    for each in shop, earlier, later:
        await each.store(record("r", "refunded"))
    await shop.ask("reembed", s.Reembed(model="next", keep_serving=True))
    await shop.ask("get_tenant")  # which waits for its second index
    with patch.object(renewing, "renew_some", renew_all_but_words):
        await earlier.ask("put_tenant", s.TenantSettings(language="english"))
        await shop.ask("finish_reembed", s.FinishReembed("next", force=True))
        await later.ask("put_tenant", s.TenantSettings(language="english"))
        assert await attempt(shop.once("search", s.Search(text="refunded")))
