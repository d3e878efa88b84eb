# A new node was endorsed for the wrong number of signatures

**Found by** a tester (a model), with `lone_node_replaced_twice_gives_no_certificate.py` and `third_node_certifies_alone.py`.

**How it showed.** A lone node that was replaced twice gave no certificate, for want of a second signature. And one node of three certified alone if a member's folder had left the operator's.

**Cause.** `cluster add` counted the folders, not the members.

**Fix.** It counts the cluster's members that stay. `cluster rotate-keys` mends a cluster that has the fault.

**Test.** `test_a_node_is_endorsed_for_the_members_that_stay`

**Cost.** None.
