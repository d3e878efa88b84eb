# A restore's `cluster.pub` rejected an honest certificate

**Found by** a tester (a model), on real nodes. It came with the fix that shuts former nodes out.

**How it showed.** A certificate that was fetched within 2 s of the cluster's loss failed under the restored cluster's
`cluster.pub`.

**Cause.** That file vouches for the heads of the log of completions. A leaf joins at the entry which says that the bundle
has its proof, and the bundle may lack that entry.

**Fix.** The restore shows all that is proven before it takes the heads, as the restored cluster will.

**Test.** `tests/snapshots/test_last_certificate.py`.

**Cost.** None.
