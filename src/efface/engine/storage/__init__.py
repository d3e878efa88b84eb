"""Keeps each slice in its own files, overwrites what is erased, and checks that it is gone."""
