# A node took a past recovery for its own

Found by a tester (a model), with the script `old_recovery_replayed`.

**How it showed.** A cluster had used `cluster recover`, and was later restored. When one voter then started on an empty
disk, all nodes entered the old recovery's era, deleted their logs and waited for the lost cluster's nodes.

**Cause.** A node founded an era whenever its state was in a later era than itself. A restore sets the era back to 0, so
that is also true of a node that is fetching the log and has come to between the two entries.

**Fix.** A node founds only the era that it has seceded for, and only if the entry names it as the founder. Both survive
its restart.

**Test.** `test_a_node_that_reads_past_the_recovery_of_a_lost_cluster_founds_nothing`.

**Cost.** None.
