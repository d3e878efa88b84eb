import pytest

from efface.client import Client
from efface.outside.store import Fingerprint


@pytest.fixture(autouse=True)
def no_earlier_caches(request):
    """The cluster is shared, and the servers of earlier tests' custodians are gone."""
    if "cluster" in request.fixturenames:
        with Client(request.getfixturevalue("cluster").client_toml) as client:
            for each in client.custodians():
                if Fingerprint.parse(each.store).cache:
                    client.retire_custodian(each.name, abandon=True)
