import uuid

import pytest

from tests.cli.conftest import client  # noqa: F401
from tests.index.conftest import make_node, node, rng  # noqa: F401
from tests.snapshots.conftest import minio  # noqa: F401


@pytest.fixture
def tenant():
    return f"known-{uuid.uuid4().hex[:8]}"
