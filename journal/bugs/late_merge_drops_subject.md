# A late merge brought a record back without a person that it had gained

**Found by** a tester (a model), on real nodes. It came with [this fix](intact_replica_is_overwritten.md).

**How it showed.** While one replica was down, a record gained a person. That version was damaged on both others. The person
was erased, the third replica returned, and its old record and an artifact were served after `complete`.

**Cause.** The door gives a record its logged subjects only in a shard that was loaded from a snapshot.

**Fix.** A record that is adopted late gets the subjects that were logged before the loss, and a new seqno, so that its
former holder gets them too. While other holders are still to be merged, that is done only if one of those people is erased,
since a new seqno would beat their newer versions.

Treating every merge of damaged replicas as a reload would have changed stored records on each replica at another time, under
one seqno.

**Test.** `test_a_record_that_only_a_lagging_replica_has_comes_back_with_the_person_that_it_gained`.

**Cost.** For such a record, a subject whose write got 503 counts as added.

**Left.** With two or more lagging holders, a record may come back without a living person that it had gained.
