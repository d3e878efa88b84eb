"""Verifies a suggest list. Only an audit recounts all of it (journal/verification.md)."""

from collections import Counter
from collections.abc import Callable, Iterable
from itertools import chain

from efface.base.tasks import paced
from efface.engine.phrases import Phrases

_A_STEP = 4096
_BLOCKS_A_STEP = 8


async def supporters(phrases: Phrases, doubtful: Callable[[bytes], Iterable[bytes]]) -> list[bytes]:
    """Those that `doubtful` picks of all the records that support a phrase."""
    return [key async for keys in paced(list(phrases.by_record), _A_STEP) for key in doubtful(b"".join(keys))]


async def unbalanced(phrases: Phrases) -> int:
    """Whether the counts add up to the records' phrases, and each counted phrase is listed once.

    It reads only the blocks that have changed since it last did. A change that was skipped, or that did not say so,
    leaves a total too high.
    """
    async for _ in paced(range(phrases.recounted.count(None)), _BLOCKS_A_STEP):
        _recount(phrases, _BLOCKS_A_STEP)
    _recount(phrases, len(phrases.blocks))  # what was written meanwhile
    listed, support = map(sum, zip(*filter(None, phrases.recounted), strict=True))
    splits = sum(phrase not in phrases.counts for _, phrase in phrases.splits)
    sizes = {listed, len(phrases.counts), sum(map(len, phrases.blocks))}
    return splits + len(sizes) - 1 + abs(support - phrases.links)


def _recount(phrases: Phrases, most: int) -> None:
    for at in [at for at, known in enumerate(phrases.recounted) if known is None][:most]:
        counts = [phrases.counts.get(phrase, 0) for _, phrase in phrases.blocks[at]]
        phrases.recounted[at] = len(counts) - counts.count(0), sum(counts)


async def miscounted(phrases: Phrases) -> int:
    """For the audit: how many phrases have another count than their records give, or are listed with none."""
    by_record, counts, listed = phrases.by_record.copy(), phrases.counts.copy(), phrases.listed()
    supported: Counter[str] = Counter()
    wrong = 0
    async for lists in paced(by_record.values(), _A_STEP):
        supported.update(chain.from_iterable(lists))
    async for counted in paced(counts.items(), _A_STEP):
        wrong += len(counted) - sum(map(supported.items().__contains__, counted))
    async for some in paced(listed, _A_STEP):
        wrong += len(some) - sum(map(counts.__contains__, some))
    return wrong + max(0, len(supported) - len(counts))
