"""How a snapshot's files are laid out and sealed."""
