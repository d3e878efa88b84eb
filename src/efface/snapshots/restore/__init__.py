"""Reads snapshots back, for a restore, a rebuild, a check or a drill."""
