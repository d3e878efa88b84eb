"""Which of the artifacts in a slice's snapshot files can be followed back to records that are all there."""

from collections.abc import Iterable
from itertools import compress

import numpy as np

from efface.engine.lineage.encoding import decode_many
from efface.engine.lineage.sources import Lineage, Ref
from efface.engine.lineage.tracing import Tracing
from efface.snapshots.format.content import Index, NumberSet


def traceable(indexes: Iterable[Index], records: NumberSet) -> set[Ref]:
    """The lineages in these files that descend only from these records."""
    lineages: dict[Ref, Lineage] = {}
    for index in indexes:
        lineages |= index.lineages()
    is_sound, tracing = np.ones(len(lineages), np.bool_), Tracing()
    for places, firsts, numbers in decode_many([lineage.records for lineage in lineages.values()]):
        is_sound[np.take(places, firsts.searchsorted(records.lacking(numbers), "right") - 1)] = False
    for ref, lineage in compress(lineages.items(), is_sound.tolist()):
        tracing.add(ref, lineage, has_content=True)
    return tracing.sound.keys() - tracing.untraceable()
