"""Moves the snapshots and the bundle to other places."""
