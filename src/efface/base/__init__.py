"""What every other package builds on: errors, digests, items, tasks, disk, network and settings."""
