"""Each condition, shown a history that breaks it and nothing else."""

import msgspec
import numpy as np
import pytest

from efface.bench.histogram import Histogram
from efface.bench.judge import judge
from efface.bench.meters import CPU_S
from efface.bench.results import Evidence, Fault, Marks, Reading, Result, Run, Tally

VICTIM = 7


def second(fast=1000, slow=0, **failed):
    return Tally(fast + slow, 0, failed, Histogram.of([0.002] * fast + [0.06] * slow), Histogram.of([0.001]))


def reading(at_s):
    """Two nodes idle on 0.1 cores; writes add 0.1 and searches 0.3; the burst adds 1 for its first 70 s."""
    cpu_s = 0.1 * at_s + 0.1 * max(0, at_s - 10) + 0.3 * max(0, at_s - 20) + min(max(0, at_s - 43), 70)
    return Reading(at_s, {"n1": {CPU_S: 0.4 * cpu_s}, "n2": {CPU_S: 100 + 0.6 * cpu_s}})


def sound(part=0, parts=1):
    counts = {
        "vector large found": 96,
        "vector large wanted": 100,
        "vector small found": 100,
        "vector small wanted": 100,
    }
    evidence = Evidence({}, {VICTIM + part: 29.999}, counts | {"aimed": 10, "aimed true": 10}, {"blocked": [0.01] * 99})
    marks = Marks(*map(reading, (0, 10, 20, 23, 43, 133, 113, 115)))
    run = Run({at_s: second() for at_s in range(20, 135)}, {VICTIM + part: 30.0}, marks, 2, 1.0, evidence)
    settings = {"parts": parts, "burst_s": 60, "erasures": 7000, "chunk_writes_per_s": 2000, "records_per_call": 10}
    return Result(2, settings | {"judged": ["vector"], "tenant_sizes": ["large", "small"]}, part, run=run)


def test_a_sound_run_is_valid_and_counts_every_nodes_cpu_for_90_s():
    report = judge([msgspec.json.decode(msgspec.json.encode(sound()), type=Result)])
    assert report.valid
    assert report.figures["searches_per_cpu_s"] == pytest.approx(90_000 / (90 * 0.5 + 70))
    assert (report.figures["last_certificate_s"], report.figures["last_certificate_after_burst_s"]) == (70, 10)


def test_each_step_of_the_load_costs_what_it_adds():
    wanted = {"idle_cores": 0.1, "write_cpu_ms": 2, "search_cpu_us": 300, "burst_cpu_s": 70, "erasure_cpu_ms": 10}
    figures = judge([sound()]).figures
    assert {name: figures[name] for name in wanted} == pytest.approx(wanted)


def test_even_a_few_failed_searches_are_named_with_their_cause_and_time():
    result = sound()
    result.run.seconds |= {40: second(partial=1), 50: second(partial=2, busy=1)}
    report = judge([result])
    assert report.valid
    assert report.failures == ["3 in second -3, 7 of the burst: partial", "1 in second 7 of the burst: busy"]


def test_putting_the_bursts_work_off_gains_nothing():
    result = sound()
    marks = result.run.marks
    marks.window.nodes["n2"][CPU_S] -= 50
    marks.certified, marks.rebuilt = reading(400), reading(500)
    assert judge([result]).figures["searches_per_cpu_s"] == pytest.approx(
        judge([sound()]).figures["searches_per_cpu_s"]
    )


@pytest.mark.parametrize(
    ("spoil", "complaint"),
    [
        (lambda run: run.evidence.sight(VICTIM, 30.001), Fault.LEAK),
        (lambda run: run.evidence.fault(Fault.LOST), Fault.LOST),
        (lambda run: run.seconds.update({50: second(800, 200)}), "worst_window_p99_ms"),
        (lambda run: run.seconds.update({52: second(940, 60), 53: second(940, 60)}), "worst_window_p99_ms"),
        (lambda run: run.seconds.update({132: second(partial=50, busy=50)}), "failed_share"),
        (lambda run: run.evidence.count("vector small wanted", 6), "recall_small"),
        (lambda run: run.evidence.counts.pop("vector large wanted"), "recall_large"),
        (lambda run: run.evidence.time("blocked", 0.2, 0.2), "blocked_p99_ms"),
        (lambda run: run.evidence.count("aimed", 5), "aimed_true_share"),
        (lambda run: setattr(run.marks, "certified", None), "last_certificate_s"),
        (lambda run: run.marks.window.nodes.clear(), "searches_per_cpu_s"),
    ],
)
def test_one_broken_condition_voids_the_run(spoil, complaint):
    result = sound()
    spoil(result.run)
    report = judge([result])
    [problem] = report.broken + report.missed
    assert problem.startswith(complaint)
    assert not report.valid


def test_a_write_that_was_never_acknowledged_is_reported_with_its_commonest_causes():
    result, others = sound(), Evidence()
    for cause in "timed out", "the disk is full", "the disk is full":
        others.fail(Fault.UNACKNOWLEDGED, OSError(cause))
    result.run.evidence.absorb(others, others)
    assert judge([result]).broken == [f"{Fault.UNACKNOWLEDGED} (6 times; 4 of 'the disk is full'; 2 of 'timed out')"]


def test_slowness_outside_the_burst_does_not_count():
    result = sound()
    result.run.seconds.update({42: second(0, 1000), 133: second(0, 1000)})
    assert judge([result]).valid


def test_a_restarted_node_is_reported_and_never_lowers_the_cpu_total():
    result = sound()
    result.run.marks.window.nodes["n2"][CPU_S] = 1.0
    figures = judge([result]).figures
    assert (figures["nodes_unmetered"], figures["server_cores"]) == (1, pytest.approx(0.4 * (0.5 + 70 / 90)))


@pytest.mark.parametrize(("seen_s", "leaks"), [(30.5, 0), (31.1, 1)])
def test_another_machines_sighting_is_allowed_only_the_clock_skew(seen_s, leaks):
    results = [sound(0, 2), sound(1, 2)]
    results[1].run.evidence.sight(VICTIM, seen_s)
    figures = judge(results).figures
    assert (figures["leaks"], figures["searches_per_s"]) == (leaks, 2000)


@pytest.mark.parametrize("parts", [[(0, 2)], [(0, 2), (0, 2)], [(0, 2), (1, 3)]])
def test_missing_repeated_or_unrelated_parts_are_refused(parts):
    with pytest.raises(ValueError, match=r"from each|different options"):
        judge([sound(*part) for part in parts])


def test_a_quantile_is_never_low_and_at_most_one_percent_high():
    durations_s = np.random.default_rng(1).lognormal(-6, 1, 10_000)
    merged = Histogram.total(Histogram.of(part) for part in np.split(durations_s, 4))
    assert 1 <= merged.quantile_ms(0.99) / 1000 / np.quantile(durations_s, 0.99, method="inverted_cdf") <= 1.01
