"""What legal holds cost on three nodes, in a large tenant or over many small ones.

python benchmarks/holds.py [--records 1000000] [--tenants 0]

The data are those of privacy_requests.py, where one agent has a tenth of the large tenant's records.
"""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

from privacy_requests import BATCH, fill_large, fill_small
from three_nodes import options, three_nodes, timed

from efface.client import Chunk, Client, Deferred, Record, Target

ROUNDS = 5


def time_large(client: Client) -> None:
    numbers = itertools.count(100)

    def erase(*subjects: str) -> None:
        with contextlib.suppress(Deferred):
            client.erase("large", *subjects, reference="CASE", near="ignore")

    def write(who: str) -> None:
        client.put_records("large", [Record(f"new{next(numbers)}", [who], [Chunk("a ticket")])])

    def place(name: str, *targets: str | Target) -> None:
        client.put_hold("large", name, *targets)

    def plain(when: str) -> None:
        timed(f"{when}: 100 writes", 3, lambda: list(map(write, ["somebody"] * 100)))
        timed(f"{when}: 100 erasures", 3, lambda: list(map(erase, (f"x{next(numbers)}" for _ in range(100)))))

    plain("no hold")
    timed("a hold on one person", ROUNDS, lambda: place(f"ONE-{next(numbers)}", f"user-{next(numbers)}"))
    timed("a hold on the agent, and its repeats", 3, lambda: place("LARGE", "agent"))
    people = [f"user-{number}" for number in range(10_000, 20_000)]
    timed("a hold on 10,000 people", 1, lambda: place("MANY", *people))
    plain("beside holds")
    timed("100 writes of held records", 3, lambda: list(map(write, ["agent"] * 100)))
    waiting = iter(people)
    timed("a deferral", ROUNDS, lambda: erase(next(waiting)))
    timed("of the rest of the 10,000", 1, lambda: erase(*waiting))
    timed("the agent's", 1, lambda: erase("agent"))
    timed("the list", ROUNDS, lambda: list(client.holds()))
    timed("the release of the 10,000", 1, lambda: client.release_hold("large", "MANY"))
    timed("a hold on everything", 1, lambda: place("ALL", Target(everything=True)))


def time_small(client: Client, tenants: int) -> None:
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda number: fill_small(client, number), range(tenants)))
        placed = pool.map(lambda number: client.put_hold(f"t{number}", "LIT", "user-1"), range(tenants))
        timed("a hold in each, 64 at once", 1, lambda: list(placed))
    numbers = itertools.count()
    timed("a release", ROUNDS, lambda: client.release_hold(f"t{next(numbers)}", "LIT"))
    timed("a hold", ROUNDS, lambda: client.put_hold(f"t{next(numbers)}", "NEW", "user-1"))
    timed("the first page of the list", ROUNDS, lambda: next(iter(client.holds())))


def main() -> None:
    given = options(__doc__, records=1_000_000, tenants=0)
    with three_nodes() as (_, client):
        if given.tenants:
            return time_small(client, given.tenants)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda first: fill_large(client, first), range(0, given.records, BATCH)))
        return time_large(client)


if __name__ == "__main__":
    main()
