# A voter that is lost while there are two stops the cluster

The nodes of a larger cluster [recover by themselves](../five_voters_of_eleven.md). Here the log names three voters, of which two answer,
so they cannot tell this from an etcd that is out of room or slow, where a recovery would only do harm.

As a cluster grows to three, etcd has two voters for a second or two, and the loss of either stops it. etcd
adds one voter at a time, so that moment cannot be avoided. Only a recovery mends it. The survivor has every committed entry,
but etcd's `--force-new-cluster` drops those that it does not know to be committed. One may be the third voter's promotion, and there
would then be two etcds.

We tried the ways out on plain members of etcd 3.4.16, with our timings. None worked, so the product was not changed.

| Attempt | Result |
| --- | --- |
| Make both new nodes learners, and promote them in quick succession | etcd refuses a second learner. That would also only shorten the moment. |
| With the second voter dead, add the third | It timed out. [etcd's manual](https://etcd.io/docs/v3.4/op-guide/runtime-configuration) says that every change needs a majority. |
| Kill both voters just after a write, and start the first with `--force-new-cluster` | The acknowledged write was gone in five runs of five. It could be an erasure. |
| Start the first so just after the third's promotion | It took a write alone, though the other two were a majority. The second then took none, for a reason that we did not trace, so no fork was seen. |

The same showed on real nodes as three grew to five with one dead: a second died after the log named the new voters, and before etcd had promoted them.

**Test.** `test_two_of_three_go_on_if_the_second_voter_is_lost_before_the_third_votes` in `tests/known_bugs/test_stuck_membership.py`.
