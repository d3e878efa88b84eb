"""The pass that runs once in a cluster that an earlier release founded, so that no other rule must ask who wrote what.

`survey.py` reads the old part of the control log, `coordinator.py` logs the pass's beginning and end, and
`replicas.py` does each store's part. All progress is in the log (cluster/control/upgrade.py).
"""
