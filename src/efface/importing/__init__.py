"""Reads people's files: tickets to import, and lists of ids to erase."""
