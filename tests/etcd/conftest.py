import contextlib
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import pytest

from efface.node import ports
from tests.etcd.rig import Rig


@pytest.fixture
async def make_rig(tmp_path: Path) -> AsyncIterator[Callable[..., Rig]]:
    async with contextlib.AsyncExitStack() as stack:

        def make(founders: int, spares: int = 0, **settings: object) -> Rig:
            blocks = [ports.reserve_block() for _ in range(founders + spares)]
            for _, marker in blocks:
                stack.enter_context(marker)
            addresses = [f"127.0.0.1:{port}" for port, _ in blocks]
            rig = Rig(tmp_path / str(blocks[0][0]), addresses, founders, **settings)
            stack.push_async_callback(rig.close)
            return rig

        yield make


@pytest.fixture
async def three(make_rig: Callable[..., Rig]) -> Rig:
    """Three running members that hold one entry."""
    rig = make_rig(3, spares=1)
    await rig.start()
    await rig.settle()
    await rig.append()
    return rig
