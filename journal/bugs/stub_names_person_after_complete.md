# A stub named its person for 90 s after `complete`

Found by a model that read the manual (N21), with no script.

**How it showed.** At `complete`, each replica's stub of her record still had her digest, and a snapshot that was taken then
kept it.

**Cause.** The snapshots sign after the nodes, and asked the stubs which records she had. A stored row may be older than the
write that added her. So the stubs forgot her only once all had signed, and the next sweep shredded the old ones.

**Options.** A second receipt from each node would double the ledger's rules. Names that are kept only in memory are lost at a
restart, and the snapshots would then miss a row. The log has the records that erasures reached, but not whose each was, so
counts would go to the wrong erasure.

**Fix.** A row that lacks a subject is of a record that gained it, and the log has every such pair. A replica now lists those
records too, if they are dead. So the purge that it signs for writes stubs without her. Records are counted before that purge.

**After a restore** the log can answer too, if the newest snapshot was loaded whole. No record is ever deleted, so no saved id
is then free to be written anew about other people. We first took that to hold for every tenant, and
`test_a_note_that_outlived_its_ticket_is_reached_through_the_ticket_s_new_subject` showed that it does not for a spread one.

**Not chosen.** To let `complete` wait for the stubs is the second receipt above. To log whose each reached record was would keep
the pair for ever.

**Left.** The old way stays where the log cannot answer: after any other loss, and since releases before 1d888f0 logged no
subjects. A stub that a move brings to a shard that has signed also waits for it.
The heads in earlier snapshots keep the pair until those are deleted. Their key cannot change, or no copy of the snapshots would
open. Masking each row's subjects under its own key would end that, and make every purge derive every row's key. It was not built:
whoever can open those heads can read the log, where the ids that an erasure reached follow its tombstone.

**Tests.** `tests/simulation/erasure/test_forgetting.py`. `test_no_segment_pairs_a_person_with_a_record_and_a_stub_forgets_her_once_she_is_erased`
asserted that all stubs name her until `complete`. It now asserts that only the node that has not purged does.

**Cost.** If every replica restarts between its purge and its receipt, the count of records is 0 with `at_least`. A repeat
during the purge may get `found: null`.

**Since then** the snapshots [are purged by the log](../whole-writes.md#snapshots-are-purged-by-the-log), which ends what was left, except for a stub that a move brings.

**A stub that a move brings** now names nobody (`shard/spread/stubs.py`). To void the two shards' receipts at each move would starve
erasures during a spread, which moves ranges half of the time. To strip names at every door needs each replica to know, through a
restart, how far it has signed. The name serves only the count, and the shard that owned the record at the erasure makes that. So the
source logs the reached ids before the flip, and the stubs leave without it. We first stripped the remote records that they leave behind too, and
`test_counts.py` showed that a restarted source counts by those. They keep the name, but no stub gives one back to a replica whose own
stub has forgotten it (`stub_after`).
