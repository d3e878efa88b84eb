import re
from pathlib import Path

from efface.server.http.latencies import Histogram
from efface.server.metrics import HELP, render

ROOT = Path(__file__).parents[2]


def test_processes_are_summed_and_ages_are_not():
    report = {"efface_chunks": 2, "efface_oldest_job_seconds": 5, 'efface_lineage_bytes{where="disk"}': 7}
    lines = render([report, report]).splitlines()
    assert {"efface_chunks 4", "efface_oldest_job_seconds 5", 'efface_lineage_bytes{where="disk"} 14'} <= set(lines)
    assert {"# TYPE efface_probe_leaks_total counter", "efface_probe_leaks_total 0"} <= set(lines)


def test_the_histograms_of_processes_are_added_up():
    histogram, name = Histogram(), "efface_search_duration_seconds"
    histogram.note([0.5] * 5000)
    histogram.note([0.0, 60.0])
    lines = set(render([histogram.report(name)] * 2).splitlines())
    ends = '_bucket{le="0.25"} 2.0', '_bucket{le="0.5"} 10002.0', "_count 10004.0", "_sum 5120.0"
    assert {name + end for end in ends} | {"efface_blocked_duration_seconds_count 0.0"} <= lines


def test_every_metric_in_the_source_and_the_alerts_is_described():
    files = [ROOT / "deploy/alerts.yml", *(ROOT / "src/efface").rglob("*.py")]
    named = {name for path in files for name in re.findall(r"(?<![\w.])efface_[a-z_]+_[a-z]+\b", path.read_text())}
    assert named - set(HELP) == {
        "efface_erased_keys",
        "efface_mark_undo",
        "efface_refuse_erased",
    }  # a table and a trigger in PostgreSQL


def test_the_runbook_names_only_alerts_that_exist():
    alerts = set(re.findall(r"alert: (\w+)", (ROOT / "deploy/alerts.yml").read_text()))
    assert set(re.findall(r"`(Efface\w+)`", (ROOT / "docs/runbook.md").read_text())) <= alerts
