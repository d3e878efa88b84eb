"""A store in this process's memory. It serves tests and `efface chaos`, and shows all that an adapter must have."""

from collections.abc import Sequence
from typing import Any

from efface.outside.rows import Fields, Row
from efface.outside.store import Page, Store


class MemoryStore(Store):
    """The application replaces a row's dict, and never changes one in place."""

    def __init__(self, rows: dict[str, dict[str, Any]], fields: Fields, page_rows: int = 1000) -> None:
        self.rows, self.fields, self._page_rows = rows, fields, page_rows
        self.notes: dict[str, str] = {}

    def check(self) -> None:
        pass

    def _read(self, names: Sequence[str]) -> list[Row]:
        return [self.fields.row(name, self.rows[name], self.rows[name]) for name in names if name in self.rows]

    def _unchanged(self, rows: Sequence[Row]) -> list[Row]:
        return [row for row in rows if self.rows.get(row.id) is row.stamp]

    def page(self, cursor: str | None) -> Page:
        names = sorted(name for name in self.rows if cursor is None or name > cursor)[: self._page_rows]
        return Page(self._read(names), names[-1] if len(names) == self._page_rows else None)

    def reread(self, rows: Sequence[Row]) -> list[Row]:
        return self._read([row.id for row in rows])

    def label(self, rows: Sequence[Row]) -> int:
        self.rows.update(
            labelled := {row.id: row.stamp | {self.fields.keys: row.keys} for row in self._unchanged(rows)}
        )
        return len(labelled)

    def delete(self, rows: Sequence[Row]) -> int:
        return len([self.rows.pop(row.id) for row in self._unchanged(rows)])

    def load_note(self) -> str | None:
        return self.notes.get("note")

    def save_note(self, note: str) -> None:
        self.notes["note"] = note

    def close(self) -> None:
        pass
