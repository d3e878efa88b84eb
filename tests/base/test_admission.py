"""Who gets a place in a line of large calls, and who is refused."""

import asyncio

import pytest

from efface.base.admission import Admission, Limit
from efface.base.errors import Overloaded
from efface.shard.lines import PREVIEWS


class Calls:
    def __init__(self, places=2, patience_s=600.0, **more):
        self._line = Admission(Limit("reads", places, patience_s, **more))
        self.running, self._tasks = [], {}

    async def send(self, name, weight=1):
        """The first letter of its name is its asker."""

        async def run():
            async with self._line.place(name[0], weight):
                self.running.append(name)
                await asyncio.Event().wait()

        self._tasks[name] = task = asyncio.create_task(run())
        await self._settle()
        return task

    async def end(self, *names):
        for name in names:
            self._tasks[name].cancel()
        self.running = [name for name in self.running if name not in names]
        await self._settle()

    async def _settle(self):
        for _ in range(10):
            await asyncio.sleep(0)


async def test_one_asker_leaves_room_for_the_others_and_they_take_turns():
    calls = Calls()
    for name in "a1", "a2", "a3", "a4", "b1", "b2", "b3", "c1":
        await calls.send(name)
    assert calls.running == ["a1", "a2", "b1", "b2"]
    await calls.end("a1", "a2")
    assert calls.running == ["b1", "b2", "a3", "c1"]


async def test_long_previews_of_a_few_tenants_do_not_shut_out_another():
    calls = Calls(**{field: value for field, value in PREVIEWS._asdict().items() if field != "name"})
    for name in [f"{tenant}{shard}" for tenant in "abcd" for shard in range(8)] + ["e1"]:
        await calls.send(name)
    assert "e1" in calls.running


async def test_spare_places_are_bounded_and_go_to_askers_who_hold_none():
    calls = Calls(places=1, spare=2)
    for name in "a1", "b1", "c1", "c2", "d1", "e1":
        await calls.send(name)
    assert calls.running == ["a1", "b1", "c1", "d1"]
    await calls.end("d1")
    assert calls.running == ["a1", "b1", "c1", "e1"]


async def test_light_calls_do_not_pass_a_heavy_one_for_ever():
    calls = Calls()
    for name, weight in ("a1", 1), ("b1", 1), ("c1", 1), ("d1", 1000), ("e1", 1):
        await calls.send(name, weight)
    assert calls.running == ["a1", "b1", "c1"]
    await calls.end("a1")
    assert calls.running == ["b1", "c1", "d1"]


async def test_a_call_that_ends_as_it_waits_or_as_it_is_admitted_keeps_no_place():
    calls = Calls(places=1)
    for name in "a1", "a2", "a3", "a4":
        await calls.send(name)
    await calls.end("a3")
    await calls.end("a1", "a2")
    assert calls.running == ["a4"]


async def test_a_call_that_waits_too_long_is_refused():
    calls = Calls(places=1, patience_s=0.01)
    await calls.send("a1")
    with pytest.raises(Overloaded, match="too many reads"):
        await (await calls.send("a2"))


async def test_a_newcomer_to_a_full_or_old_line_is_refused_at_once(monkeypatch):
    calls = Calls(places=1, most_waiting=2)
    tasks = [await calls.send(name) for name in ("a1", "a2", "a3", "a4", "b1", "b2")]
    monkeypatch.setattr("efface.base.admission.now_s", lambda: asyncio.get_running_loop().time() + 301)
    tasks.append(await calls.send("b3"))
    ended = {at: type(task.exception()) for at, task in enumerate(tasks) if task.done()}
    assert ended == {3: Overloaded, 6: Overloaded}
