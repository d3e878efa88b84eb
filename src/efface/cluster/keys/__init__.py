"""Secrets that are never whole on any disk: a majority of the keepers can give one back, or destroy it."""
