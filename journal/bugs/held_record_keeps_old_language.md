# A record with an uncommitted change kept its old language

**Found by** a tester (a model), with `held_record_keeps_old_language.py`.

**How it showed.** A patch could not commit, and the tenant's language was changed. A search that was not `partial` missed the record.

**Cause.** The renewal entered the held change, while the index had the version before it.

**Fix.** The slice is not searched until the changes that were held during its renewal are shown.

**Test.** `test_no_whole_search_misses_the_version_before_a_change_when_the_language_changes`

**Cost.** A shard that can commit nothing may then not be searched either.
