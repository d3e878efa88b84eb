"""What a call within every limit puts in the control log is cut into entries, or refused before anything is stored."""

from unittest.mock import patch

import pytest

from efface.api import limits
from efface.api import outside as o
from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.proposals import checked_size
from efface.erasure.driver import log_counts
from efface.shard.writes import redacting
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


def people(kind):
    return [f"{kind}{number}" for number in range(limits.SUBJECTS_IN_ALL)]


@simulated()
async def test_a_redaction_may_replace_the_most_subjects_by_as_many_others(shop):
    await shop.store(s.Record("mailing", people("old"), revision=1))
    await shop.store(s.Record("mailing", people("new"), revision=2, redact=True))
    await shop.certificate(await shop.erase("old7"))
    assert (await shop.ask("get_record", id="mailing")).subjects == people("new")
    await shop.certificate(await shop.erase("new7"))
    [late] = (await shop.ask("write_records", s.WriteRecords([s.Record("mailing", ["x"], revision=3)]))).results
    assert late.status == "erased"


@simulated()
async def test_such_a_redaction_that_was_left_staged_is_finished_by_the_next_primary(shop):
    await shop.store(s.Record("mailing", people("old"), revision=1))
    with patch.object(redacting, "log_redactions", side_effect=Unavailable("it does not fit")):
        assert not await shop.is_stored(s.Record("mailing", people("new"), revision=2, redact=True))
        shop.world.machines[shop.shards[0].primary].freeze()
    await reach("a write", lambda: shop.is_stored(record("next", "text")))
    assert (await shop.ask("get_record", id="mailing")).subjects == people("new")


@simulated()
async def test_a_change_that_no_entry_can_hold_is_refused_with_its_size(shop):
    names = [str(number).zfill(limits.ID_BYTES) for number in range(limits.CUSTODIAN_TENANTS)]
    with pytest.raises(Refused, match="bytes in the control log") as refusal:
        await shop.world.ask("put_custodian", request=o.Coverage(names), id="table")
    assert refusal.value.status == 413 and not shop.world.etcd.state.outside.custodians


async def test_the_counts_of_very_many_tenants_go_in_several_entries():
    class Follower:
        propose_each = StateFollower.propose_each

        async def propose(self, *commands):
            checked_size(list(commands))
            logged.extend(commands)

    logged, shared = list[c.Counted](), {number.to_bytes(16): 1 << 20 for number in range(60_000)}
    await log_counts(Follower(), "n1", 0, {}, (1, 2), shared)
    assert {tenant: at for command in logged for tenant, at in command.shared.items()} == shared
    assert [command for command in logged if command.exact == (1, 2)] == logged[-1:]
