"""A real Prometheus scrapes real nodes, loads the alerts, and answers every query of the dashboard."""

import json
import re
import shutil
import subprocess
from importlib.metadata import version
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlencode, urlsplit
from urllib.request import ProxyHandler, build_opener

import pytest

from efface.client import Client
from efface.cluster.etcd.binary import plain_environment
from efface.node.ports import reserve_block
from tests.cluster.live import within

DEPLOY = Path(__file__).parents[2] / "deploy"
DASHBOARD = json.loads((DEPLOY / "dashboard.json").read_text())
# These have a label only while there is something to report.
SOMETIMES_LABELLED = ("efface_problems", "efface_warnings", "efface_recipe_jobs_waiting")


@pytest.fixture(scope="module")
def query(cluster, tmp_path_factory):
    if not shutil.which("prometheus"):
        pytest.skip("prometheus is not on PATH")
    folder, (port, marker) = tmp_path_factory.mktemp("prometheus"), reserve_block()
    with Client(cluster.client_toml) as client:
        job = {"job_name": "efface", "bearer_token": client.create_token("metrics").token}
    job["static_configs"] = [{"targets": [urlsplit(url).netloc for url in cluster.urls]}]
    times = {"scrape_interval": "3s", "evaluation_interval": "3s"}
    config = {"global": times, "rule_files": [str(DEPLOY / "alerts.yml")], "scrape_configs": [job]}
    (folder / "prometheus.yml").write_text(json.dumps(config))

    def ask(expression):
        url = f"http://127.0.0.1:{port}/api/v1/query?{urlencode({'query': expression})}"
        try:
            with build_opener(ProxyHandler({})).open(url, timeout=30) as reply:
                return json.load(reply)["data"]["result"]
        except OSError as error:
            assert not isinstance(error, HTTPError) or error.code == 503, (expression, error.read())
            return []  # it is starting

    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    command += [f"--web.listen-address=127.0.0.1:{port}", "--log.level=warn"]
    with marker, subprocess.Popen(command, cwd=folder, env=plain_environment()) as server:
        try:
            assert within(90, lambda: len(ask("count_over_time(efface_build_info[5m]) >= 3")) == len(cluster.urls))
            yield ask
        finally:
            server.kill()


def test_every_query_of_the_dashboard_finds_series_with_the_labels_of_its_legend(query):
    targets = [target for panel in DASHBOARD["panels"] for target in panel["targets"]]
    assert targets
    for target in targets:
        expression = target["expr"].replace("$instance", ".*").replace("$__rate_interval", "1m")
        assert (found := query(expression)), expression
        if not any(name in expression for name in SOMETIMES_LABELLED):
            labels = set(re.findall(r"{{(\w+)}}", target["legendFormat"]))
            assert all(labels <= series["metric"].keys() for series in found), expression


def test_every_node_has_a_lease_that_raises_no_alert(query, cluster):
    (threshold,) = re.findall(r"efface_bundle_lease_seconds < (\d+)", (DEPLOY / "alerts.yml").read_text())
    assert len(query(f"efface_bundle_lease_seconds >= {threshold} <= 900")) == len(cluster.urls)


def test_status_and_metrics_give_each_nodes_release(query, cluster):
    with Client(cluster.client_toml) as client:
        assert [node.release for node in client.cluster().nodes] == [version("efface")] * len(cluster.urls)
    found = [(one["metric"]["release"], one["value"][1]) for one in query("efface_build_info")]
    assert found == [(version("efface"), "1")] * len(cluster.urls)
