"""The recovery bundle: the witness outside the cluster, and the stores that hold it."""
