# A trusted start whose log had forked from the bundle's served an erased person's record

**Found by** a tester (a model), on real nodes, with `04_forked_trusted_start_revives_record.py`.

**How it showed.** A record gained a person, who was erased. Older folders were then started with `--trust-disk`, while the bundle was
away, or with entries that it lacked. Her erasure came back and completed with a valid certificate, and all nodes served the record.

**Cause.** The nodes heed the subjects and reached records that were logged before the trusted start. Those of a fork are added after it.

**Fix.** Such commands say that they were rescued. In a cluster that has had a trusted start, each counts as a loss at its own position.
So the replicas regain those subjects before they answer or sign again, and no crash can come between the command and that.

**Test.** `test_folders_that_are_trusted_while_the_bundle_is_away_get_its_subjects_once_it_is_back`

**Cost.** In such a cluster, any later fork makes the replicas pause as at a trusted start, and a change of subjects that got 503
before it [counts as made](failed_write_counts_after_a_loss.md).
