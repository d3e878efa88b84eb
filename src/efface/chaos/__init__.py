"""Runs a cluster under load and faults, records what its clients saw, and judges the record.

The package knows the cluster only by its documents, commands and public API, so that it cannot share a mistake with it.
"""
