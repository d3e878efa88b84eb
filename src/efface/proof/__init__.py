"""Receipts, certificates and the Merkle log that holds them, and the offline check of all three."""
