"""Deleting what a tenant's rules of retention have made due."""
