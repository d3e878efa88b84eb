"""Turns the parts' observations into figures and a verdict. Pure: the same results always give the same report."""

import itertools
import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from efface.bench import costs, meters
from efface.bench.costs import ratio
from efface.bench.plan import CERTIFIED_WITHIN_S
from efface.bench.results import Evidence, Fault, Finale, Load, Reading, Result, Run, Tally

WINDOW_S = 10
SEARCH_P99_MS = 50
FAILED_SHARE = 0.001
RECALL = 0.95
BLOCKED_P99_MS = 100
AIMED_TRUE_SHARE = 0.9
CLOCK_SKEW_S = 1.0  # Allowed between machines. A part's own erasures are judged on its own clock, exactly.
_LISTED_SECONDS = 5


@dataclass
class Report:
    settings: dict[str, Any]
    figures: dict[str, Any] = field(default_factory=dict)
    broken: list[str] = field(default_factory=list)  # Promises.
    missed: list[str] = field(default_factory=list)  # Conditions on speed, recall and the run itself.
    failures: list[str] = field(default_factory=list)  # Of searches, however few: how many, when and why.

    @property
    def valid(self) -> bool:
        return not self.broken and not self.missed

    def require(self, name: str, value: float | None, *, least: float = -math.inf, most: float = math.inf) -> None:
        self.figures[name] = value
        if value is None:
            self.missed.append(f"{name} could not be measured")
        elif not least <= value <= most:
            self.missed.append(f"{name} is {value:.4g}, " + (f"over {most:g}" if value > most else f"under {least:g}"))


def judge(results: Sequence[Result], whole: bool = True) -> Report:
    """Raises ValueError unless the results are of one run, with each part once. Not `whole`: some parts are absent."""
    report = Report(results[0].settings)
    if any(result.settings != report.settings for result in results):
        raise ValueError("the results come from runs with different options")
    for stage in ("load", "run"):
        parts = sorted(result.part for result in results if getattr(result, stage))
        if whole and parts and parts != list(range(report.settings["parts"])):
            raise ValueError(f"the {stage} stage needs one result from each of {report.settings['parts']} parts")
    results = sorted(results, key=lambda result: result.part)
    loads = [result.load for result in results if result.load]
    runs = [result.run for result in results if result.run]
    finales = [result.finale for result in results if result.finale]
    stages: list[Load | Run | Finale] = [*loads, *runs, *finales]
    evidence = Evidence().absorb(*(stage.evidence for stage in stages))
    evidence.fault(Fault.LEAK, leaks(runs))
    report.broken = list(map(evidence.describe, evidence.faults))
    if runs:
        _judge_run(report, runs)
    if loads:
        _judge_load(report, loads)
    for tenants_s in filter(None, (result.tenants_s for result in results)):
        report.figures["tenants_created_s"] = tenants_s
    for finale in finales:
        _judge_finale(report, finale)
    report.figures["leaks"] = evidence.faults.get(Fault.LEAK, 0) + evidence.faults.get(Fault.FOREIGN, 0)
    # The audit reads the sampled writes too.
    report.figures["lost_writes"] = max(evidence.faults.get(fault, 0) for fault in (Fault.LOST, Fault.SAMPLE_LOST))
    for name in ("replies scanned", "records audited", "summaries audited", "certificates verified"):
        report.figures[name.replace(" ", "_")] = evidence.counts.get(name, 0)
    return report


def leaks(runs: Sequence[Run]) -> int:
    """How many victims were shown by a request that was sent after their erasure was acknowledged."""
    return len(
        {
            victim
            for eraser in runs
            for victim, acknowledged_s in eraser.acknowledged_s.items()
            for seer in runs
            if seer.evidence.sightings_s.get(victim, -math.inf)
            > acknowledged_s + (0 if seer is eraser else CLOCK_SKEW_S)
        }
    )


def worst_window_p99_ms(seconds: Sequence[Tally]) -> float | None:
    """Over every stretch of `WINDOW_S` seconds, wherever it starts."""
    windows = (seconds[first : first + WINDOW_S] for first in range(max(1, len(seconds) - WINDOW_S + 1)))
    return max(filter(None, (Tally.total(list(window)).latency.quantile_ms(0.99) for window in windows)), default=None)


def _judge_run(report: Report, runs: Sequence[Run]) -> None:
    figures, settings, marks = report.figures, report.settings, runs[0].marks
    evidence = Evidence().absorb(*(run.evidence for run in runs))
    counts = evidence.counts

    def between(first: Reading, last: Reading) -> list[Tally]:
        return [Tally.total([run.seconds.get(at_s, Tally()) for run in runs]) for at_s in range(first.at_s, last.at_s)]

    def grown(name: str) -> float:
        return meters.growth(marks.burst.nodes, marks.rebuilt.nodes, f"efface_{name}_total")

    calm, burst = Tally.total(between(marks.calm, marks.burst)), Tally.total(between(marks.burst, marks.window))
    if any(run.stopped for run in runs):
        report.missed.append("the run was stopped before its audit")
    report.require("searches_per_cpu_s", costs.main_figure(marks, burst.answered))
    figures |= costs.apart(marks, settings, calm.answered, burst.answered)
    for phase, first, last, tally in (
        ("calm", marks.calm, marks.burst, calm),
        ("burst", marks.burst, marks.window, burst),
    ):
        rounds = meters.growth(first.nodes, last.nodes, "efface_freshness_rounds_total")
        figures[f"{phase}_searches_per_round"] = ratio(tally.answered, rounds)
    figures["searches_per_s"] = ratio(burst.answered, marks.window.at_s - marks.burst.at_s)
    metered = (meters.steady(marks.burst.nodes, last.nodes) for last in (marks.window, marks.last))
    figures["nodes_unmetered"] = runs[0].cluster_nodes - min(map(len, metered))
    for phase, tally in (("calm", calm), ("burst", burst)):
        figures[f"{phase}_p50_ms"], figures[f"{phase}_p99_ms"] = map(tally.latency.quantile_ms, (0.5, 0.99))
    seconds = between(marks.burst, marks.last)
    report.require("worst_window_p99_ms", worst_window_p99_ms(seconds), most=SEARCH_P99_MS)
    tails_ms = [tally.latency.quantile_ms(0.99) or 0 for tally in seconds]
    figures["slow_seconds"] = [at_s for at_s, tail_ms in enumerate(tails_ms) if tail_ms > SEARCH_P99_MS]
    failed = sum((judged := Tally.total(seconds)).failed.values())
    report.require("failed_share", ratio(failed, failed + judged.answered), most=FAILED_SHARE)
    figures["failed"], figures["cached_share"] = judged.failed, ratio(burst.cached, burst.answered)
    report.failures = _failures(between(marks.calm, marks.last), marks.calm.at_s - marks.burst.at_s)
    for kind, size in itertools.product(settings["judged"], settings["tenant_sizes"]):
        recall = ratio(counts.get(f"{kind} {size} found", 0), counts.get(f"{kind} {size} wanted", 0))
        report.require(f"recall_{size}" if kind == "vector" else f"{kind}_recall_{size}", recall, least=RECALL)

    figures["erasures_blocked"] = sum(len(run.acknowledged_s) for run in runs)
    figures["blocked_p50_ms"] = _quantile(evidence, "blocked", 0.5, 1000)
    report.require("blocked_p99_ms", _quantile(evidence, "blocked", 0.99, 1000), most=BLOCKED_P99_MS)
    if counts.get("aimed"):
        report.require("aimed_true_share", counts["aimed true"] / counts["aimed"], least=AIMED_TRUE_SHARE)
    certified_s = marks.certified.at_s - marks.burst.at_s if marks.certified else None
    report.require("last_certificate_s", certified_s, most=CERTIFIED_WITHIN_S)
    figures["last_certificate_after_burst_s"] = certified_s and certified_s - settings["burst_s"]
    figures["last_rebuild_s"] = marks.rebuilt.at_s - marks.burst.at_s
    figures["summaries_invalidated"] = counts.get("summaries reached", 0)
    figures["rebuilds_per_summary"] = ratio(grown("summaries_rebuilt"), counts.get("summaries reached", 0))
    if settings.get("nightly_above"):  # How many of those the burst reached is not known.
        figures["summaries_invalidated"] = figures["rebuilds_per_summary"] = None
        figures["nightly_summaries_audited"] = counts.get("nightly summaries audited", 0)
    figures["bytes_sent_to_workers"] = grown("job_input_bytes")
    figures["summary_missing_p50_s"] = _quantile(evidence, "summary missing", 0.5)
    figures["summary_missing_max_s"] = _quantile(evidence, "summary missing", 1)
    if missing_s := evidence.timings.get("summary missing"):
        figures["summaries_away_share"] = float(np.mean(missing_s)) / max(1, figures["last_rebuild_s"])
    if settings.get("sick"):
        figures["sick_named_after_s"] = named_s = _quantile(evidence, "sick named", 0)
        lapses = [at_s for at_s in evidence.timings.get("sick unnamed", ()) if at_s > (named_s or math.inf)]
        figures["sick_cleared_after_s"] = min(lapses, default=None)
        figures["sound_nodes_named"] = bool(counts.get("sound named"))
    if settings.get("backlog"):
        figures["behind_backlog_max_s"] = _quantile(evidence, "behind backlog", 1)
        figures["backlog_drained_s"] = _quantile(evidence, "backlog drained", 1)
        found = ratio(counts.get("backlog found", 0), counts.get("backlog wanted", 0))
        report.require("recall_backlog", found, least=RECALL)
    figures["bytes_written_per_byte_erased"] = ratio(grown("purge_bytes_written"), grown("purge_bytes_erased"))
    figures["calm_write_p99_ms"] = _quantile(evidence, "written calmly", 0.99, 1000)
    figures["write_p50_ms"] = _quantile(evidence, "written", 0.5, 1000)
    figures["write_p99_ms"] = _quantile(evidence, "written", 0.99, 1000)
    figures["searchable_p99_s"] = _quantile(evidence, "searchable", 0.99)
    figures["late_writes_refused"] = counts.get("late writes refused", 0)
    figures["generator_lag_p99_ms"] = burst.generator_lag.quantile_ms(0.99)
    figures["generator_cores"] = sum(run.generator_cpu_s / max(1, len(run.seconds)) for run in runs)


def _failures(seconds: Sequence[Tally], first_s: int) -> list[str]:
    """The seconds count from the first erasure."""
    lines = []
    for reason, count in Counter(Tally.total(list(seconds)).failed).most_common():
        when = [str(at_s) for at_s, tally in enumerate(seconds, first_s) if tally.failed.get(reason)]
        more = f" and {len(when) - _LISTED_SECONDS} more" * (len(when) > _LISTED_SECONDS)
        lines.append(f"{count:,} in second {', '.join(when[:_LISTED_SECONDS])}{more} of the burst: {reason}")
    return lines


def _judge_load(report: Report, loads: Sequence[Load]) -> None:
    figures, nodes = report.figures, loads[0].nodes
    figures["ingest_chunks_per_s"] = sum(load.chunks for load in loads) / max(load.ingest_s for load in loads)
    figures["ingest_searchable_p99_s"] = _quantile(Evidence().absorb(*(x.evidence for x in loads)), "searchable", 0.99)
    figures["summaries_built_s"] = max(load.summaries_s for load in loads)
    figures["snapshot_s"] = next(filter(None, (load.snapshot_s for load in loads)), None)
    figures["settled"] = all(load.settled for load in loads)
    for name, metric in {
        "lineage_memory": 'efface_lineage_bytes{where="memory"}',
        "lineage_disk": 'efface_lineage_bytes{where="disk"}',
        "memory": "efface_memory_bytes",
        "disk": "efface_disk_bytes",
    }.items():
        figures[f"{name}_bytes_per_chunk"] = ratio(meters.total(nodes, metric), meters.total(nodes, "efface_chunks"))


def _judge_finale(report: Report, finale: Finale) -> None:
    figures, evidence = report.figures, finale.evidence
    figures["repeated_searches_per_cpu_s"] = ratio(finale.cached.answered, finale.cached_cpu_s)
    figures["repeated_cached_share"] = ratio(finale.cached.cached, finale.cached.answered)
    figures["wide_person_summaries"] = evidence.counts.get("wide summaries")
    figures["wide_person_others"] = evidence.counts.get("wide others")
    figures["wide_person_rebuilt_s"] = _quantile(evidence, "wide rebuilt", 1)
    figures["all_targets_in_one_call_s"] = _quantile(evidence, "one call", 1)


def _quantile(evidence: Evidence, name: str, share: float, unit: float = 1) -> float | None:
    durations_s = evidence.timings.get(name)
    return float(np.quantile(durations_s, share, method="higher")) * unit if durations_s else None
