# An attested deletion was neither durable nor visible

Found by a tester (a model), with the scripts `valkey_crash_undoes_attested_deletion`,
`opensearch_crash_undoes_attested_deletion`, `sweep_is_attested_before_refresh`.

**How it showed.** A crash of the server brought attested rows back, and a search still returned a swept document.

**Cause.** The purger signed once the server had acknowledged the deletion.

**Fix.** `Store.settle` comes before every receipt. It flushes and refreshes OpenSearch, and waits for Valkey's replicas
and its file or a new snapshot.

**Test.** `test_a_settled_deletion_is_on_disk_and_hidden_from_searches`,
`test_a_settled_deletion_is_in_the_snapshot_that_a_start_would_load`.

**Cost.** A Valkey server with snapshots saves one for each batch of tasks.
