"""Runs schedules from the command line: `python -m tests.simulation 17` tells the story of one."""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from tests.simulation.planted import BUGS
from tests.simulation.schedule import shape_of, simulate


@click.command()
@click.argument("first", type=int)
@click.argument("count", type=int, default=1)
@click.option("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="How many to run at once.")
@click.option("--plant", type=click.Choice(list(BUGS)), help="A bug to plant first.")
def main(first: int, count: int, jobs: int, plant: str | None) -> None:
    """Runs COUNT schedules, from the seed FIRST."""
    run = partial(simulate, plant=plant and BUGS[plant].plant)
    if count == 1:
        outcome = run(first, tell=True)
        print(*outcome.story, outcome.fingerprint, outcome.failure or "passed", sep="\n")
        sys.exit(bool(outcome.failure))
    began_s, totals = time.monotonic(), Counter()
    with ProcessPoolExecutor(jobs, initializer=os.nice, initargs=(10,)) as pool:
        largest_first = sorted(range(first, first + count), key=lambda seed: -shape_of(seed).nodes)
        for outcome in pool.map(run, largest_first):
            totals += outcome.counts + Counter(failed=bool(outcome.failure), simulated_s=round(outcome.simulated_s))
            if outcome.failure:
                print(
                    f"python -m tests.simulation {outcome.seed}  # {outcome.failure.splitlines()[0][:200]}", flush=True
                )
    print(f"{count} schedules in {time.monotonic() - began_s:.0f} s:", *(f"{n}={c}" for n, c in sorted(totals.items())))
    sys.exit(bool(totals["failed"]))


main()
