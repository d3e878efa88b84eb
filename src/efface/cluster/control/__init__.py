"""The control log, and the cluster state that every node derives from it."""
