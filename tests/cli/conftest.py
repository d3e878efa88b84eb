import json

import pytest
from click.testing import CliRunner

from efface.cli.main import main
from efface.client import Client


@pytest.fixture
def client(cluster):
    with Client(cluster.client_toml) as connected:
        yield connected


@pytest.fixture
def efface(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def run(*arguments, code=0, answer=None):
        environment = {"EFFACE_CONFIG": str(cluster.client_toml), "EFFACE_TOKEN": None}
        result = CliRunner().invoke(main, list(map(str, arguments)), answer, environment, catch_exceptions=False)
        assert result.exit_code == code, result.output
        return json.loads(result.stdout) if "--json" in arguments else result.output

    return run
