"""Recovery records in the bundle: one record of Ada's is created, deleted and erased, and the cluster is lost.

A recovery record is written, and counts once its writer has found the place still open. A move closes the place, lists
it, copies what it has listed, and switches. A restore may load any snapshot that is kept, and then applies the recovery
records.

Left out: several shards, the merging of objects, and the numbers of commits.
"""

from typing import NamedTuple

from explorer import check

ABSENT, LIVING, DELETED = range(3)
UNDONE = "a restore undoes an acknowledged deletion"
PARTED = "a restore parts the record from Ada"
PAIRED = "the bundle pairs Ada with the record after her erasure"


class State(NamedTuple):
    record: int = ABSENT  # as committed
    written: int = ABSENT
    acknowledged: int = ABSENT
    # In the place that is in force: a state of the record, and whether it names Ada.
    recovery_records: frozenset = frozenset()
    snapshots: tuple = (ABSENT,)
    is_closed: bool = False
    copied: frozenset | None = None
    has_moved: bool = False
    erasure: int = 0  # 1 once the recovery records are purged, and 2 once that is signed for


class Model:
    start = State()

    def __init__(self, flaw=""):
        self.flaw = flaw

    def steps(self, s):
        is_open = not s.is_closed or self.flaw == "no look after a write"
        if s.record < DELETED and not s.erasure:
            yield "commit", s._replace(record=s.record + 1)
        if s.acknowledged < s.record and not s.erasure:
            yield "write", s._replace(written=s.record, recovery_records=s.recovery_records | {(s.record, True)})
        if is_open and s.written > s.acknowledged:
            yield "acknowledge", s._replace(acknowledged=s.written)
        if len(s.snapshots) < 2:
            yield "take a snapshot", s._replace(snapshots=(*s.snapshots, s.record))
        else:
            yield "delete the older snapshot", s._replace(snapshots=s.snapshots[1:])
        covered = s.snapshots[-1 if self.flaw == "the newest snapshot covers" else 0]
        yield (
            "expire",
            s._replace(
                recovery_records=frozenset(
                    recovery_record for recovery_record in s.recovery_records if recovery_record[0] > covered
                )
            ),
        )
        if not s.erasure:
            kept = () if self.flaw == "a purge drops the recovery record" else s.recovery_records
            yield "purge", s._replace(erasure=1, recovery_records=frozenset((state, False) for state, _ in kept))
        elif not s.is_closed or self.flaw == "no look after a purge":
            yield "sign", s._replace(erasure=2)
        yield from self._move(s)

    def _move(self, s):
        if not (s.is_closed or s.has_moved):
            yield "close", s._replace(is_closed=True)
        elif s.is_closed and s.copied is None:
            yield "copy", s._replace(copied=s.recovery_records)
        elif s.is_closed:  # the old place stays closed, so what was under way there begins again
            again = {"written": s.acknowledged, "erasure": 2 * (s.erasure == 2)}
            yield "switch", s._replace(recovery_records=s.copied, is_closed=False, has_moved=True, **again)

    def broken(self, s):
        restored = max([min(s.snapshots), *(state for state, _ in s.recovery_records)])
        if restored < s.acknowledged:
            return UNDONE if restored == LIVING else PARTED
        return PAIRED if s.erasure == 2 and any(names_her for _, names_her in s.recovery_records) else None

    def settled(self, s):
        return s.erasure == 2


if __name__ == "__main__":
    flaws = {
        "no look after a write": PARTED,
        "the newest snapshot covers": PARTED,
        "a purge drops the recovery record": PARTED,
        "no look after a purge": PAIRED,
    }
    check(("the rules", Model(), None), *((flaw, Model(flaw), failure) for flaw, failure in flaws.items()))
