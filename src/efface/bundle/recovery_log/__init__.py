"""The recovery log: what has been acknowledged since the tail and the binders were last written."""
