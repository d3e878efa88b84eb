"""Runs efface and its peers in turn on this machine, and prints searches a CPU-second and their ratios.

Each round is one `efface bench` for each transport, and then each peer in each of its settings. A ratio is to the
peer's best figure in that round. Further options go to `efface bench`.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import click
from common import data_folder, keeps_data

from efface import Client
from efface.base.errors import Unavailable

# By profile and peer: its script, and the options of each of its settings.
PEERS: dict[str, dict[str, tuple[str, list[list[str]]]]] = {
    "reference": {"qdrant": ("qdrant.py", [[], ["--quantised"]]), "faiss": ("faiss_index.py", [[]])},
    "helpdesk": {"qdrant and tantivy": ("helpdesk.py", [[], ["--quantised"]])},
}


def last_line(*command: object) -> dict:
    ran = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=False)  # 1 if the run is not valid
    if not ran.stdout:
        raise click.ClickException(f"{' '.join(map(str, command))} failed")
    return json.loads(ran.stdout.splitlines()[-1])


@contextlib.contextmanager
def cluster_of(efface: Path | None) -> Iterator[list[object]]:
    """The options that aim this version's benchmark at a new cluster of another, so that both are judged alike."""
    if efface is None:
        yield []
        return
    with (
        tempfile.TemporaryDirectory(prefix="efface-compare-") as scratch,
        subprocess.Popen([efface, "up", Path(scratch, "cluster")], stdout=subprocess.DEVNULL) as nodes,
    ):
        try:
            while not is_healthy(client_toml := Path(scratch, "cluster", "client.toml")):
                if nodes.poll() is not None:
                    raise click.ClickException(f"{efface} up failed")
                time.sleep(0.5)
            yield ["--cluster", client_toml]
        finally:
            nodes.terminate()


def is_healthy(client_toml: Path) -> bool:
    with contextlib.suppress(Unavailable):
        if client_toml.exists():
            with Client(client_toml) as client:
                return client.cluster().healthy
    return False


@click.command(help=__doc__, context_settings={"ignore_unknown_options": True})
@click.option("--profile", type=click.Choice(list(PEERS)), default="reference", show_default=True)
@click.option("--dim", type=int, help="Default: 64, or 768 for the help desk.")
@click.option("--chunks", type=int, help="Default: the workload's own.")
@click.option(
    "--rate", type=int, help="Searches a second. Default: 60,000, 45,000 above 64 dimensions, or the help desk's 3,000."
)
@click.option("--rounds", default=3, show_default=True, help="0 only builds and tunes the peers.")
@click.option(
    "--efface", type=click.Path(exists=True, path_type=Path), help="Another version's command, for the nodes."
)
@click.option(
    "--transport",
    "transports",
    type=click.Choice(["http", "stream"]),
    multiple=True,
    help="Repeatable. Default: both, or plain HTTP with --efface.",
)
@keeps_data
@click.argument("bench_options", nargs=-1, type=click.UNPROCESSED)
def main(profile, dim, chunks, rate, rounds, efface, transports, data, bench_options):
    transports = transports or (["http"] if efface else ["http", "stream"])
    dim = dim or (768 if profile == "helpdesk" else 64)
    rate = rate or (3000 if profile == "helpdesk" else 60_000 if dim <= 64 else 45_000)
    size = ["--dim", dim, *["--chunks", chunks] * bool(chunks)]
    with data_folder(data, "peers") as folder:

        def run_peer(script: str, flags: list[str]) -> int:
            options = *size, "--data", folder, "--seconds", 3, "--cores", len(os.sched_getaffinity(0))
            result = last_line(sys.executable, Path(__file__).with_name(script), *flags, *options)
            return max(result["searches" if profile == "helpdesk" else "vector"]["runs"])

        def run_peers() -> dict[str, list[int]]:
            peers = PEERS[profile].items()
            return {name: [run_peer(script, flags) for flags in settings] for name, (script, settings) in peers}

        def run_efface(transport: str) -> dict:
            with cluster_of(efface) as cluster:
                options = "--profile", profile, *size, "--rate", rate, "--transport", transport, *cluster
                ours = last_line(sys.executable, "-m", "efface", "bench", *options, *bench_options)
            click.echo(json.dumps(ours), err=True)
            return ours

        if not rounds:
            click.echo(json.dumps(run_peers()))
        for _ in range(rounds):
            runs, peers = {transport: run_efface(transport) for transport in transports}, run_peers()
            for transport, ours in runs.items():
                number = ours["searches_per_cpu_s"]
                ratios = {f"over {name}": number and round(number / max(theirs), 2) for name, theirs in peers.items()}
                run = {"dim": dim, "rate": rate, "transport": transport, "valid": ours["valid"], "efface": number}
                click.echo(json.dumps(run | peers | ratios))


if __name__ == "__main__":
    main()
