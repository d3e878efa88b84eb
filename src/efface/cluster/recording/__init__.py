"""Writes the recovery log, in each of its places, and deletes what checkpoints cover."""
