"""A revocation is in force at once, but confirmed only when the recovery bundle has it."""

from click.testing import CliRunner

from efface.cli import tokens
from efface.cli.exits import Exit
from efface.cli.main import main
from efface.client import Client, Record
from efface.node.local import LocalCluster
from tests.snapshots.living import mount_again


def test_rotating_the_token_in_use_says_that_a_restore_could_undo_it_and_how_to_finish(tmp_path, monkeypatch):
    with LocalCluster(tmp_path / "cluster", nodes=1, workers=1, stores=1, builtin_workers=False) as cluster:

        def efface(*arguments):
            environment = {"EFFACE_CONFIG": str(cluster.client_toml), "EFFACE_TOKEN": None}
            return CliRunner().invoke(main, arguments, env=environment, catch_exceptions=False)

        with Client(cluster.client_toml) as client:
            client.put_records("shop", [Record("r", ["ada"])])
            client.erase("shop", "ada").wait()
            old = client.whoami().id
        away, replace_token = tmp_path / "unmounted", tokens._replace_token

        def then_lose_the_bundle(*arguments):
            """No token is made while it is away."""
            replace_token(*arguments)
            (cluster.folder / "recovery").rename(away)

        monkeypatch.setattr(tokens, "_replace_token", then_lose_the_bundle)
        rotation = efface("token", "rotate", "--yes", "--retry", "1")
        assert rotation.exit_code == Exit.UNAVAILABLE
        assert "recovery bundle" in rotation.output or "a restore could undo" in rotation.output
        assert f"efface token revoke {old}" in rotation.output
        mount_again(away, cluster.folder / "recovery")
        assert efface("token", "revoke", old, "--yes", "--retry", "120").exit_code == 0
