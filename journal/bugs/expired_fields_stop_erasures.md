# An entry whose fields had expired stopped its tenant's erasures

**Found by.** A tester (a model), with the script `expired_fields_stop_erasures`.

**How it showed.** After `HEXPIRE` had taken an entry's own fields, it held only `efface_keys`, named no record, and was a fault
for good.

**Cause.** The purger's field has no expiry.

**Fix.** The purger deletes an entry that has only efface's fields, in the script that checks this.

**Test.** `test_an_entry_whose_own_fields_have_expired_is_deleted_and_one_with_content_is_not` in `tests/outside/test_valkey.py`.
