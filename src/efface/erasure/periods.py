"""Selects the ledger's rows of a period. Their times come from several clocks, so they only tend to rise with `id`."""

import apsw

from efface.api.periods import Span


def within(db: apsw.Connection, table: str, column: str, span: Span) -> str:
    """An SQL condition. It bounds `id` too, so that a page of an old period does not walk past all that is newer."""
    bounds = [f"{column} {sign} {ms:d}" for sign, ms in zip((">=", "<"), span, strict=True) if ms is not None]
    if not bounds:
        return "true"
    first, last = db.execute(f"SELECT min(+id), max(+id) FROM {table} WHERE {' AND '.join(bounds)}").get
    return "false" if first is None else f"id BETWEEN {first} AND {last} AND +{' AND +'.join(bounds)}"
