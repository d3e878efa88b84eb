"""Erasure from stores outside the cluster. Each adapter is imported from its own module, and needs its own extra."""

from efface.api.outside import OtherCopy
from efface.base.row_keys import stem_of
from efface.outside.purger import AsyncPurger, Purger, WrongStore
from efface.outside.reading import Report
from efface.outside.rows import Fields, Row
from efface.outside.store import Page, RowError, Store, StoreError, Wanted, tenant_key

__all__ = [
    "AsyncPurger", "Fields", "OtherCopy", "Page", "Purger", "Report", "Row", "RowError", "Store", "StoreError",
    "Wanted", "WrongStore", "stem_of", "tenant_key",
]  # fmt: skip
