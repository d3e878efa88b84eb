"""A slice's heads, and where its items lie on disk, as fixed-size rows in native memory."""
