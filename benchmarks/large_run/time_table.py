"""Where the time of each stage went, as Markdown, from the results that were copied off the machines."""

import json
import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

import msgspec
from samples import FACTS, Span, Trace

DONE_SHARE = 0.99  # of a machine's work. The rest is the steady load's, which never ends
BURST_DONE_SHARE = 0.95  # since `efface chaos` goes on erasing
LEAST_SHARE = 0.02  # of the most work on any machine. With less, a machine has no part in the phase
STATES = "computing", "sending", "disk", "waiting", "stolen"
MORE, MANY_CORES = 1.25, 0.5  # what makes a machine stand out: times the median, and cores beyond it

_BURST = ("purge", "purged", 1), ("rebuild summaries", "rebuilt", 1), ("verify", "verified", 1)
PHASES = {  # each with the metric that rises or falls in it
    "load": (("records", "chunks", 1), ("summaries", "artifacts", 1), ("snapshots", "saved", 1)),
    "restart": (("start", "started", 1), *_BURST),
    "zone": (("copy", "chunks", 1), *_BURST),
    "leave": (("drop the tenant", "chunks", -1), *_BURST),
}
REQUESTS = (
    ("Search, calm", "calm_p50_ms", "calm_p99_ms"),
    ("Search, in the burst", "burst_p50_ms", "burst_p99_ms"),
    ("Erasure to `blocked`", "blocked_p50_ms", "blocked_p99_ms"),
    ("Write, in the burst", "write_p50_ms", "write_p99_ms"),
)


class Finish(NamedTuple):
    at: float
    work: float
    trace: Trace


def tables(folders: Iterable[Path]) -> Iterator[str]:
    """Of a machine or a stage that is there twice, the later folder counts."""
    traces, spans = dict[str, Trace](), dict[str, tuple[Span, Path]]()
    for folder in folders:
        for path in sorted(folder.rglob(FACTS)):
            trace = Trace.read(path.parent)
            traces[trace.facts.name] = trace
        for path in folder.rglob("*.span"):
            spans[path.name] = msgspec.json.decode(path.read_bytes(), type=Span), path.with_suffix(".json")
    for span, verdict in sorted(spans.values(), key=lambda each: each[0].began):
        present = _between(traces.values(), span.began, span.ended)
        figures = json.loads(verdict.read_text()) if verdict.exists() else {"missed": ["it gave no verdict"]}
        problems = "; ".join(figures.get("broken", []) + figures["missed"])
        yield f"## {span.stage}: {span.kind}, {span.ended - span.began:.0f} s"
        yield f"Not valid: {problems}." if problems else "Valid."
        yield "Times are in seconds. The states are a machine's mean cores, in a phase up to its 90%."
        yield _phases(span, present)
        yield _roles(present)
        if span.kind != "load":
            yield _table(("Request", "p50, ms", "p99, ms"), [(n, *map(figures.get, names)) for n, *names in REQUESTS])
            yield _slow_searches(present)


def _between(traces: Iterable[Trace], began: float, ended: float) -> list[Trace]:
    return [some for trace in traces if len((some := trace.between(began, ended)).samples) > 1]


def _phases(span: Span, traces: Sequence[Trace]) -> str:
    rows = []
    for name, metric, sign in PHASES.get(span.kind, _BURST):
        if not (finishes := _finishes(traces, metric, sign)):
            continue
        half, most, last = (finishes[math.ceil(share * len(finishes)) - 1] for share in (0.5, 0.9, 1))
        workers = [finish.trace for finish in finishes]
        whole = _between(workers, span.began, last.at)
        least_s = sum(trace.cores()["computing"] * trace.seconds for trace in whole) / sum(t.facts.cores for t in whole)
        times = [round(finish.at - span.began) for finish in (half, most, last)]
        states = _states(_between(workers, span.began, most.at))
        name += " (still at work as the stage ended)" * (last.at == last.trace.samples[-1].at)
        rows.append((name, len(finishes), *times, round(least_s), *states, _why(last, finishes, span.began)))
    return _table(("Phase", "Machines", "50%", "90%", "Last", "On all their cores", *STATES, "The last one"), rows)


def _finishes(traces: Sequence[Trace], metric: str, sign: int) -> list[Finish]:
    """The earliest first."""
    works = [sign * trace.growth(metric) for trace in traces]
    finishes, share = [], BURST_DONE_SHARE if any(metric == each for _, each, _ in _BURST) else DONE_SHARE
    for trace, work in zip(traces, works, strict=True):
        if work > max(0, LEAST_SHARE * max(works)):
            times, changes = zip(*trace.steps(metric), strict=True)
            ends = (at for at, done in zip(times, accumulate(changes), strict=True) if sign * done >= share * work)
            finishes.append(Finish(next(ends), work, trace))
    return sorted(finishes, key=lambda finish: finish.at)


def _why(last: Finish, finishes: Sequence[Finish], began: float) -> str:
    trace, peers = last.trace.between(began, last.at), _between((each.trace for each in finishes), began, last.at)
    work = last.work / median(finish.work for finish in finishes)
    reasons = [f"{work:.1f} times the median's work"] * (work > MORE) + _ailments(trace, peers)
    return f"{trace.facts.name}: {', '.join(reasons) or 'like the others'}; {_busiest([trace])}"


def _ailments(trace: Trace, peers: Sequence[Trace]) -> list[str]:
    slowness, own = trace.facts.squares_ms / median(peer.facts.squares_ms for peer in peers), trace.cores()
    reasons = ["its node stopped or started"] * trace.has_restarted
    reasons += [f"cores {slowness:.1f} times as slow"] * (slowness > MORE)
    others = [peer.cores() for peer in peers]
    for state in STATES:
        if own[state] > median(other[state] for other in others) + MANY_CORES:
            reasons.append(f"{state} {own[state]:.1f}")
    return reasons


def _roles(traces: Sequence[Trace]) -> str:
    """A machine that waits does so for a role with no idle cores, or for one process that uses a whole core."""
    rows: list[list[object]] = []
    for role in "server", "spare", "loader", "bucket", "judge":
        if some := [trace for trace in traces if trace.facts.role == role]:
            worst = max(trace.cores()["stolen"] for trace in some)
            rates = [fmean(t.rate(f"{way}_bytes") for t in some) / 1e6 for way in ("sent", "read", "written")]
            samples = [sample for trace in some for sample in trace.samples]
            free = min(s.free_memory_bytes for s in samples) / 1e9, min(s.free_disk_bytes for s in samples) / 1e9
            rows.append([role, len(some), *_states(some), worst, *rates, *free, _busiest(some)])
    heads = "Sent, MB/s", "Read", "Written", "Least free memory, GB", "And disk"
    return _table(("Role", "Machines", *STATES, "Most stolen", *heads, "Busiest process"), rows)


def _slow_searches(traces: Sequence[Trace]) -> str:
    servers = [trace for trace in traces if trace.growth("searches")]
    slow = [(trace.growth("searches") - trace.growth("prompt_searches"), trace) for trace in servers]
    rows: list[list[object]] = []
    for count, trace in sorted(slow, key=lambda each: -each[0])[:8]:
        why = ", ".join([*_ailments(trace, servers), _busiest([trace])])
        rows.append([trace.facts.name, round(trace.growth("searches")), round(count), *_states([trace]), why])
    rows.append(["all", round(sum(t.growth("searches") for t in servers)), round(sum(count for count, _ in slow))])
    return _table(("Machine", "Searches", "Over 50 ms in the node", *STATES, "What stands out"), rows)


def _states(traces: Sequence[Trace]) -> list[float]:
    cores = [trace.cores() for trace in traces]
    return [fmean(each[state] for each in cores) for state in STATES]


def _busiest(traces: Sequence[Trace]) -> str:
    uses = ((cores, name, trace.facts.name) for trace in traces for name, cores in trace.cores_by_process().items())
    cores, process, machine = max(uses, default=(0, "none", ""))
    return f"{process.rsplit(' ', 1)[0]}{f' of {machine}' * (len(traces) > 1)} used {cores:.2f}"


def _table(heads: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    def line(cells: Iterable[object]) -> str:
        shown = (f"{cell:.1f}" if isinstance(cell, float) else "" if cell is None else str(cell) for cell in cells)
        return f"| {' | '.join(shown)} |"

    return "\n".join(map(line, [[head[0].upper() + head[1:] for head in heads], ["---"] * len(heads), *rows]))
