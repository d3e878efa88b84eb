# A primary kept a key to purged entries in its memory

**Found by** a tester (a model) who read the code, before any release.

**Cause.** Entries are sealed to a public key, but one key exchange serves them all, and the sealer keeps its symmetric
result. A purge dropped the private key from the binder, and the sealer let go of its envelope only at the next entry. On a
quiet shard, the primary could so open her entries long after her certificate, in any place that still had their segments.

**Fix.** The envelope lies with what the sealer remembers of each key, and goes with that, before the purge ends.
`tests/simulation/bundle/test_entry_keys.py` keeps every entry of random histories, and tries each key on them at each certificate.
