"""Object stores with conditional writes: a folder, or an S3-compatible bucket."""
