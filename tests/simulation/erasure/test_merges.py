"""Writes that name an erased person."""

import pytest

from efface.api import schemas as s
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import scenario


async def outcome(plain, draft, seen=None):
    [result] = (await plain.put(draft, seen=seen)).results
    return result


@pytest.mark.parametrize("shard", [0, 1], ids=["on the first shard", "on another"])
@pytest.mark.parametrize("order", ["write merge erase", "write erase merge", "erase merge write"])
def test_the_order_of_a_merge_and_an_erasure_does_not_matter(order, shard):
    @scenario(shards=2)
    async def script(clients):
        plain = Plain(clients)
        name = plain.named_in(shard)
        for step in order.split():
            if step == "write" and (await outcome(plain, record(name, "ticket", who="ann"))).status == "stored":
                await plain.store(summary("s", [name], "of the ticket"))
            elif step == "merge":
                await outcome(plain, record(name, "ticket", who="pia", merge=True))
            elif step == "erase":
                await plain.erase("pia")
        assert (await plain.text(name), await plain.text("s")) == (None, None)
        assert (await outcome(plain, record(name, "ticket", who="ann"))).status == "erased"
        again = await outcome(plain, record(name, "ticket", who="pia", merge=True))
        erasure = await plain.ask("get_erasure", id=again.erasure)
        assert (again.status, erasure.target) == ("erased", "record")

    script()


@scenario()
async def test_without_merge_a_living_record_stays_as_it_is_and_a_new_id_stays_free(clients):
    plain = Plain(clients)
    await plain.erase("ada")
    [version] = await plain.store(record("noa's", "first", who="noa"))
    assert await outcome(plain, record("noa's", "reply", who="ada")) == s.WriteResult("noa's", "has_erased_subject")
    assert await outcome(plain, record("new", "text", who="ada")) == s.WriteResult("new", "erased")
    kept = await plain.ask("get_record", id="noa's")
    assert (kept.version, kept.subjects, await plain.text("new")) == (version, ["noa"], None)
    await plain.store(record("new", "text", who="noa"))


@scenario()
async def test_the_checks_run_in_order(clients):
    plain = Plain(clients)
    seen = (await plain.put(record("living", "text"), record("gone", "text"))).seen
    await plain.erase("of gone")
    await plain.erase("ada")

    async def status(name, seen, **fields):
        return (await outcome(plain, record(name, "text", if_version=7, **fields), seen)).status

    assert await status("gone", "", who="ada") == "erased"
    assert await status("living", "", who="ada", merge=True) == "unavailable"
    assert await status("living", seen, who="ada") == "has_erased_subject"
    assert await status("living", seen, merge=True) == "conflict"
    assert await plain.text("living") == "text"
    assert await status("living", seen, who="ada", merge=True) == "erased"
    assert await plain.text("living") is None
