"""Erasure from stores outside the cluster. Each adapter is imported from its own module, and needs its own extra."""

from efface.outside.purger import AsyncPurger, Purger, Report
from efface.outside.store import Fields, Page, Row, Store, StoreError, Wanted

__all__ = ["AsyncPurger", "Fields", "Page", "Purger", "Report", "Row", "Store", "StoreError", "Wanted"]
