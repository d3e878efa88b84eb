"""A serving process: it answers the public API from its own node's index and by asking the other processes."""
