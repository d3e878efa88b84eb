"""The stand-in for etcd keeps the same contract as the real thing."""

import asyncio
import random

import pytest

from efface.cluster.control.store import Tip
from tests.etcd.conftest import make_rig  # noqa: F401
from tests.fakes.control_store import Entries, MemoryControlStore

EMPTY = Tip(0, b"")


@pytest.fixture(params=["memory", "etcd"])
async def store(request, make_rig):  # noqa: F811
    if request.param == "memory":
        later = asyncio.get_running_loop().call_later
        return MemoryControlStore(Entries(), random.Random(0), lambda: True, lambda: 0.0, later)
    rig = make_rig(1)
    await rig.start()
    await rig.settle()
    return rig.store


async def test_the_contract(store):
    assert await store.append(Tip(4, b"x"), b"early", b"y") == EMPTY
    assert await store.wait(0, 0.01) == []
    [first] = set(await asyncio.gather(*(store.append(EMPTY, b"%d" % n, b"link%d" % n) for n in range(4))))
    assert await store.read(0) == [(1, first.link.removeprefix(b"link"))]
    assert await store.append(Tip(1, b"forked"), b"no", b"no") == first

    waiting = asyncio.create_task(store.wait(1, 30))
    second = await store.append(first, b"two", b"2")
    assert (await waiting or await store.read(1)) == [(2, b"two")]

    await store.trim(1)
    assert await store.read(0) == [(2, b"two")]
    await store.trim(2)
    assert await store.read(0) == []
    assert await store.append(EMPTY, b"again", b"again") == second == Tip(2, b"2")
