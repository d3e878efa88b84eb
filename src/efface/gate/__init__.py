"""May this be read? Freshness says how much of the log a reader must know, and the gate whether it does."""
