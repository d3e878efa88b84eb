"""Which records each artifact was made from, and which artifacts an erasure reaches."""
