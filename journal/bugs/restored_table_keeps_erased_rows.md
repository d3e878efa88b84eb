# A store went back unnoticed

Found by a tester (a model), with the scripts `restored_table_keeps_erased_rows`,
`restore_unseen_if_purger_deleted_nothing`, `restore_during_check_is_missed`, `outside_rows_outlive_certificate`.

**How it showed.** Attested rows came back with a restore or a late publisher, and stayed until the daily check.

**Cause.** The serial lay only in the purger's memory, rose only with its own deletions, and was overwritten unread.

**Fix.** The cluster keeps the serial, each read raises it after comparing it and the store's epoch, and each start
checks all rows. A store that bars no keys is checked again soon after each receipt.

**Test.** `test_erased_rows_that_come_back_are_soon_deleted_and_their_keys_barred_again`,
`test_a_running_purger_sees_that_only_the_table_was_replaced`.

**Cost.** A check at each start, and in OpenSearch about eight in the day after a receipt.
