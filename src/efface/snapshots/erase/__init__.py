"""Takes erased items out of the snapshots, and verifies that they are gone."""
