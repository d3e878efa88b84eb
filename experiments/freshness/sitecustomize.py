"""Python imports this at start when the folder is on PYTHONPATH, which is how compare.py gets a rival into a node."""

import os

if rival := os.environ.get("FRESHNESS_RIVAL"):
    from rivals import INSTALL

    INSTALL[rival]()
