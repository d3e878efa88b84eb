"""A tenant's first vector fixes its size for ever, so one odd row must not be the first."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import chain

from efface.api.schemas import Record
from efface.importing.ahead import Parsed, read_ahead
from efface.importing.histories import BadRedaction
from efface.importing.sheet import BadFile


def of_one_size(rows: Iterable[Parsed], tenant_dim: Callable[[], int | None]) -> Iterator[Parsed]:
    """Makes a bad row of each whose vectors are not of the tenant's size, or else of that of most of the first rows."""
    rest = iter(rows)
    for first in rest:
        if _sizes(first[1]):
            break
        yield first
    else:
        return
    ahead, rest = read_ahead(chain([first], rest))
    dim = tenant_dim() or _commonest(ahead)
    for line, record in rest:
        if isinstance(record, Record) and (odd := [size for size in _sizes(record) if size != dim]):
            problem = f"its vector has {odd[0]} dimensions, and the others have {dim}"
            yield line, BadRedaction.of(record.id, record.revision or 0, problem) if record.redact else problem
        else:
            yield line, record


def _sizes(record: Record | str) -> list[int]:
    vectors = () if isinstance(record, str) else filter(None, (chunk.vector for chunk in record.chunks))
    return [len(vector) if isinstance(vector, list) else len(vector) // 4 for vector in vectors]


def _commonest(rows: list[Parsed]) -> int:
    sizes = Counter(size for _, record in rows for size in _sizes(record))
    (dim, count), *others = sizes.most_common()
    if 2 * count <= sizes.total():
        raise BadFile(f"its vectors have {dim} and {others[0][0]} dimensions, and neither is the rule; keep one size")
    return dim
