"""Some things are decided for a whole file by its first rows, which are held back meanwhile."""

from collections.abc import Iterable, Iterator
from itertools import chain, islice

from efface.api.schemas import Record

ROWS_AHEAD = 1000

Parsed = tuple[int, Record | str]  # a line's number, and its record or what is wrong with it


def read_ahead(rows: Iterable[Parsed]) -> tuple[list[Parsed], Iterator[Parsed]]:
    """The first rows, and then all rows."""
    ahead = list(islice(rest := iter(rows), ROWS_AHEAD))
    return ahead, chain(ahead, rest)
