# A rebuilt artifact's `meta` served an erased person's words

- **Found by** a tester (a model), with `artifact_meta_keeps_erased_words`. It was a known issue, which a test's check excused.
- **How it showed.** A summary was posted with a headline from Ada's ticket in its `meta`. After her certificate it was rebuilt with that `meta`, and gets,
  hits and filters served the headline. No fault was needed.
- **Cause.** The door dropped `meta` only for a redaction. For an erasure it looked for the person's id or address in it, and otherwise kept it.
- **Fix.** One function, `outline_of` in `base/items.py`, says what outlives an erasure, for the door, snapshots and restores alike, and it has no `meta`. A build
  that comes before the purge drops it too. That removed the lineages' third flaw (*redacted*), the dead lineages that were kept for it, and the digests by which
  snapshots kept a `meta`. An artifact whose `meta` names the person is now rebuilt without it, where it was lost before.
- **The same mistake elsewhere.** The other texts of an outline are the id, the kind and the recipe. Only the id was checked, and only for addresses and phone
  numbers. All three are now checked, for ids too, and the verifier looks each up in the log. An erasure also missed the id of an artifact that waited for its
  rebuild after its parent had given the old lineage up, so such artifacts are now found by their names.
- **Stored data.** The upgrade [cleans what was rebuilt before](../old-meta.md). `tests/engine/test_old_meta.py` and `tests/upgrade` show that.
- **Weighed.** Taking every word of a name for a possible id would let the erasure of a user "summary" or "17" destroy other people's summaries for good. So a
  word counts only after a path's mark, or with both letters and digits.
- **Tests.** `tests/simulation/lineage/test_artifact_meta.py`, `test_artifact_ids.py` and `test_meta_histories.py`, and `tests/engine/test_citations.py` for the verifier. The
  artifacts of the seeded schedules and of `efface chaos` now quote their ancestors in `meta`, with no excuse.
- **Cost.** Each artifact that an erasure reaches loses its `meta`, so filters miss it until it is posted again. So does one whose row in a snapshot is damaged.
