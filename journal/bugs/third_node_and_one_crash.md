# A crash as the third node started left no majority

Found by a tester (a model), with the script `third_node_and_one_crash`.

**How it showed.** n2 of two was killed as n3 first started. n1 and n3 then acknowledged nothing.

**Cause.** One voter became three by way of two. n3 still counted as away and n2 did not yet, so the two were n1 and n2, and no
later change could be announced.

**Fix.** The log goes from one voter to three in one change, even if one of the three counts as away (`voters._third`). Preferring
the new node as the second would only have moved the crash that does the harm.

**Test.** `test_a_crash_as_the_third_node_starts_leaves_a_majority`.

**What is left.** etcd still promotes one member at a time. If the second is lost in the second or two before the third has its vote,
the cluster waits for it, or for `cluster recover`. etcd has no call that promotes two at once.
