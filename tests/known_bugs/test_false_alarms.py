"""An alarm or a refusal that the manual does not foresee."""

import re

import pytest

from efface.api import schemas as s
from efface.snapshots.erase.custody import ArchiveCustodian
from tests.docs.test_pages import ROOT
from tests.known_bugs.marks import known_bug
from tests.known_bugs.test_tokens_and_trail import is_accepted
from tests.set_up import need
from tests.simulation.outside import Application
from tests.simulation.plain import record, summary
from tests.simulation.sabotage import counted
from tests.simulation.scripted import simulated


@known_bug("reposted_artifact_false_leftovers")
@simulated(nodes=1)
async def test_an_artifact_that_comes_and_goes_during_a_purge_is_no_leftover(shop, monkeypatch):
    purge, posted, deleted = ArchiveCustodian.purge, summary("s", ["b"], "text"), s.Artifact("s", deleted=True)

    async def purge_while_it_is_back(custodian, debt):
        monkeypatch.undo()
        await shop.store(posted)
        await purge(custodian, debt)
        await shop.store(deleted)

    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.store(posted)
    await shop.snapshot()
    await shop.store(deleted)
    monkeypatch.setattr(ArchiveCustodian, "purge", purge_while_it_is_back)
    await shop.certificate(await shop.erase("ada"))
    assert not await counted(shop.world, "n1", "efface_leftovers_found_total")


@known_bug("custodian_roles_differ_from_manual")
@pytest.mark.parametrize("call", ["whoami", "cluster", "metrics"])
@simulated(nodes=1)
async def test_a_custodians_token_may_call_what_the_manual_gives_it(shop, call):
    row = re.search(rf"^\| `GET (?:/v1)?/{call}` \| ([^|]+) \|", (ROOT / "docs/api.md").read_text(), re.MULTILINE)
    roles = need(row, "the endpoint's row")[1]
    token = await Application(shop.world, shop.name, "store").client.put_custodian("store", None)
    assert await is_accepted(shop, token, call) == (roles == "any" or ("custodian" in roles) != ("but" in roles))
