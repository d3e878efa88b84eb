# A preview did not count a redacted record that a loss had taken

Found by a tester (a model), with `preview_misses_lost_redacted_record`.

**How it showed.** After a restore to before the redaction, `efface erase` said that the person matched nothing. A newer snapshot still held her text.

**Cause.** A lost record gets a marker, but a lost redacted version does not, since the log has its subjects. Previews looked only at the slice.

**Fix.** They count such versions from the log, as deleted records.

**Test.** `test_a_preview_counts_a_redacted_record_that_a_loss_has_taken`.

**Cost.** One look at the log for each target, in a tenant that has had a redaction, after a loss.
