"""What a run cost the servers: the main figure, and the CPU time of a search, a write and an erasure apart."""

from typing import Any

from efface.bench import meters
from efface.bench.results import Marks, Reading
from efface.bench.workload import CHUNKS_PER_RECORD


def main_figure(marks: Marks, answered: int) -> float | None:
    """The window's searches over its CPU time. Later purges and rebuilds are added, so delay gains nothing."""
    if not (in_window_s := meters.growth(marks.burst.nodes, marks.window.nodes, meters.CPU_S)):
        return None
    later_s = _above_calm(marks, marks.last) - _above_calm(marks, marks.window)
    return answered / (in_window_s + max(0.0, later_s))


def apart(marks: Marks, settings: dict[str, Any], calm_answered: int, answered: int) -> dict[str, Any]:
    """Each step of the load costs what it adds to the step before."""
    idle, writing = _cores(marks.idle, marks.writes), _cores(marks.writes, marks.searches)
    calm, calm_s = _cores(marks.calm, marks.burst), marks.burst.at_s - marks.calm.at_s
    calls_per_s = settings["chunk_writes_per_s"] / CHUNKS_PER_RECORD / settings["records_per_call"]
    in_calm, burst_s = ratio(calm_answered, calm * calm_s), _above_calm(marks, marks.last)
    kinds = meters.kinds_of_process(marks.last.nodes).items()
    return {
        "calm_searches_per_cpu_s": in_calm,
        "burst_to_calm": ratio(main_figure(marks, answered) or 0, in_calm or 0),
        "server_cores": _cores(marks.burst, marks.window),
        "idle_cores": idle,
        "search_cpu_us": ratio(1e6 * (calm - writing) * calm_s, calm_answered),
        "write_cpu_ms": 1e3 * (writing - idle) / calls_per_s,
        "erasure_cpu_ms": 1e3 * burst_s / settings["erasures"],
        "burst_cpu_s": burst_s,
        "calm_cores_by_kind": {kind: round(_cores(marks.calm, marks.burst, series), 2) for kind, series in kinds},
        "burst_cpu_s_by_kind": {kind: round(_above_calm(marks, marks.last, series), 1) for kind, series in kinds},
    }


def ratio(above: float, below: float) -> float | None:
    return above / below if below else None


def _cores(first: Reading, last: Reading, series: str = meters.CPU_S) -> float:
    return ratio(meters.growth(first.nodes, last.nodes, series), last.at_s - first.at_s) or 0.0


def _above_calm(marks: Marks, last: Reading, series: str = meters.CPU_S) -> float:
    """The CPU time from the first erasure on, less what the same searches and writes took with no erasures."""
    above = _cores(marks.burst, last, series) - _cores(marks.calm, marks.burst, series)
    return above * (last.at_s - marks.burst.at_s)
