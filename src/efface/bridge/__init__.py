"""Lets a privacy tool drive the requests API. It runs beside the cluster, as a client (journal/bridge.md)."""
