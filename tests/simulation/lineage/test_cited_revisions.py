"""An artifact follows an edit that its poster had not read, though the post comes after that edit."""

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.plain import record, summary
from tests.simulation.redactions import open_shop
from tests.simulation.scripted import simulated


@pytest.mark.parametrize("order", [(1, 2, 3), (2, 1), (2, 3, 1)])
@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize(("cited", "expected"), [(1, "granted"), (2, "posted"), (3, "posted"), (None, "posted")])
@simulated(shards=2)
async def test_a_post_is_rebuilt_only_if_it_cites_a_revision_from_before_an_edit(
    shop, cited, expected, is_remote, order
):
    name = await open_shop(shop, is_remote)
    for revision in order:
        text = "denied" if revision == 1 else "granted"
        await shop.put(replace(record(name, text, revision=revision), meta={"step": revision}))
    await shop.ask("condense")
    await shop.store(summary("s", [], "posted", s.Parent(record=name, revision=cited)))
    assert await shop.text("s") == "posted"
    await shop.fail_over(0)
    await shop.serve()
    assert await shop.text("s") == expected
