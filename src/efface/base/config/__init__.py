"""What a node is told before it starts: settings, membership and credentials."""
