"""Makes the product's batches, pages and files tiny, so that a few records cross every boundary that millions would."""

import sys
from collections.abc import Sequence

TINY = {
    "STEP_ITEMS": 2,
    "BATCH_BYTES": 300,
    "DESCRIBE_KEYS": 1,
    "STATES_A_CALL": 4,
    "ERASURES_A_RECEIPT": 1,
    "PAGE_BYTES": 200,
    "ENTRY_BYTES": 200,
    "RECORDS_A_SUMMARY": 2,
    "SEQNOS_A_PAGE": 4,
    "SEGMENT_BYTES": 1500,
    "TAIL_BYTES": 300,
    "PART_BYTES": 3000,
    "RECORDS_AN_ENTRY": 1,
    "SWEEP_S": 2.0,
    "RECOMPARE_S": 3.0,
    "CHECKPOINT_S": 1.0,
}
# These are shrunk whenever anything is. They take no draw, so that a seed keeps the shape that it has always had.
WITH_ANY = {
    "LEAST_FRAMED_DIM": 1,
    "LEAST_SURVEYED_SLOTS": 1,
    "FRAMED_CHUNKS_A_STEP": 8,
    "LEAST_RAW_BATCH_RECORDS": 1,
    "RAW_BATCH_BYTES": 1000,
    "LEAST_PARSED_RECORDS": 1,
    "LOOSE_ROWS": 2,
    "ROWS_A_BLOCK": 16,
    "COLLECT_S": 1.0,
    "MIRROR_AWAY_S": 3.0,
}


def shrink(names: Sequence[str]) -> None:
    """In every module that has imported them. Only for a process that runs one schedule."""
    modules = [vars(module) for name, module in sys.modules.items() if name.startswith("efface.")]
    for name in [*names, *WITH_ANY] if names else ():
        if not (users := [module for module in modules if name in module]):
            raise LookupError(f"the product has no constant {name}")
        for module in users:
            module[name] = (TINY | WITH_ANY)[name]
