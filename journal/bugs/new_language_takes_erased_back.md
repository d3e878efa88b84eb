# A change of language took erased people back

**Found by** a tester (a model), with `new_language_takes_erased_back.py`.

**How it showed.** The manual said to export the tenant into a new one. That stored a late event of an erased person, and the record of one who was erased during the move.

**Cause.** A language was fixed for good, and tombstones belong to a tenant.

**Fix.** A `PUT` changes the language in place. Each replica enters its items again in steps, as it does for a new model, and a start does the same for frames of another language. The gate stays shut for that slice meanwhile, since a replica with words of two languages would miss hits without knowing it.

**Test.** `test_a_language_changes_in_place_and_no_whole_reply_lacks_a_record`

**Cost.** One more command in the log. The tenant's reads wait while its text is indexed again. A `PUT` with another language no longer gets 409.
