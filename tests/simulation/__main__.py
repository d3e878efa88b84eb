"""Runs schedules from the command line: `python -m tests.simulation 17` tells the story of one."""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import click

from tests.simulation.schedule import simulate


@click.command()
@click.argument("first", type=int)
@click.argument("count", type=int, default=1)
@click.option("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="How many to run at once.")
def main(first: int, count: int, jobs: int) -> None:
    """Runs COUNT schedules, from the seed FIRST."""
    if count == 1:
        outcome = simulate(first, tell=True)
        print(*outcome.story, outcome.fingerprint, outcome.failure or "passed", sep="\n")
        sys.exit(bool(outcome.failure))
    began_s, totals = time.monotonic(), Counter()
    with ProcessPoolExecutor(jobs) as pool:
        for outcome in pool.map(simulate, range(first, first + count)):
            totals += outcome.counts + Counter(failed=bool(outcome.failure), simulated_s=round(outcome.simulated_s))
            if outcome.failure:
                print(f"seed {outcome.seed}: {outcome.failure.splitlines()[0][:200]}", flush=True)
    print(f"{count} schedules in {time.monotonic() - began_s:.0f} s:", dict(totals))
    sys.exit(bool(totals["failed"]))


main()
