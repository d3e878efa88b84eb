"""The C source of the index's kernel, and the script that compiles it."""
