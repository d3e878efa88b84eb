"""A write logs its subjects before it is stored. If it is then refused, no restore may give them to the record."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import insist
from tests.simulation.restoring import destroy, restore_and_wait, take_snapshot
from tests.simulation.scenarios import NEVER_S, delay, is_a, scenario

TENANT = "own"  # which the clients' history does not judge


async def send(clients, *subjects: str, text: str = "text", **terms) -> str:
    records = s.WriteRecords([s.Record("r", list(subjects), [s.Chunk(text)], **terms)])
    return (await insist(lambda: clients.world.ask("write_records", TENANT, records))).results[0].status


async def erase(clients, subject: str) -> None:
    await insist(lambda: clients.world.ask("erase", TENANT, s.Erase([s.Target(subject=subject)])))


async def lives_after_restore(clients, snapshot, *erased: str) -> bool:
    clients.world.wires.taps.clear()
    destroy(clients.world)
    await restore_and_wait(clients, snapshot)
    for subject in erased:
        await erase(clients, subject)
    return bool(await clients.read("get_record", TENANT, id="r"))


async def begin(clients):
    assert await send(clients, "ann") == "stored"
    return await take_snapshot(clients)


async def held_up(clients, *subjects: str, for_s: float = 1.0, **terms) -> asyncio.Task:
    """A write that has logged its subjects, and waits for the bundle."""
    delay(clients, for_s, lambda sender, _, call: sender.role == "store" and is_a(call, "AwaitBundle"))
    writing = clients.world.spawn(send(clients, *subjects, **terms))
    await asyncio.sleep(0.2)
    clients.world.wires.taps.pop()
    return writing


@scenario()
async def test_a_write_that_an_erasure_overtakes_leaves_none_of_its_subjects(clients):
    snapshot, writing = await begin(clients), await held_up(clients, "ann", "bob", "cat")
    await erase(clients, "bob")
    assert await writing == "has_erased_subject"
    assert await lives_after_restore(clients, snapshot, "cat")


@scenario()
async def test_a_write_that_loses_a_race_leaves_none_of_its_subjects(clients):
    snapshot = await begin(clients)
    version = (await clients.read("get_record", TENANT, id="r")).version
    writing = await held_up(clients, "ann", "bob", if_version=version)
    assert [await send(clients, "ann", text="other"), await writing] == ["stored", "conflict"]
    assert await lives_after_restore(clients, snapshot, "bob")


@scenario()
async def test_a_repeat_that_is_refused_takes_back_what_its_first_try_logged(clients):
    snapshot = await begin(clients)
    assert await (await held_up(clients, "ann", "bob", for_s=NEVER_S)) == "unavailable"
    await erase(clients, "bob")
    assert await send(clients, "ann", "bob") == "has_erased_subject"
    assert await lives_after_restore(clients, snapshot)


@pytest.mark.parametrize("other", ["is under way", "overtakes it", "follows it"])
def test_a_refusal_takes_back_no_subject_that_another_write_stores(other):
    @scenario()
    async def run(clients):
        snapshot, refused = await begin(clients), await held_up(clients, "ann", "bob", "cat")
        await erase(clients, "bob")
        if other == "is under way":
            assert await (await held_up(clients, "ann", "cat", for_s=2)) == "stored"
        else:
            if other == "overtakes it":
                delay(clients, 2, lambda _, __, call: is_a(call, "Propose") and "Retract" in repr(call.commands))
            await asyncio.sleep(1.5)
            assert await send(clients, "ann", "cat") == "stored"
        assert await refused in ("has_erased_subject", "unavailable")
        assert await send(clients, "ann", "bob", "cat") == "has_erased_subject"
        assert not await lives_after_restore(clients, snapshot, "cat")

    run()
