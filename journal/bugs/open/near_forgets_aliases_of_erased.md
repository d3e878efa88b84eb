# The client's `erase` misses subjects who are filed under her aliases

**Found by** a tester (a model).

**How it shows.** A preview lists such subjects as `near`. `client.erase` neither raises for them nor includes them, as in 0.4.0, so their records stay.

**Cause.** The client looks once she is hidden, and her aliases are read only from her hidden record.

**A fix that was taken back.** An erased target's aliases came from the log. But the log's aliases only accumulate. A second tester corrected a wrong alias during a deferral, and after the release
`near="include"` erased its real owner, in two runs of two. A later owner of her address was near too. An erased stranger cannot be brought back, so the miss is the lesser harm.
`test_an_alias_that_was_taken_from_her_during_a_deferral_is_not_near` guards against that.

**What to try.** Use only the aliases that were logged with the erasure itself, so a release must log her present ones, an empty list too. Leave out subjects whose records are younger than the erasure.

**Test.** `tests/known_bugs/test_near_after_erasure.py`
