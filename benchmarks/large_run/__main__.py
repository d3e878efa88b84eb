"""A run of `efface bench` and `efface chaos` on many machines, from packing the build to the table of results.

`pack` and `plan` write a kit, which is copied to every machine. Each later stage is one command, which all machines run
at about the same time, and in which each does its own part. docs/internals/large-run.md has all steps.
"""

import subprocess
import sys
from pathlib import Path

import click
import loading
import packing
import reporting
import rounds
import sampler
import starting
import time_table
from jobs import STILL_RUNNING, cancel_job, run_as_job, wait_for_job
from machine import Machine
from run_plan import RunPlan

from efface.cli.cluster import split_settings

_folder = click.Path(file_okay=False, resolve_path=True, path_type=Path)
_program = click.Path(exists=True, dir_okay=False, path_type=Path)
_count = click.IntRange(1)
_within = click.option("--wait-s", default=540, help=f"Then exit with {STILL_RUNNING}, and leave the stage running.")


@click.group(help=__doc__, context_settings={"show_default": True})
def main() -> None:
    pass


@main.command()
@click.argument("kit", type=_folder)
@click.option("--minio", type=_program, required=True, help="The bucket's server.")
def pack(kit: Path, minio: Path) -> None:
    """Put this checkout's build in KIT, with all that it needs but Python. Run it again after a change."""
    packing.pack(kit, minio)


@main.command()
@click.argument("kit", type=_folder)
@click.option("--server", "servers", metavar="HOST:PORT@ZONE", multiple=True, required=True)
@click.option("--loaders", type=_count, default=6, help="Machines that run `efface bench`.")
@click.option(
    "--bucket",
    "buckets",
    metavar="HOST:PORT[/FOLDER]",
    multiple=True,
    required=True,
    help="One machine, or a multiple of four that share the objects. Several need an empty FOLDER each.",
)
@click.option("--spare", "spares", metavar="HOST:PORT", multiple=True, help="One for each server of the last zone.")
@click.option("--shards", type=_count, default=120)
@click.option("--chunks", type=_count, default=2_000_000_000)
@click.option("--tenants", type=_count, default=50_000)
@click.option("--dim", type=_count, default=8)
@click.option("--words", type=click.IntRange(0), default=0, help="With 0, a record's only text is its id.")
@click.option("--summaries-per-record", type=click.IntRange(0), default=1)
@click.option("--rate", type=_count, default=30_000)
@click.option("--erasures", type=_count, default=8000)
@click.option("--write-rate", type=_count, default=2000)
@click.option("--calm-s", type=_count, default=20)
@click.option("--burst-s", type=_count, default=60)
@click.option("--processes", type=_count, default=8, help="Of each loader.")
@click.option("--chaos-rate", type=_count, default=500)
@click.option("--snapshot", is_flag=True, help="Take one after loading, besides any that the cluster takes itself.")
@click.option("--memory-gb", type=float, help="Occupy the rest of each server's memory, so that its data does not fit.")
@click.option("--set", "pairs", metavar="KEY=VALUE", multiple=True, help="A setting of the cluster.")
def plan(kit: Path, pairs: tuple[str, ...], **given) -> None:
    """Write a new cluster's keys and the run's sizes to KIT, in place of any earlier ones.

    Machines are numbered from 0 in this order: the servers, the loaders, the judge, the bucket's, the spares.
    """
    RunPlan(**given).write(kit, split_settings(pairs))


@main.command()
@click.argument("folders", type=click.Path(exists=True, file_okay=False, path_type=Path), nargs=-1, required=True)
def table(folders: tuple[Path, ...]) -> None:
    """Print where the time of each stage went. FOLDERS hold copies of the machines' RESULTS, made after `report`."""
    click.echo("\n\n".join(time_table.tables(folders)))


@main.group()
@click.argument("kit", type=_folder)
@click.argument("index")
@click.argument("work", type=_folder)
@click.argument("results", type=_folder)
@click.pass_context
def on(context: click.Context, kit: Path, index: str, work: Path, results: Path) -> None:
    """Do the part of machine INDEX in a stage, with its data in WORK and its few small files in RESULTS.

    KIT/run is short for this. INDEX `all` does every machine's part on this one, as a rehearsal.
    """
    machines = range(len(RunPlan.read(kit).roles))
    if index == "all":
        stage = sys.argv[sys.argv.index("all") + 3 :]
        parts = [subprocess.Popen([kit / "run", n, work / n, results / n, *stage]) for n in map(str, machines)]
        context.exit(min(filter(None, [part.wait() for part in parts]), default=0))
    context.obj = Machine(kit, click.IntRange(0, machines[-1])(index), work, results)


@on.command()
@click.pass_obj
def start(machine: Machine) -> None:
    """Start the bucket and the nodes, and wait until the cluster is healthy."""
    machine.spawn("sampler", [sys.executable, *sys.argv[:-1], "sample"])
    starting.start(machine)


@on.command()
@click.option("--within-s", default=1800, help="Stop early if the records would take longer than this.")
@click.option("--check-from-s", default=120, help="When the forecasts of time, memory and disk begin to count.")
@click.option("--attempt", default=0, help="Count up to go on with a load that has stopped.")
@_within
@click.pass_obj
def load(machine: Machine, within_s: int, check_from_s: int, attempt: int, wait_s: int) -> None:
    """Create the tenants, write the records and have the summaries built."""
    run_as_job(machine, f"load-{attempt}", lambda job: loading.load(job, within_s, check_from_s), wait_s)


@on.command("round")
@click.argument("number", type=click.IntRange(0, 100))
@click.argument("kind", type=click.Choice(rounds.KINDS))
@click.option("--rate", type=_count, help="In place of the plan's.")
@click.option("--transport", type=click.Choice(["http", "stream"]), default="http")
@click.option("--backlog", default=0, help="Records that wait for their vectors. Needs a plan with one loader.")
@click.option("--fault-s", default=-10, help="When the fault begins, in seconds from the first erasure.")
@click.option("--replace-after-s", default=3, help="From the loss of the zone until the spares are added.")
@click.option("--no-chaos", is_flag=True, help="Leave out `efface chaos`, whose load counts in the servers' CPU time.")
@_within
@click.pass_obj
def round_(machine: Machine, wait_s: int, **given) -> None:
    """Run one burst under load. NUMBER counts up from 0, also after a round that has failed.

    In `leave` the largest tenant leaves. In `slow` the last server runs for 50 ms in 250, and in `restart` it is killed
    and started again. In `zone` the last zone is lost, and the spares replace it. In `rebuild` every replica is rebuilt
    from the oldest snapshot.
    """
    one = rounds.Round(**given)
    run_as_job(machine, f"round-{one.number}", one.run, wait_s)


@on.command()
@_within
@click.pass_obj
def wait(machine: Machine, wait_s: int) -> None:
    """Wait further for the load or the round that is running."""
    wait_for_job(machine, wait_s)


@on.command()
@click.pass_obj
def cancel(machine: Machine) -> None:
    """End the load or the round that is running. The cluster stays up."""
    cancel_job(machine)


@on.command()
@click.option("--log-kb", type=_count, default=500, help="The most that a log may take, once it is compressed.")
@click.pass_obj
def report(machine: Machine, log_kb: int) -> None:
    """Print the figures of all rounds, and put each machine's logs and samples in RESULTS."""
    reporting.report(machine, 1000 * log_kb)


@on.command(hidden=True)
@click.pass_obj
def sample(machine: Machine) -> None:
    sampler.sample_forever(machine)


@on.command()
@click.pass_obj
def stop(machine: Machine) -> None:
    """End all that the stages have started. The data stays, so `start` can follow, as with a new build."""
    cancel_job(machine)
    starting.stop(machine)


if __name__ == "__main__":
    main()
