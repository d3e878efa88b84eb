"""A running cluster's side of the recovery bundle: it copies the log there, and serves only while it is the owner."""
