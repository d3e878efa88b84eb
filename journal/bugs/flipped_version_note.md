# One flipped bit in `etcd/version` stopped a node for good

Found by a tester (a model), with the script `flipped_version_note`.

**How it showed.** "3.4" became "3.6", and the node refused its own etcd at every start.

**Cause.** The note had no checksum, and was believed before any peer was asked.

**Fix.** It ends in a CRC-32. A damaged note counts as none, so the peers are asked and it is written again. An earlier
release's note counts only if no peer answers.

**Tests.** `tests/etcd/test_version.py`, `test_a_node_with_a_flipped_bit_in_its_note_of_etcds_version_comes_back`.

**Cost.** The first start after the upgrade waits up to a second for the peers.
