"""A slow etcd is not buried under copies of a request, or under handshakes that never end."""

import asyncio
import ssl

from efface.base.tasks import attempt, attempt_all
from efface.cluster.etcd.gateway import Gateway, Hedging
from tests.simulation.loop import VirtualLoop

MEMBERS = ["a", "b", "c", "d", "e"]


def test_members_that_each_copy_slows_are_soon_asked_once():
    copies = []

    async def main():
        loop, hedging, busy_until_s = asyncio.get_running_loop(), Hedging(), 0.0

        async def ask(_):
            nonlocal busy_until_s
            copies[-1] += 1
            busy_until_s = max(busy_until_s, loop.time()) + 0.3  # a copy is worked on even if nobody waits for it
            await asyncio.sleep(busy_until_s - loop.time())

        for _ in range(20):
            copies.append(0)
            await attempt(hedging.first_answer(MEMBERS * 8, ask, 0.1, 3.0))

    VirtualLoop().run(main(), 100_000)
    assert copies[0] > 1 and copies[-10:] == [1] * 10


def test_an_election_does_not_slow_the_next_failover():
    asked_s = []

    async def main():
        loop, hedging = asyncio.get_running_loop(), Hedging()
        for _ in range(2):
            asked_s.clear()

            async def ask(_):
                asked_s.append(loop.time())
                await asyncio.sleep(0.005 if asked_s[-1] > asked_s[0] + 0.75 else 60)

            await hedging.first_answer(MEMBERS * 8, ask, 0.1, 3.0)

    VirtualLoop().run(main(), 100_000)
    assert len(asked_s) == 9


def test_requests_that_give_up_on_a_handshake_do_not_begin_another():
    async def main():
        dialled = []
        async with await asyncio.start_server(lambda _, writer: dialled.append(writer), "127.0.0.1", 0) as silent:
            gateway, url = (
                Gateway(ssl.create_default_context()),
                f"https://127.0.0.1:{silent.sockets[0].getsockname()[1]}",
            )
            for _ in range(3):
                assert await attempt_all(gateway.post(url, "kv/range", {}, dict, 0.1) for _ in range(4)) == [None] * 4
            await gateway.close()
            for writer in dialled:
                writer.close()
        return len(dialled)

    assert asyncio.run(main()) == 1
