# Five lost voters stop a large cluster until an operator comes

**Found by.** A tester (a model), in the manual. It is N46, and has no script.

**How it shows.** With five of nine voters lost, six of eleven nodes answer 503 until `efface cluster recover`.

**Cause.** Only the operator begins [a recovery](../../recovery.md). [A design in which all vote](../../not-landed/relays.md) did not land.

**Tried, and undone.** A recovery is safe even if the voters are only cut off, so the nodes began it themselves, once a majority of all
nodes had been out of touch with the voters for 30 s. That worked on eleven real nodes, and in the simulation calls failed for 48 s.
A tester (a model) then broke it in three ways. None lost data.

| Script | What happened |
| --- | --- |
| `half_begun_recovery_strands_nodes` | One node restarted as the others seceded. The voters came back, and five nodes stayed out for good. |
| `founder_dies_and_nobody_recovers` | The founder died before the others had its log. Ten of eleven nodes were up, and none served or began again. |
| `five_voters_half_work` | Voters that came back on empty disks answered heartbeats, so nobody began. |

**Wrong guess.** That nodes which serve nothing have nothing to lose. A secession cannot be taken back, so in the first two cases a
partition that would have healed by itself became an outage that needed an operator.

**A likely fix.** Judge by whether a node's log moves, not by heartbeats, and let any node that has seceded finish the recovery. The
model in `models/restart.py` would first have to show that one always ends.

**A case beside it.** As a cluster grows to three, etcd has two voters for a second or two, and the loss of either stops it. etcd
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

**Tests.** `test_six_of_eleven_nodes_go_on_without_five_voters` and `test_two_of_three_go_on_if_the_second_voter_is_lost_before_the_third_votes`,
in `tests/known_bugs/test_stuck_membership.py`.
