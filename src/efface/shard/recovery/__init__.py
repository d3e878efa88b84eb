"""Keeps a shard's deletions and first subjects in the bundle, and puts them back after a loss (journal/facts.md)."""
