"""Erase people from a live search cluster, and prove that every derived copy is gone."""
