"""`efface chaos`: runs the load and the faults, judges the history, and prints the verdict."""

import json
import secrets
import shlex
import shutil
import sys
import tempfile
from pathlib import Path

import click

from efface.chaos import canaries, run
from efface.chaos.faults import FAULTS
from efface.chaos.history import BadHistory, History
from efface.chaos.judge import judge
from efface.chaos.lab import Lab
from efface.cli.cluster import split_settings

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_POSITIVE = click.FloatRange(0, min_open=True)


@click.command()
@click.option("--nodes", type=click.IntRange(3, 9), default=3, show_default=True)
@click.option("--seconds", type=_POSITIVE, default=60, show_default=True, help="The least time of load and faults.")
@click.option("--seed", type=int, help="Draws the faults and the load.  [default: random]")
@click.option(
    "--clients", type=click.IntRange(1, canaries.MAX_CLIENTS), default=3, show_default=True, help="Processes."
)
@click.option("--rate", type=_POSITIVE, default=3000, show_default=True, help="Reads a second, at most.")
@click.option("--fault", "faults", type=click.Choice(list(FAULTS)), multiple=True, metavar="NAME", help="Only these.")
@click.option("--set", "settings", multiple=True, metavar="KEY=VALUE", help="A setting of the cluster. Repeatable.")
@click.option("--efface", metavar="COMMAND", help="Runs the nodes with another build.")
@click.option("--cluster", type=_FILE, metavar="CLIENT.TOML", help="Loads a running cluster, and injects no faults.")
@click.option("--key", type=_FILE, help="That cluster's public key.  [default: cluster.pub beside CLIENT.TOML]")
@click.option(
    "--lost-disk",
    "lost_disks",
    multiple=True,
    metavar="NODE",
    help="With --cluster or --judge: you emptied or swapped its disk. Once for each time.",
)
@click.option("--history", type=click.Path(dir_okay=False, path_type=Path), help="Keeps the history in this new file.")
@click.option("--judge", "recorded", type=_FILE, metavar="HISTORY", help="Only judges a history.")
def chaos(
    nodes: int,
    seconds: float,
    seed: int | None,
    clients: int,
    rate: float,
    faults: tuple[str, ...],
    settings: tuple[str, ...],
    efface: str | None,
    cluster: Path | None,
    key: Path | None,
    lost_disks: tuple[str, ...],
    history: Path | None,
    recorded: Path | None,
) -> None:
    """Run a cluster under load and faults, and check every promise. Exit 0 only if all were kept."""
    if recorded:
        sys.exit(0 if _report(recorded, None, lost_disks) else 1)
    if lost_disks and not cluster:
        raise click.UsageError("--lost-disk goes with --cluster or --judge, since a run knows its own faults")
    if history and history.exists():
        raise click.BadParameter(f"{history} exists already", param_hint="--history")
    if cluster and (faults or efface):
        raise click.UsageError("--fault and --efface need a cluster of the run's own, so they do not go with --cluster")
    chosen = split_settings(settings)
    folder = Path(tempfile.mkdtemp(prefix="efface-chaos-"))
    seed = secrets.randbelow(1 << 31) if seed is None else seed
    plan = run.Plan(history or folder / "history", seed, seconds, clients, rate)
    _say(f"Seed {seed}, in {folder}")
    if cluster:
        evict_after_s = click.FLOAT(chosen["evict_after_s"]) if "evict_after_s" in chosen else None
        run.on_running_cluster(plan, cluster, key or cluster.with_name("cluster.pub"), evict_after_s)
    else:
        command = shlex.split(efface) if efface else [sys.executable, "-P", "-m", "efface"]
        with Lab(folder, nodes, chosen, command) as lab:
            run.on_own_cluster(plan, lab, list(faults or FAULTS), _say)
    if not _report(plan.history, folder, lost_disks):
        sys.exit(1)
    shutil.rmtree(folder)


def _say(line: str) -> None:
    click.echo(line, err=True)


def _report(path: Path, folder: Path | None, lost_disks: tuple[str, ...]) -> bool:
    try:
        history = History(path)
        if strangers := set(lost_disks) - set(history.setup.nodes):
            raise click.BadParameter(f"{path} has no node {min(strangers)}", param_hint="--lost-disk")
        history.setup.lost_disks = list(lost_disks)
        verdict = judge(history)
    except BadHistory as error:
        raise click.UsageError(str(error)) from error
    for title, counts in ("Faults", verdict.faults), ("Evidence", verdict.evidence):
        click.echo(f"{title}: " + (", ".join(f"{name} {count:,}" for name, count in sorted(counts.items())) or "none"))
    for name, reason in history.setup.left_out.items():
        click.echo(f"Left out: {name} {reason}")
    click.echo(f"Replies checked: {verdict.replies:,}; another {verdict.undecided:,} calls got 429, 503 or no reply")
    for checker, count in verdict.violations.items():
        click.echo(f"\nVIOLATED {checker}, {count:,} times")
        for example in verdict.examples[checker]:
            click.echo(f"  {example}")
    if verdict.violations:
        click.echo("\nThe faults, on the same clock:")
        for fault in sorted((e for e in history.events() if e.kind == "fault"), key=lambda event: event.start):
            nodes = " ".join(f"n{node + 1}" for node in fault.nodes)
            click.echo(f"  {fault.start:.3f}..{fault.end:.3f} {fault.name} {nodes} {fault.detail}")
    summary = {
        "passed": not verdict.violations,
        "seed": history.setup.seed,
        "nodes": len(history.setup.nodes),
        "faults": verdict.faults.total(),
        "replies_checked": verdict.replies,
        "undecided": verdict.undecided,
        "violations": verdict.violations,
        "faults_by_kind": verdict.faults,
        "left_out": sorted(history.setup.left_out),
        "evidence": verdict.evidence,
        "kept": str(folder) if folder and verdict.violations else None,
    }
    click.echo(json.dumps(summary))
    return not verdict.violations
