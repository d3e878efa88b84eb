"""Whether this node is far slower than the others, and why (journal/slow-nodes.md)."""
