"""Replicas: what enters them, how they agree, and what they answer."""
