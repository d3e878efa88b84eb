# A roll-up kept edited-out text if its parent's new content came by a post

**Found by** a tester (a model), with `01_posted_parent_leaves_old_text.py`.

**How it showed.** A record was edited. Its summary's rebuild was set aside, or had no worker, so the roll-up was built from the
summary's earlier text. The summary's new content was then posted. The roll-up kept the old text for good, and no job waited.

**Cause.** A post over an artifact with content queued only the children that were set aside or had lacked its vector. It also
ended the artifact's own job, whose result would have queued them all.

**Fix.** A post that takes the place of a build queues the children as that build would have. So does one over an artifact
whose build is to follow its embedding. A post over an artifact that is up to date, or that has no recipe, still leaves them.

The same tester's `06_posted_vector_after_set_aside_embedding.py` showed a sibling: a roll-up went on because its parent's
embedding was set aside, and stayed so when a post brought the vector. Such a post now queues the children, as `jobs retry` does.

**Test.** `tests/simulation/lineage/test_posted_parents.py`

**Cost.** One more build of each child after such a post, also of a child that was posted itself. Roll-ups that were left so
have no mark: `efface reembed --rebuild` mends them.
