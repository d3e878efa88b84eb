import re
from pathlib import Path

from efface.server.metrics import HELP, render

ROOT = Path(__file__).parents[2]


def test_processes_are_summed_and_ages_are_not():
    report = {"efface_chunks": 2, "efface_oldest_job_seconds": 5, 'efface_lineage_bytes{where="disk"}': 7}
    lines = render([report, report]).splitlines()
    assert {"efface_chunks 4", "efface_oldest_job_seconds 5", 'efface_lineage_bytes{where="disk"} 14'} <= set(lines)
    assert {"# TYPE efface_probe_leaks_total counter", "efface_probe_leaks_total 0"} <= set(lines)


def test_every_metric_in_the_source_and_the_alerts_is_described():
    files = [ROOT / "deploy/alerts.yml", *(ROOT / "src/efface").rglob("*.py")]
    named = {name for path in files for name in re.findall(r"(?<![\w.])efface_[a-z_]+_[a-z]+\b", path.read_text())}
    assert named - set(HELP) == set()


def test_the_runbook_names_only_alerts_that_exist():
    alerts = set(re.findall(r"alert: (\w+)", (ROOT / "deploy/alerts.yml").read_text()))
    assert set(re.findall(r"`(Efface\w+)`", (ROOT / "docs/runbook.md").read_text())) <= alerts
