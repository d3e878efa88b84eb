"""Runs efface and its peers in turn on this machine, and prints searches a CPU-second and their ratios.

Each round is one `efface bench`, then Qdrant's engine, the same with 8-bit vectors, and faiss. A ratio is to the peer's
best figure in that round, and Qdrant's is to its better setting. Further options go to `efface bench`.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import click
from common import data_folder, keeps_data

PEERS = {"qdrant": ["qdrant.py"], "qdrant 8-bit": ["qdrant.py", "--quantised"], "faiss": ["faiss_index.py"]}


def last_line(*command: object) -> dict:
    ran = subprocess.run(
        list(map(str, command)), stdout=subprocess.PIPE, check=False
    )  # a run that is not valid exits 1
    if not ran.stdout:
        raise click.ClickException(f"{' '.join(map(str, command))} failed")
    return json.loads(ran.stdout.splitlines()[-1])


@click.command(help=__doc__, context_settings={"ignore_unknown_options": True})
@click.option("--dim", default=64, show_default=True)
@click.option("--rate", type=int, help="Searches a second. Default: 60,000, or 45,000 above 64 dimensions.")
@click.option("--rounds", default=3, show_default=True, help="0 only builds and tunes the peers.")
@click.option("--efface", default=Path(sys.executable).with_name("efface"), help="Another version's command.")
@keeps_data
@click.argument("bench_options", nargs=-1, type=click.UNPROCESSED)
def main(dim, rate, rounds, efface, data, bench_options):
    rate = rate or (60_000 if dim <= 64 else 45_000)
    with data_folder(data, "peers") as folder:

        def run_peers() -> dict[str, int]:
            options = "--dim", dim, "--data", folder, "--seconds", 3, "--cores", len(os.sched_getaffinity(0))
            return {
                name: max(
                    last_line(sys.executable, Path(__file__).with_name(script), *flags, *options)["vector"]["runs"]
                )
                for name, (script, *flags) in PEERS.items()
            }

        if not rounds:
            click.echo(json.dumps(run_peers()))
        for _ in range(rounds):
            ours = last_line(efface, "bench", "--dim", dim, "--rate", rate, "--calm-s", 10, *bench_options)
            click.echo(json.dumps(ours), err=True)
            number, peers = ours["searches_per_cpu_s"], run_peers()
            ratios = {"over qdrant": max(peers["qdrant"], peers["qdrant 8-bit"]), "over faiss": peers["faiss"]}
            ratios = {name: round(number / theirs, 2) for name, theirs in ratios.items()}
            click.echo(
                json.dumps({"dim": dim, "rate": rate, "valid": ours["valid"], "efface": number} | peers | ratios)
            )


if __name__ == "__main__":
    main()
