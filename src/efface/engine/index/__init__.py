"""The search index: written by store processes into shared memory, and read there by every serving process."""
