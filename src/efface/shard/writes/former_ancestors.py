"""The records that a build leaves out, though the `meta` which it keeps may tell of them.

A record is left out if it was deleted, or if an artifact between the two was deleted or posted with other parents. It
stays in the lineage, with no place among the parents, so that its erasure or redaction still reaches the `meta`.
"""

import numpy as np

from efface.base.items import Item, artifact_detail
from efface.engine.lineage.encoding import Numbers, decode
from efface.engine.lineage.sources import Ref, key_of, unpack
from efface.engine.slice import Slice
from efface.shard.writes.updates import body_of


def former_ancestors(slice_: Slice, old: Item, numbers: Numbers, parents: list[bytes]) -> Numbers:
    """The records that `old` descends from, and its build from these records and artifacts may not.

    It follows only the citations that have changed, and compares each with its artifact's current lineage.
    """
    graph, heads = slice_.lineage, slice_.catalog.heads
    before, versions_read = unpack(old.head.sources)[0], dict(artifact_detail(body_of(old).detail).artifacts)
    lost = [np.setdiff1d(decode(before.records), numbers)]
    cited_now, queue, seen = set(map(graph.current, parents)), before.cited(), set[Ref]()
    read_as = {ref: versions_read.get(key_of(ref), 0) for ref in queue}
    while queue:
        if (ref := queue.pop()) in cited_now or ref in seen:
            continue
        seen.add(ref)
        key, records = key_of(ref), decode(graph.retained_records(ref))
        if (current := graph.current(key)) == ref:
            records = _own_records(slice_.stored(key))
        elif current and current in cited_now:
            if _has_lost_none_since(parent := slice_.stored(key), read_as.get(ref, 0)):
                continue
            records = np.setdiff1d(records, _own_records(parent))
            cited_now.update(graph.cited_by(current))
        lost.append(records)
        queue += graph.cited_by(ref)
    found = np.unique(np.concatenate(lost))
    known: Numbers = found[heads.rows_numbered(found) != 0]  # a dead one too, for which the door would take the `meta`
    return known


def _own_records(artifact: Item) -> Numbers:
    return decode(unpack(artifact.head.sources)[0].records)


def _has_lost_none_since(artifact: Item, version: int) -> bool:
    """This ends the walk at the first link of a chain of artifacts with `meta`."""
    detail = artifact_detail(artifact.body.detail) if artifact.body else None
    return bool(detail and 0 < detail.ancestors_since <= version)
