import pytest

from tests.snapshots.servers import running


@pytest.fixture(scope="session")
def seaweedfs(tmp_path_factory):
    with running("seaweedfs", tmp_path_factory.mktemp("s3")) as environment:
        yield environment


@pytest.fixture(scope="session")
def minio(tmp_path_factory):
    with running("minio", tmp_path_factory.mktemp("s3")) as environment:
        yield environment
