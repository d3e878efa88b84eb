from pathlib import Path

import pytest

from efface.base.disk import Disk, RealDisk
from efface.engine.storage.cipher import Cipher
from tests.fakes.disk import MemoryDisk
from tests.storage.samples import KEY


@pytest.fixture(params=["real", "memory"])
def disk(request: pytest.FixtureRequest, tmp_path: Path) -> Disk:
    return RealDisk(tmp_path) if request.param == "real" else MemoryDisk()


@pytest.fixture(params=[KEY, None], ids=["encrypted", "plain"])
def cipher(request: pytest.FixtureRequest) -> Cipher:
    return Cipher(request.param)
