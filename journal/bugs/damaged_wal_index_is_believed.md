# Damage to `log.db-shm`, and to `log.db-wal` after a crash, was believed

Found by a model that read the code (K3), with no script. They were what
[flipped_bit_in_wal_forgets_tombstone](flipped_bit_in_wal_forgets_tombstone.md) left.

**How it showed.** On real nodes, 16 KiB of zeros in `log.db-shm` made the primary store a late write for an erased person.
In a test of the files, damage after a crash gave a table that lacked rows, if a reader had held the last checkpoint back.

**Causes.** The first file is SQLite's index of the write-ahead log. It is mapped, and has no checksums, so a reader that
misses a frame takes the older page. After a crash SQLite takes the log up to its first bad frame, and lays it over a database
that may have newer pages.

**Options.** The layer under SQLite cannot check the index, since it is not told which page a read is for. Exclusive locking
needs no index, but many processes read the log. To refuse every torn log would cost a lone node its log after a power cut.
A note at every sync would do the same for damage that etcd can still make good.

**Fix.** The index is in the node's shared memory, and on no disk (`node/wal_indexes.py`). Before a checkpoint writes its first
page, it notes in `*.db-copied` how far the log is synced. A log that is gone or ends before that at a start counts as damaged, and is
fetched again.

**Tests.** `test_damage_to_the_index_of_the_write_ahead_log_lets_no_erased_person_back`,
`test_damage_after_a_crash_is_not_believed_though_a_reader_held_the_checkpoint_back` and
`test_a_power_cut_may_take_the_frames_after_a_checkpoint`.

**Cost.** Two more `fdatasync` calls at each checkpoint. Another program that opens a running node's database shares no locks on
its write-ahead log, so it should read a copy.
