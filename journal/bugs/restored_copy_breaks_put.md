# A restored copy of an index stopped every `put`

**Found by.** A tester (a model), with the script `restored_copy_breaks_put`.

**How it showed.** After a snapshot was restored under another name, all calls of `OpenSearchIndex.put` failed until somebody was
erased.

**Cause.** The restore copied the fence, which then named two indexes. Had the purger removed it from one, a write under way
would have gone to the copy.

**Fix.** A writer that meets this refusal removes the fence and makes another. A fence is removed from all indexes at once, and a
writer checks which index has taken its document. The index's uuid in the fence's name would not help, since a restore copies
that name too.

**Test.** `test_put_goes_on_beside_a_restored_copy_and_never_writes_to_it` in `tests/outside/test_opensearch_copies.py`.
