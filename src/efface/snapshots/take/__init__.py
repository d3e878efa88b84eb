"""Takes snapshots, on request and on a schedule."""
