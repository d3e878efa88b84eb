# A sound node was revoked because one other node could not dial it

Found by a tester (a model), with the script `one_link_revokes_living_node`.

**How it showed.** n1 could not dial n2, which was `active` throughout. After two minutes n2 was revoked and wiped all its
replicas, and the certificate listed it as not inspected.

**Cause.** n1 had dropped n2 from the shards that it led. Out of sync, n2 could not sign; still wanted, it would not
delete its copy. The overseer revokes a node that owes a receipt for long.

**Fix.** A node that is shut out of a shard, and keeps an erasure waiting that all replicas in sync have signed for,
deletes that one replica after half of that time. It verifies that, and is listed as `verified`. The condition on the
number of other copies is that of any release.

**Test.** `test_a_node_that_was_never_away_or_sick_is_not_revoked`.

**Cost.** That replica is copied afresh when the link is back. A node that neither signs nor deletes is still revoked.
