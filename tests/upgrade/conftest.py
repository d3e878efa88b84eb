from unittest.mock import AsyncMock

import pytest

from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import Times


@pytest.fixture
def as_the_release_left_it(monkeypatch):
    """An unpacked sample stands for the original, so a restore must not see when its files were made."""
    monkeypatch.setattr(FolderStore, "times", AsyncMock(return_value=Times()))
