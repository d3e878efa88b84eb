import sys
import time
from unittest.mock import AsyncMock

import pytest

from efface.base.config import trust
from efface.bundle import originals
from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import Times
from efface.cluster.control import commands as c
from efface.snapshots.restore import restoration


@pytest.fixture(autouse=True)
def soon_after_the_release(monkeypatch):
    """A sample's cluster.pub has no date, and would expire as the sample ages."""
    monkeypatch.setattr(trust, "UNDATED_MS", int(time.time() * 1000))


@pytest.fixture
def as_the_release_left_it(monkeypatch):
    """An unpacked sample stands for the original, so a restore must not see when or where its files were made.

    Its nodes ran on another machine, and their leases ended long ago. A restored cluster would wait them out.
    """
    founding = restoration._founding
    monkeypatch.setattr(restoration, "_founding", lambda *given: [*founding(*given), c.LeasesLapsed(sys.maxsize)])
    monkeypatch.setattr(FolderStore, "times", AsyncMock(return_value=Times()))
    monkeypatch.setattr(originals, "_is_same", lambda *_: True)
