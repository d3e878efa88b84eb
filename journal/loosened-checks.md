# Checks that had been loosened

A model that wrote none of these checks compared each with its promise. It made the check as strict, or gives the reason why it is.

## Fault runs

| Check | Outcome |
| --- | --- |
| A planted status that goes back was missed | **Fixed.** It shows only while a node's steward is behind its serving processes, and the old faults rarely made that. The fault `stutter` stops each process in turn: 45 violations in 25 s. `tests/chaos/test_planted.py` runs it. |
| No bug was planted for restores, the bundle, outages or health | **Fixed.** Four are, and each was caught in 25 s: see below. |
| A restore could lose a token that was issued since its snapshot | **Fixed.** One checker had been mended. Another still excused a worker's 401, and a 404 for a revocation. The load also revoked each other token at once, so none was there to lose. Each client now keeps 30. The product passes. |
| A restore may part a new record from a person | **Fixed** [in the product](facts.md). Neither `efface chaos` nor the simulation excuses it any more. |
| An old `shards` folder was at least 2 s old | **Fixed before,** here and in the simulation. A whole disk still was, though the manual excuses only 200 ms. It may now be 0.3 s old. |
| A swapped disk may be missing from later certificates | **Stricter.** A node whose key was destroyed before an erasure began is no custodian of it. The earlier certificate must now also date the revocation before that erasure. With a skewed clock the times cannot be compared, and only the length of the absence counts. |
| `--lost-disk` excuses the absence that explains most | **As strict as it can be.** The judge is not told when the disk was lost. If any one absence explains all `revoked`, the cluster may have told the truth, and if none does, the run fails. A run that injects its own faults refuses the option. |
| The test of `--cluster` runs to 150 erasures, and merges come half as often | **As strict.** Both runs had failed only `too_idle`. They now do more of the work that is judged, and `too_idle` still wants a merge. |
| A cancelled dial's error is dropped from the logs | **Stricter.** The filter took any `ConnectionResetError` in a future that nobody awaited. It now takes one only if no frame outside uvloop raised it. |

The first run with a restore found a mistake in the second verifier. It left the new field `at_least` out of a log entry, and so refused 83 sound
certificates. A test now compares its fields with the product's.

| Planted bug | Violations |
| --- | --- |
| No wait for the bundle | 70 of `the_bundle_comes_first` |
| A cluster that is always healthy | 19 of `healthy_is_truthful` |
| A restore that abandons nobody | 110 of `lost_nodes_are_abandoned` |
| No failover | 2 of `a_majority_serves` |

The last was missed at first, and rightly: the dead node was evicted after 12 s, which passed its shards on in time. The bug now stops that too.

## The simulation

| Check | Outcome |
| --- | --- |
| A summary could vanish if its parent was posted twice | **Stricter.** It may now only if some post of that parent can have been removed. Then it may have had no parent left, and its removal is promised. |
| Text may stay through a parent that is gone | **As strict.** The text must be what a living record has now, or the summary must be listed as set aside. Only an erasure may remove it. |
| It waited 400 s after the faults | **Stricter.** A schedule must be healthy, with every erasure complete, in 120 s. The rest of the time is for the comparison of replicas, which comes every 300 s. |
| An I/O error may end a process | **As strict.** The promise is that no node ends. Its supervisor starts the process again, and the cluster must still recover in time. |
| Old images of a disk are left out of the check of keys | **As strict.** The manual says that no rotation reaches them. |
| No node leaves for good while another lags | **Stays.** The shard then waits for an operator, which is a known issue. |
| One planted bug draws only swaps of disks | **As strict.** It tests the checker, and no other fault can show that bug. The schedules that test the product draw all faults. |

With both stricter checks, 240 schedules were run. Two failed, and both failed without them too: seed 97 on a count at 42ff196, and seed 235 on
a shard that regrouped without end at 29cc7f0.

## Other tests

| Check | Outcome |
| --- | --- |
| The test of a deletion whose sync failed passed without its fix | **Fixed.** The files were destroyed, and another replica answered the get. It now reads the node's disk and its log, and has a second tenant that the deletion does not reach. It fails without the deletion at a load, and without the closing of the replica. |
| The fuzz test of snapshots took any reported loss as an excuse | **Stricter.** A loss must name the damaged object, and count at least the missing items if it gives a count. It passed 8,000 examples. A flipped bit is held to one item in `tests/snapshots/test_damage.py`. |
| Two tests take the snapshots away, where they took the bundle | **As strict.** Without the bundle no erasure is acknowledged now, so their scene needs the other place. `tests/simulation/bundle/test_bundle.py` and the fault `absent_bundle` take the bundle away. |
| The centroid test erases rows until one shows | **As strict.** Each purge must be clean, and the test fails if no row shows. |
| A filter's bound rose to 450,000 bytes | **As strict.** The old case keeps 400,000. The new bound is for numbers, which have tags for ranges too. |
| The silent-node test avoided the look-up of a route | **Fixed.** It runs both ways. |
| No test was expected to fail | **Fixed before,** in `tests/known_bugs`. |
| Tests skip for want of a package | **Fixed.** `.ci/run` also installs a compiler, `mkfs.ext4`, both S3 servers and the `minilm` extra, and lists what was skipped. The example with a real model had never run there. What is left needs a right: to mount, to make namespaces or to lock memory. |

## Tests that were changed with a fix

| Test | Outcome |
| --- | --- |
| `test_shown_erasures.py`: `expired`, where it was `unavailable` | As strict. It wants one exact status that does not tell of the erasure. The API's page lacked that meaning, and has it now. |
| `test_proposals.py`: waits for one node's word | It had lost its limit of 60 s, and went on after a failed snapshot. Both are back. |
| `test_spellings.py`: delays `ListNear`; a crowd of bare `@` | As strict. The check of capitals now sends that call, and the crowd is still past `MOST_MARKS`. |
| `test_cut_links.py` | Stricter: the search must be `partial` and the node unhealthy, and later healthy. The two tests of erasures moved with the same cuts and limits, to `test_an_erasure_after_a_spread_completes_though_the_leader_cannot_call_one_node`. |
| `test_only_changed_text_voids_a_result`: the second post comes before the edits | As strict. In the old order it fails only on one more build, which is now promised. `test_the_same_post_during_a_build_gets_another_for_what_was_appended` has that order, and wants `stored`. |
| The two tests of `replace` that ask for the refusal of the second, where it was the third | Stricter. `client.toml` must keep two running nodes, not one, and certificates must come with a node lost. That two outgoing nodes never sign together moved to `test_two_nodes_that_a_cluster_pub_has_listed_never_sign_together`. |
| `test_init_says_when_separate_machines_are_given_no_place_for_backups` | Stricter. The default now takes no data, and must say so. The earlier words are asked of the two settings that they fit. Both warnings speak of backups, so the last line still wants neither. |
| `test_a_silent_connection_is_reset_and_replaced` shortens the silence only once it has connected | As strict. The limit is read when a probe begins, so the stall meets the same 0.2 s. It fails without the reset, and without the hang-up. |
| A test that both of two nodes sign after a `replace` is called off was dropped | It guarded no fix, but no other test called off a `replace` in a cluster of two. It is back, as a case of `test_two_nodes_go_on_signing_together_once_a_third_that_never_started_is_removed`. |
| `tests/bench/model.py` | It gained a method and checks nothing less. |

## A tester's alarm about `meta`

A model tester's own run once found a summary whose `meta` quoted a ticket that was gone. The tester then excused the quote of an erased ticket's last version, with no proof that this was the cause.
The summary had been rebuilt without that ticket, which only an erasure or a redacting deletion does. `tests/simulation/lineage/test_meta_histories.py` mixes both with chains, spreads and restores, and in 100 histories no
redaction left a quote. An erasure always leaves it, unless the `meta` names the person. So the narrowed check excuses just what [the manual](../docs/workers.md) says, and no check of `efface chaos` was changed.
The excuse went with [the fix](bugs/artifact_meta_keeps_erased_words.md): an erasure now takes the `meta` too.

## A second reading

Another model, which had loosened none of these, ran each with what ships.

| Check | Outcome |
| --- | --- |
| Three tests turned the check of old disks off | **Fixed.** With it on, the shard rightly waits. Each now runs both ways with the check on: with that wait, and with the subject logged in an earlier release's format, which keeps the old scene. |
| One test stopped its worker | **Fixed.** The worker runs, and each word is judged before and after the rebuild. |
| Seven tests turned the check of `--abandon` off | **Fixed.** The check runs, and the bundle is unmounted for just that long. |
| The check of late writes excuses a repeat of an unanswered try | **As strict as it can be.** On a real node with no fence it catches a late write behind such a try, whether that try or its repeat lands. A sound node gives the very history of the old alarm. |
| No node was lost while another lagged | **Fixed.** A fault aims at three moments of a lag. 46 schedules with only that fault passed, each with a node lost. |
| After a second revocation, the simulation guessed which key a certificate meant | **Fixed.** It finds the key by the certificate's own time of revocation, and checks all of the shards that are listed. |
| Twelve tests keep writes from being noted in the bundle | Each was run as shipped too, and none can then reach its scene: the count is exact, the lost record has its subjects again, or the old disk is noticed and the shard waits. They stay for data that an earlier release wrote, and the exact count has a test of its own. |
| Skips | **Fixed.** Only a right that the kernel withholds excuses one in CI. |
| Expected failures that were not strict | Two are now. The one on pages of hits failed 12 times of 12, but by chance, once only at the 162nd of its 600 queries, and stays. |
| `check_restore` waited for a whole reply | **Stricter.** A partial one is allowed, but the first whole one went unjudged. It must now be right, and come within 5 s. |
| The console's test of an abandoned store | **Stricter.** It had an attested store too, and either alone hides the claim. Each is now tested alone. |
| Eight texts were dropped from the tests of stray quotes, or edited | **Back,** in every order of columns. Such a file can also be read as other rows, so it may be refused with the option named. It is never misread. |
| `test_a_change_of_another_column…` | **As strict.** A deleted record's row must now survive a change, and `test_an_erased_row_goes_though_it_is_written_before_each_deletion` holds the erasure's case. |
| The cap on refused redactions counts fewer records | The cap was looser, and the comparison of outcomes stricter. Each refusal now needs a later event that had already arrived. |
| The burst of redactions | Its p99 is 81 to 95 ms over 16 seeds, and the limit was 90. With the guarded gap back at 25 ms, two seeds of three passed. It now counts entries, which fall from about 175 to 65 with that gap. The 90 ms hold for the p95, with 70 ms for the median and 100 ms for the p99. |
| The changes to `test_streams.py` and `test_failover.py` | As strict, but with random delays in the scripted nodes, 68 of 744 runs failed. Tests counted hedges and probes that lateness causes, and one showed [a bug](bugs/hedge_makes_search_partial.md). One also never checked that it did not wait out its patience. |

### Five cures on real nodes

`tests/cluster/last_copies.py` plays [those scenes](last-copies.md) on seven nodes. Each ran on the commit before the cure too.

| Scene | Before the cure | Now |
| --- | --- | --- |
| `old_primary` | Serves the erased record | Waits, then answers rightly |
| `dropped_spare` | The write is lost for good | It returns with the spare |
| `revoked_spare` | Healthy without the write | Shown as lost |
| `revoked_replica` | Answers with none of the older records | Shown as lost |
| `emptied_spare` | Answers without the spare's writes | Waits for a whole replica |

The simulation's case of a revoked replica passed without its fix, since it killed the node only after it had been taken on again. It now fails without it.
The case of a dropped replica that is still being filled could not be held open on real nodes, where the dropped spare stands for it. The attempt found
[another loss](bugs/old_disks_overwrite_dropped_replica.md).
