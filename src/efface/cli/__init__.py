"""The `efface` command."""
