# Nodes started on a backup of the cluster's folder, and served an erased person

**Found by** a tester (a model), with the script `backup_with_bundle_serves_erased`.

**How it showed.** The cluster's folder was copied, a person was erased, and after a reboot the copy was put back. The nodes were healthy, and returned her record.

**Cause.** The nodes judged their folders by the bundle, and never asked whether that was a copy too.

**Fix.** Each start [examines the bundle](../start-on-a-backup.md), in `cluster/bundling/provenance.py`.

**Test.** `test_starts_on_backups.py`, and `test_a_backup_of_the_whole_folder_needs_the_word_wherever_it_is_known_to_be_old` on real nodes.

**Cost.** A bundle that is moved to a new disk at the same path, while all nodes are stopped, needs the operator's word too.
