import uuid

import pytest

from tests.bridge.conftest import bridge, client, receiver
from tests.cli.conftest import efface

__all__ = ["bridge", "client", "efface", "receiver"]


@pytest.fixture
def tenant():
    return uuid.uuid4().hex
