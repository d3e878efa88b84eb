"""Tenants that have several shards: moving ranges, and lineage that crosses shards."""
