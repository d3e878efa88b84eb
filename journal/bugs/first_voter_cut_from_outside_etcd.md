# The first voter could log nothing while it alone was cut off from an outside etcd

**Found by.** The simulation, once a shard's first write had to log `BinderMade`.

**How it showed.** That write failed for as long as its primary, the first voter, could not reach etcd, though the other voters could.

**Cause.** A voter forwards proposals only to those that rank before it, and the first has none.

**Fix.** A node whose append to an outside etcd has failed ranks itself last for 30 s.

**Test.** `test_it_is_refused_while_an_outside_etcd_works_for_other_nodes`.

**Cost.** The proposal that finds the link cut may still fail, and so may one after each 30 s.
