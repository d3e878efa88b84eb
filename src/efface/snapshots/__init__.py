"""Snapshots: an archive that erasures reach, the custodian that keeps it, and rebuilding and restoring from it."""
