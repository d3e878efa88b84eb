"""The benchmark: drives a cluster through its public API and judges what comes back."""
