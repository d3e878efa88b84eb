"""The processes of one node, and what starts and stops them."""
