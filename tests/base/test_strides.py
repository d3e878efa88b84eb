import asyncio

from efface.base.strides import LONG_S, Strides


async def test_strides_take_turns_and_a_long_one_is_followed_by_many_turns_of_other_work():
    events, cpu_s = [], 0.0
    strides = Strides(lambda: cpu_s)

    async def heavy(name):
        nonlocal cpu_s
        for _ in range(3):
            await strides.take()
            cpu_s += 8 * LONG_S
            events.append(name)

    async def light():
        for _ in range(5):
            await strides.take(1)
            await asyncio.sleep(0)
        events.append("light")

    await asyncio.gather(heavy("a"), heavy("b"), light())
    assert events == ["a", "light", "a", "b", "a", "b", "b"]
