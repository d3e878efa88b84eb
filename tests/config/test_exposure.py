import pytest
from click.testing import CliRunner

from efface.cli.main import main


@pytest.mark.parametrize(
    ("host", "setting", "said"),
    [
        ("db.example", "tls=false", "traffic between machines is not encrypted"),
        ("db.example", "etcd_endpoints=http://etcd.example:2379", "traffic to etcd is not encrypted"),
        ("db.example", "etcd_endpoints=https://etcd.example:2379", None),
        ("127.0.0.1", "etcd_endpoints=http://[::1]:2379", None),
        ("127.0.0.1", "tls=false", None),
    ],
)
def test_init_says_what_would_cross_a_network_as_plain_text(tmp_path, host, setting, said):
    result = CliRunner().invoke(main, ["init", str(tmp_path), "--node", f"{host}:7700", "--set", setting])
    assert result.exit_code == 0
    assert said in result.output if said else "not encrypted" not in result.output
