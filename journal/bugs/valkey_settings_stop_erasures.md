# Three settings of Valkey stopped erasures

Found by a tester (a model), with the script `valkey_settings_stop_erasures`.

**How it showed.** No receipt came with `appendfsync no`, with `BGSAVE` disabled on a server that had a snapshot, or on
a full server under `noeviction`.

**Cause.** `WAITAOF` waits for a sync that never comes, `check` did not look for `BGSAVE`, and a full server refused the
note.

**Fix.** An append-only file that is never synced is rewritten. The note and the erased keys are written by scripts that
begin with a removal, which a full server lets go on, and a label that it refuses is only that row's trouble. A server
that has a snapshot and no `BGSAVE` is refused by name before `add` changes anything, since a restart would undo its
deletions.

**Test.** `test_an_append_only_file_that_is_never_synced_is_rewritten`, `test_a_full_server_is_purged_and_bars_keys`,
`test_a_server_whose_snapshot_cannot_be_replaced_is_refused`.

**Cost.** With `appendfsync no`, each batch of receipts takes a rewrite. The erased keys may take a server past
`maxmemory`.
