"""`efface bench`: a workload against a cluster, judged from outside."""

import contextlib
import math
import os
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import click
import msgspec
import uvloop

from efface.bench import stages
from efface.bench.fit import Misfit, check_room
from efface.bench.judge import Report, judge
from efface.bench.plan import Plan
from efface.bench.profiles import PROFILES
from efface.bench.results import Result
from efface.bench.running import Sicken
from efface.bench.victims import Victims
from efface.chaos import ward
from efface.chaos.sicknesses import SICKNESSES
from efface.cli.cluster import split_settings
from efface.client.access import find_nodes
from efface.node.local import LocalCluster

CORES = len(os.sched_getaffinity(0))
SEARCHES_PER_CORE_S = 300

_count = click.IntRange(1)
_rate = click.FloatRange(1, 1e8)
_time = click.FloatRange(0, 1e10)


@click.command(context_settings={"show_default": True})
@click.option("--profile", type=click.Choice(list(PROFILES)), default="reference", help="The workload.")
@click.option("--scale", type=click.FloatRange(1e-4, 1e3), default=1.0, help="Multiplies the workload's size.")
@click.option(
    "--dim", type=click.IntRange(2, 4096), show_default="64, or 768", help="Above 64, the reference is half as large."
)
@click.option("--seed", type=click.IntRange(0), default=1)
@click.option("--chunks", type=click.IntRange(1000, 10**10), show_default="4 million, or 1 million; scaled")
@click.option("--tenants", type=click.IntRange(1, 999_999), show_default="1,000, or 5,000; scaled down")
@click.option(
    "--words", type=click.IntRange(0, 1000), show_default="16, or 144", help="In a chunk, after its record's id."
)
@click.option("--least-text", is_flag=True, help="Give text only to the first chunk of each record, to save room.")
@click.option("--summaries-per-record", type=click.IntRange(0, 100), show_default="4, or 0")
@click.option(
    "--nightly-above",
    type=_count,
    metavar="CHUNKS",
    help="The nightly job summarises larger tenants, on all their shards. Posted summaries lie on a tenant's first.",
)
@click.option("--rate", type=_rate, show_default=f"{SEARCHES_PER_CORE_S} a core, or 3,000", help="Searches a second.")
@click.option("--mode", type=click.Choice(["vector", "keyword", "hybrid"]), default="vector")
@click.option(
    "--transport",
    type=click.Choice(["http", "stream", "client"]),
    show_default="http, or client with --sick",
    help="Send each search as a request of plain HTTP, or many at once on the Python client's streams, or through the"
    " whole client, which also hedges.",
)
@click.option(
    "--sick",
    type=click.Choice(list(SICKNESSES)),
    help="Make the first node slow from 5 s before the first erasure until the last. It needs root.",
)
@click.option(
    "--least-busy",
    is_flag=True,
    # Off, since with few nodes it would hide one node's stalls. Use it with faults (journal/large-run.md).
    help="Send a search of plain HTTP to the replica with the fewest unanswered, and not to each in turn.",
)
@click.option("--write-rate", type=_rate, show_default="2,000, or 1,200; scaled down", help="Chunks a second.")
@click.option("--erasures", type=_count, show_default="8,000, fewer for fewer chunks")
@click.option("--calm-s", type=_count, show_default="20, scaled down", help="Length of the phase with no erasures.")
@click.option("--burst-s", type=click.IntRange(1, 600), show_default="60, scaled down", help="Erasures span this.")
@click.option("--tenant-leaves", is_flag=True, help="Erase the largest tenant halfway through the burst.")
@click.option("--tenant-has-left", is_flag=True, help="An earlier round had --tenant-leaves.")
@click.option("--trickle", type=click.FloatRange(0.01, 600), metavar="SECONDS", help="Erase one person so often.")
@click.option("--backlog", type=click.IntRange(0, 10**9), default=0, help="Records that wait for their vectors.")
@click.option(
    "--other-jobs",
    type=click.IntRange(0),
    default=0,
    help="Beside another load, whose jobs never end: take the rebuilds to be over once only so many jobs wait.",
)
@click.option("--nodes", type=click.IntRange(1, 99), default=3, help="Of the cluster that the benchmark starts.")
@click.option("--shards", type=_count, help="Of the cluster that the benchmark starts.")
@click.option("--workers", type=_count, help="Short for --set workers=N.")
@click.option("--set", "pairs", metavar="KEY=VALUE", multiple=True, help="A setting for the cluster that it starts.")
@click.option(
    "--cluster",
    "client_toml",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="Use this client.toml's cluster. It keeps the workload's tenants and tombstones, so use a throw-away one.",
)
@click.option("--shard-chunks", type=_count, help="Spread a tenant over a shard for each so many chunks.")
@click.option(
    "--stage",
    "chosen",
    type=click.Choice(stages.STAGES + stages.OPTIONAL_STAGES),
    multiple=True,
    help="Only these. Repeatable. Two run only if named: `tenants` first creates each tenant with its size, and"
    " `finish` erases the rest of the people of a round that was cut short.",
)
@click.option("--no-snapshot", is_flag=True, help="End the load stage without a snapshot, where none would fit.")
@click.option(
    "--progress",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Note in this folder how far the loading is, and go on from what it says.",
)
@click.option("--round", "round_", type=click.IntRange(0, 100), default=0, help="Count up to repeat the run stage.")
@click.option("--part", default="0/1", metavar="I/N", help="This machine's share of the load, counted from 0.")
@click.option("--start-at", type=_time, metavar="UNIX_TIME", help="When all parts start the run.")
@click.option("--ask-start", is_flag=True, help="Print `ready` when the run could start, and read its time from stdin.")
@click.option("--processes", type=click.IntRange(1, 256), help="For loading and auditing. The same in all parts.")
@click.option("--output", type=click.File("wb", lazy=False), help="Write the observations here, for --merge.")
@click.option("--merge", is_flag=True, help="Run nothing; judge the RESULTS of all parts together.")
@click.argument("results", nargs=-1, type=click.Path(exists=True, dir_okay=False, path_type=Path))
def bench(merge: bool, results: tuple[Path, ...], **given: Any) -> None:
    """Measure searches a server CPU-second during a burst of erasures. Exit 0 only if the run is valid.

    Where an option has two defaults, the second is that of `--profile helpdesk`.
    """
    if merge != bool(results):
        raise click.UsageError("--merge and RESULTS go together")
    report = _merge(results) if merge else _measure(given)
    _show(report)
    if not report.valid:
        raise SystemExit(1)


def _measure(given: dict[str, Any]) -> Report:
    try:
        plan = _plan(given)
        if not given["client_toml"]:
            check_room(plan, given["nodes"], tempfile.gettempdir())
        victims = Victims.choose(plan)
        if given["client_toml"]:
            find_nodes(given["client_toml"], None, None, None)
    except (ValueError, Misfit) as error:
        raise click.UsageError(str(error)) from error
    chosen = given["chosen"] or stages.STAGES
    if given["client_toml"] is None and ("load" not in chosen or plan.parts > 1 or plan.round):
        raise click.UsageError("--part, --round and leaving out the load stage all need --cluster")
    if given["client_toml"] and (given["pairs"] or given["workers"] or given["shards"]):
        raise click.UsageError("--set, --workers and --shards cannot change the cluster that --cluster names")
    if given["sick"] and (given["client_toml"] or given["nodes"] < 3):
        raise click.UsageError("--sick needs a cluster of three or more nodes that the benchmark starts itself")
    if given["sick"] and (obstacle := ward.obstacle(given["sick"])):
        raise click.UsageError(f"--sick {given['sick']} {obstacle}")
    has_start = given["start_at"] is not None or given["ask_start"]
    if plan.parts > 1 and ("finale" in chosen or ("run" in chosen and not has_start)):
        raise click.UsageError("--part needs either --stage load, or --stage run with --start-at or --ask-start")
    when_to_start = _ask_start if given["ask_start"] else lambda: given["start_at"]
    with _cluster(given) as (client_toml, sicken):
        plan = replace(plan, client_toml=client_toml)
        try:
            result = uvloop.run(stages.perform(plan, victims, chosen, when_to_start, _progress, sicken))
        except Misfit as error:
            raise click.UsageError(str(error)) from error
    if given["output"]:
        given["output"].write(msgspec.json.encode(result))
    if plan.parts > 1:
        _progress("These figures count this part's load alone. The whole run's come from --merge.")
    return judge([result], whole=False)


def _ask_start() -> float:
    click.echo("ready")
    return float(_time(sys.stdin.readline()))


def _plan(given: dict[str, Any]) -> Plan:
    part, _, parts = given["part"].partition("/")
    if not (part.isdecimal() and parts.isdecimal() and int(part) < int(parts)):
        raise ValueError("--part is I/N, with I from 0 to N - 1")
    if given["trickle"] and given["erasures"]:
        raise ValueError("--trickle and --burst-s decide the number of erasures, so leave out --erasures")
    if given["tenant_has_left"] and (given["tenant_leaves"] or not given["round_"] or given["tenants"] == 1):
        raise ValueError("--tenant-has-left needs other tenants, and a later --round than that of --tenant-leaves")
    if given["backlog"] and int(parts) > 1:
        raise ValueError("--backlog needs a run of one part")
    profile, scale = PROFILES[given["profile"]], given["scale"]
    usual = profile.workload()
    if usual.profile == "helpdesk" and (int(parts) > 1 or given["round_"] or given["mode"] != "vector"):
        raise ValueError(
            "--profile helpdesk has its own mix of searches, and is judged by the writes of one process; "
            "leave out --mode, --part and --round"
        )
    if usual.profile == "helpdesk" and (given["least_text"] or given["nightly_above"]):
        raise ValueError(
            "--profile helpdesk has long texts and no summaries; leave out --least-text and --nightly-above"
        )
    shrink = min(1.0, scale)
    gently = max(0.1, math.sqrt(shrink))  # Rates and durations shrink less than sizes, or nothing could be timed.
    shaping = "dim", "seed", "words", "summaries_per_record", "least_text", "nightly_above"
    shape = {name: given[name] for name in shaping if given[name] is not None}
    reference_chunks = usual.chunks // (2 if shape.get("dim", 0) > usual.dim and usual.profile == "reference" else 1)
    chunks = given["chunks"] or max(1000, round(reference_chunks * scale))
    tenants = given["tenants"] or max(4, round(usual.tenants * shrink))
    burst_s = given["burst_s"] or round(60 * gently)
    trickled = given["trickle"] and max(1, round(burst_s / given["trickle"]))
    return Plan(
        workload=profile.workload(chunks, tenants, **shape),
        client_toml=Path(),
        rate=given["rate"] or max(100, round((profile.searches_per_s or SEARCHES_PER_CORE_S * CORES) * gently)),
        mode=given["mode"],
        transport=given["transport"] or ("client" if given["sick"] else "http"),
        sick=given["sick"] or "",
        chunk_writes_per_s=given["write_rate"] or round(profile.chunk_writes_per_s * gently),
        erasures=given["erasures"] or trickled or round(8000 * min(1.0, chunks / reference_chunks)),
        calm_s=given["calm_s"] or round(20 * gently),
        burst_s=burst_s,
        tenant_leaves=given["tenant_leaves"],
        round=given["round_"],
        shard_chunks=given["shard_chunks"],
        processes=given["processes"] or min(8, max(2, CORES // 2)),
        part=int(part),
        parts=int(parts),
        backlog=given["backlog"],
        other_jobs=given["other_jobs"],
        least_busy=given["least_busy"],
        tenant_has_left=given["tenant_has_left"],
        snapshot=not given["no_snapshot"],
        progress=given["progress"],
    )


@contextlib.contextmanager
def _cluster(given: dict[str, Any]) -> Iterator[tuple[Path, Sicken]]:
    if given["client_toml"]:
        yield given["client_toml"].absolute(), contextlib.nullcontext
        return
    settings = split_settings(given["pairs"]) | ({"workers": given["workers"]} if given["workers"] else {})
    with tempfile.TemporaryDirectory(prefix="efface-bench-") as scratch:
        if given["sick"]:
            with ward.open_ward(Path(scratch), given["nodes"], given["shards"], settings) as patients:
                yield patients.client_toml, partial(patients.sick, 0, given["sick"])
        else:
            with LocalCluster(Path(scratch, "cluster"), given["nodes"], given["shards"], **settings) as cluster:
                cluster.wait_healthy()
                yield cluster.client_toml, contextlib.nullcontext


def _merge(paths: tuple[Path, ...]) -> Report:
    try:
        return judge([msgspec.json.decode(path.read_bytes(), type=Result) for path in paths])
    except (ValueError, msgspec.DecodeError) as error:
        raise click.ClickException(f"cannot merge these results: {error}") from error


def _progress(text: str) -> None:
    click.echo(text, err=True)


def _show(report: Report) -> None:
    figures = {name: _rounded(value) for name, value in report.figures.items()}
    for name, value in figures.items():
        click.echo(f"{name:<36}{'-' if value is None else value}")
    for failure in report.failures:
        click.echo(f"failed searches: {failure}")
    problems = report.broken + report.missed
    click.echo("NOT VALID: " + "; ".join(problems) if problems else "valid")
    verdict = {"valid": report.valid, "broken": report.broken, "missed": report.missed, "failures": report.failures}
    click.echo(msgspec.json.encode({"settings": report.settings, **figures, **verdict}))


def _rounded(value: Any) -> Any:
    if not isinstance(value, float):
        return value
    return round(value) if abs(value) >= 1000 else float(f"{value:.4g}")
