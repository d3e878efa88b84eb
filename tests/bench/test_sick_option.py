"""The option that makes a node slow during the burst."""

import pytest
from click.testing import CliRunner

from efface.chaos import ward
from efface.cli.bench import bench
from tests.bench.test_command import SMALL, run
from tests.skips import may_not


async def test_every_promise_holds_through_the_client_beside_a_late_node():
    if obstacle := ward.obstacle("late_link"):
        pytest.skip(may_not(f"delay a link: {obstacle}"))
    cluster = "--shards", 1, "--workers", 1, "--set", "stores=1", "--set", "purge_interval_s=0.5"
    report = await run(*SMALL, *cluster, "--sick", "late_link", "--stage", "load", "--stage", "run")
    assert (report["settings"]["sick"], report["settings"]["transport"]) == ("late_link", "client")
    assert report["broken"] == [] and report["replies_scanned"] > 0
    assert report["erasures_blocked"] == report["certificates_verified"] == 24


@pytest.mark.parametrize("options", [["--nodes", "2"], ["--cluster", "client.toml"]])
def test_it_is_refused_without_three_nodes_of_the_benchmarks_own(options, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "client.toml").write_text('urls = ["http://127.0.0.1:1"]\ntoken = "secret"\n')
    result = CliRunner().invoke(bench, ["--sick", "starved_cpu", *options])
    assert result.exit_code == 2 and "--sick needs" in result.output
