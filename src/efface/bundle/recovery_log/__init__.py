"""The recovery log: what has been acknowledged since the tail and the recovery manifests were last written."""
