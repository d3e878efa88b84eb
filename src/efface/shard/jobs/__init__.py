"""Jobs are items that wait for content: chunks to embed, and artifacts to build or rebuild."""
