# After a spread and a regrouping, a record lived on two shards

**Found by** a tester (a model), with `regroup_after_spread.py`.

**How it showed.** A primary was cut off, took new tickets, and died. The tenant spread, and the shard was later made whole from that
primary and a spare. The tickets were written again with a second person, and summarised. That person's erasure completed with a
valid certificate, and all nodes still served the summaries. Searches also gave the tickets' first text.

**Cause.** The merge kept uncommitted records whose range had moved. Such a record stood where the remote record should be, and
`_merge_sources` passed over it. So artifacts took its number, and never learnt the subjects that the true record gained.

**Fix.** Two parts.

- A merge of replicas that have every write between them turns such records into remote records, before the shard is trusted.
  The mover has replaced every committed one, so these were never committed.
- On the first shard, such a record gives way whenever its owner describes a living one. It keeps its number, so its artifacts stay
  and gain the subjects. This covers other merges, and the records that are there already.

The first part is left out where the merge may lack a write, since there such records may be the only copies.
(It was also [left out for good](regrouping_after_a_trusted_start.md) after a start with `--trust-disk`.) A search may then still find their text, until the owner's record
is cited or gains a person, or for good if they lie on a later shard.

**What that missed**, as a tester (a model) showed with `02_retired_stray_stands_for_another_record.py`. The remote record lived, though
the owner had no such record, and so stood for whatever was written there under that id. Uncommitted summaries of the first write then
outlived the erasure of the second's person, and the first's person took summaries that she was never in. It now dies, with those
summaries. Until the id is written, an artifact that cites it [gets `unknown_parent`](dropped_parent_is_called_erased.md).

It stays alive if an earlier release may have left it with acknowledged artifacts: if the shard was reloaded after the tenant's last
move, or an artifact of another term descends from it. No test covers those two.

**Test.** `tests/simulation/spreading/test_stray_records.py`

**Cost.** A regrouping looks through the keys of each spread tenant once.
