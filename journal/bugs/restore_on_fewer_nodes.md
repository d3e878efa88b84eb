# After a restore on one node, the auditors' cluster.pub refused its certificates

Found by a tester (a model), with the script `restore_on_fewer_nodes`.

**How it showed.** Three nodes, `rotate-keys`, and a restore on one: "it needs the signatures of 2 nodes, and has 1".

**Cause.** Every charter repeated the number of signatures, though each endorsement of such a cluster asks for two already.

**Fix.** A charter raises the number only if some endorsement asks for fewer (`trust.raised_signatures`). A cluster that grew from
one or two nodes has such a file, which must refuse a single signature. The restore says to hand out its new one.

**Test.** `test_certificates_of_one_restored_node_verify_under_the_file_that_three_had_written`.
