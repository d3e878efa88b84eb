# A person was attested though her outside store had not been given the key of one of her records

**Found by.** A model tester, in [the closing check](../closing-check.md) on seven real nodes.

**How it showed.** A person was erased, and nine seconds later one of her records by its id. Her erasure was `complete` and `attested` a minute
before the purger's task had that record's key. A purger that goes only by its tasks' keys kept the row until then.

**Cause.** A primary logs the records that erasures reach, and left out those that one of the erasures named, since a target's key is
gathered anyway. But that happens when the target's own erasure is proven. The record's shard had signed for both at once, and another shard only for the first.

**Fix.** A record is left out only where nothing but its own id reaches it. The snapshots go by the same entries.

**Test.** `test_a_persons_erasure_has_the_key_of_a_record_that_a_later_erasure_names`.

**Cost.** 16 bytes in the log for a record that is erased both ways in one round.
