"""Watching the nodes: who is away, where replicas should be, and whom to revoke. It affects time, never safety."""
