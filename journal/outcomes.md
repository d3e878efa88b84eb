# What became of each admitted limit

Models read release 1d888f0 and listed three things: where its manual promised less than the design (N), where two pages
disagreed (D), and what this journal admitted could go wrong (K). This is the outcome of each. The bugs that testers found are
in [bugs/](bugs), the checks of K55 to K65 in [loosened-checks.md](loosened-checks.md), and what is open in
[known issues](../docs/known-issues.md). A test after "Shown by" is expected to fail.

| Outcome | Rows | Means |
| --- | --- | --- |
| Fixed | 30 | The test named shows it |
| Partly fixed | 45 | The test shows a part, and the row says what is left |
| Corrected | 16 | The code was right, and a page was wrong or said too little. No test applies |
| Tried and failed | 9 | An attempt did not fix it, or could not make it happen |
| No fix possible | 31 | The copy is out of reach, the cluster was never told, more disks are lost than it has copies, or two promises cannot both hold. Hiding people and keeping stored data then win over time |
| Not a bug | 7 | No promise is broken |
| Speed or scale | 7 | Left, since this release is about correctness |
| Not reached | 6 | A fix may exist, however large, and none was built |

| Row | What | Outcome | Test, or reason |
| --- | --- | --- | --- |
| N1 | A replaced cluster that cannot see the bundle serves on | Partly fixed | `test_a_replaced_cluster_that_cannot_see_the_bundle_serves_nobody_erased`. [Not after a restore from a copy](bugs/replaced_cluster_serves_on.md) of the snapshots. That was [ended later](bundle-lease.md) |
| N2 | `recover` with no bundle loses erasures | Fixed | At first by a majority of all nodes in its place, and then by [giving every cluster a bundle](founding.md) |
| N3 | Separate machines run with no bundle by default | Fixed | `test_founders_that_share_no_bundle_take_no_data_until_that_is_cured` |
| N4 | Old copies of all folders go unnoticed | Partly fixed | As N3. Where the operator does without a bundle, or puts it back too, nothing is left that knows of the present |
| N5 | `--trust-disk` on an old folder | Partly fixed | `test_an_old_disk_is_not_trusted_while_a_majority_runs_without_it`. With no majority running, it is the operator's word that the newer folders are lost |
| N6 | A replaced machine whose clock stood still answers for 2 s | Partly fixed | `test_machines_that_resume_from_suspension_answer_nothing_before_they_have_looked`. Where every clock stood still, [a look at the bundle before each answer](bugs/clocks_stood_still.md) shows it, unless the bundle is away |
| N7 | An older bundle is put in place | Partly fixed | `test_a_copy_of_the_bundle_that_lacks_only_the_last_erasure_is_refused`. An older head [is purged again](bugs/old_bundle_holds_erased_keys.md). A place that is away cannot be told how far the bundle is. [Refusing erasures meanwhile](bugs/old_bundle_while_snapshots_away.md) ends that, and was kept only [later](bundle-lease.md) |
| N8 | A fork of etcd, or `recover`, forgets changes | Fixed | `test_cut_off_voters_acknowledge_no_new_member_that_a_recovery_would_forget`, `test_a_request_that_is_held_through_a_restore_of_etcd_loses_no_tenant`. [The voters agree on each entry](outside-etcd.md) before an outside etcd gets it |
| N9 | A restore forgets whose a new record was | Tried and failed | [Logging each first write](bugs/restore_forgets_first_subjects.md) fixes it, and pairs every record with its people for ever, on every node. Shown by `test_a_restore_does_not_part_a_new_record_from_its_person` |
| N10 | `abandoned` custodians are not inspected | No fix possible | The cluster cannot reach them, and holds no key of theirs. The certificate says so |
| N11 | `revoked` nodes are not inspected | No fix possible | A node that never returns cannot be inspected, and erasures must complete without it. Its key is destroyed, and the certificate says so |
| N12 | A revoked node keeps its key in memory | Partly fixed | `test_no_erasure_completes_while_a_node_that_left_while_cut_off_has_its_key`, `test_a_child_that_cannot_be_killed_keeps_no_other_alive_and_no_index`. [Nothing can make a frozen process forget](bugs/removed_node_keeps_key.md) |
| N13 | A swapped disk stays readable | No fix possible | The disk is out of reach. With `encrypt=false` it has no key, and a lone voter must keep its whole key on it |
| N14 | No erasure reaches a drill | No fix possible | It is a copy made with the recovery key, of which the cluster is never told |
| N15 | Old copies of the bundle or of half the disks | No fix possible | They are out of reach, and hold all that a restore or a restart needed on their day |
| N16 | Copies of plain snapshots keep erased text | No fix possible | They are out of reach, and have no key to destroy. In an encrypted snapshot, what stays has lost its key |
| N17 | Old blocks below the file system | No fix possible | No call on a file reaches them. The shares of any key lie on the same kind of disk |
| N18 | Freed memory and socket buffers | No fix possible | A process cannot wipe what the kernel, or Python's allocator, has taken back |
| N19 | What was read out earlier | No fix possible | It is in the callers' hands |
| N20 | The log links records' digests to people's | Tried and failed | A restore needs the pairs to hide people, and tombstones need the audit key unchanged. The snapshots' pairs [are masked now](snapshot-subjects.md). Sealing the log was not tried |
| N21 | A stub names its person for 90 s | Partly fixed | `test_no_stub_names_a_person_whose_erasure_is_complete`, `test_no_stub_names_an_erased_person_after_the_newest_snapshot_is_restored`. [Not where the log cannot answer](bugs/stub_names_person_after_complete.md) for the snapshots. Shown by `test_no_stub_in_a_restored_cluster_names_a_person_whose_erasure_is_complete` |
| N22 | Artifact ids, references and tenants' names stay | Not reached | The caller chooses them, and the preview lists such ids. A call that deletes an artifact would be a new feature |
| N23 | Other people's records quote the person | No fix possible | The cluster was never told that they are the person's, and to delete them would lose others' writes |
| N24 | An artifact that was posted with too few parents | No fix possible | The cluster was never told of the others |
| N25 | Other spellings stay | Partly fixed | Previews list more of them: `test_an_id_is_near_the_address_that_it_holds`. Whether `+tag` or `00123` is the same person, the cluster was never told |
| N26 | A record turns out to be an erased person's | No fix possible | The write looks the same if she only replied to somebody else's ticket. Only the writer knows, and says so with `merge` |
| N27 | An update is not an erasure | Not a bug | Nothing promises that it is. An erasure reaches every version |
| N28 | An erased row's past influence on the index | Not reached | Each purge would have to train the tenant's index anew |
| N29 | Verification skips files, and counts may be low | Partly fixed | A count of records is exact or marked: `test_a_restore_does_not_certify_that_an_erasure_found_nothing`. The rest is as it was |
| N30 | A `write` token can test for erased ids, unlisted | Fixed | `test_writes_that_tell_who_is_erased_are_in_the_trail_though_the_process_is_killed_as_it_replies` |
| N31 | Nodes, `fsync` and etcd are trusted | Not reached | A node cannot check its own code or disk. But entries of the log could be signed, and are not |
| N32 | A minority holds all three replicas | Partly fixed | `test_an_acknowledged_write_outlasts_the_disks_of_three_nodes_in_seven`. [The bundle has the writes](carbons.md) from the first snapshot on |
| N33 | Under five nodes, a write is on two disks | No fix possible | More disks are lost than there are copies, and a majority with them. To ask for three of three would let one loss stop all writes |
| N34 | A bare majority with one old disk | Tried and failed | To wait for a peer fixed it, and stopped shards that had only lost a minority. [No fix among the nodes can tell the two apart](bugs/bare_majority_with_old_disk.md), and a wait for the bundle in each write was not built. Shown by `test_a_bare_majority_with_an_old_disk_misses_no_write` |
| N35 | A disk or `shards` folder that is only just old | Partly fixed | `test_files_that_lack_only_the_last_write_do_not_answer_even_with_no_peer_up`. For a whole disk that is 200 ms old, with both peers down, the attempt failed as for N34 |
| N36 | A restore loses the writes since the snapshot | No fix possible | More disks are lost than there are copies. If a minority could give a key back, a revoked minority could too |
| N37 | After a restore, an erasure may take too much | No fix possible | The version that an artifact came from, and the fate of the write, were lost with the disks. Hiding wins |
| N38 | `give-up` loses moved records | Fixed | `test_no_whole_search_lacks_a_record_that_moved_to_the_shard_after_the_snapshot` |
| N39 | A late write with no `seen` | Fixed | Nothing in it tells it from a new write, so [it may replace nothing](bugs/late_write_without_seen.md) |
| N40 | Reads are not linearizable | Partly fixed | What was read stays within reach of erasure: `test_a_summary_of_what_was_read_goes_with_the_person`. No new record is shown or saved before its commit: `tests/simulation/restores/test_uncommitted_records.py`. An update can still be seen and lost |
| N41 | A chunk has no vector until a worker has run | No fix possible | The model is the user's. The chunk is found by its words at once |
| N42 | Vector search is approximate | Partly fixed | The stated recall holds on more data, and beside duplicates: `test_recall_holds_on_other_data_and_when_a_filter_drops_the_nearest`. Past `index_memory_mb`, a search among over 32,768 alike vectors is `partial` |
| N43 | A lost shard is not searchable | No fix possible | No copy is up. The reply says `partial` |
| N44 | One nearly full disk stops its shards' writes | Partly fixed | [It counts as a lost node after a minute](bugs/one_full_disk_stops_writes.md), unless from five nodes up [a replica fits nowhere else](bugs/copies_fill_disks.md): `test_one_nearly_full_disk_stops_no_writes_for_long`. A shard with one replica still takes no write until it is copied, or one more loss would lose it |
| N45 | Bystanders lose shared records, and wait for summaries | No fix possible | The cluster was never told which words are whose, and the old summary holds the erased person. Hiding wins. How long a rebuild takes is speed |
| N46 | Five lost voters stop a large cluster | Fixed | [The nodes recover by themselves](bugs/five_voters_of_eleven.md): `test_six_of_eleven_nodes_go_on_without_five_voters` |
| N47 | A node with no data counts as lost | No fix possible | It cannot vouch for what it has forgotten, nor give shares that it lacks. A dead node cannot be told from one that is cut off |
| N48 | A lost shard's erasures wait | No fix possible | To complete them, the keys of the only copies must go. Stored data wins over time, and the people are hidden meanwhile |
| N49 | With `encrypt=false`, a dead node holds up erasures | Partly fixed | Not once it is removed or replaced: `test_without_encryption_a_dead_node_that_is_replaced_holds_up_no_erasure`. Until then there is no key to destroy, and no word to rest on |
| N50 | No erasure is acknowledged while the bundle is away | No fix possible | A restore could take it back. Hiding for good wins over time |
| N51 | None completes while the snapshots are away | No fix possible | Copies that cannot be reached cannot be verified. The operator can abandon them |
| N52 | Other waits of erasures have no bound | Partly fixed | Settings are bounded, and restarts put off no eviction: `test_a_cluster_that_has_stored_a_value_outside_the_bounds_works_with_the_nearest`, `test_rolling_restarts_do_not_put_off_the_eviction_of_a_dead_node`. A key still stays until its replicas are copied, since stored data wins |
| N53 | With no bundle, a bare majority waits | No fix possible | Nothing can tell it that none of its disks is old. Hiding wins, and separate machines now need a bundle by default |
| N54 | A slow disk or link is not routed around | Partly fixed | [A slow primary](bugs/slow_primary_fails_writes.md) is relieved: `test_a_slow_primary_is_relieved`. Searches still go to a slow node. Shown by `test_searches_go_round_a_slow_disk` |
| N55 | TLS certificates expire | Partly fixed | The cure works: `test_a_rolling_restart_works_once_expired_certificates_are_renewed`. They still end, since no node holds `ca.key` |
| N56 | An upgrade stops every node | No fix possible | Nodes of earlier releases break the rules that now hide people, so none may serve beside new ones |
| N57 | 2 billion chunks were never run | Speed or scale | |
| N58 | One core builds a tenant's summaries | Speed or scale | |
| N59 | Targets of latency are missed | Speed or scale | |
| N60 | The fault runs are short, and missed a planted bug | Partly fixed | `test_a_status_that_goes_back_is_caught_on_real_nodes`. They still have at most nine nodes |
| D1 | A full disk needs no operator | Partly fixed | As N44 |
| D2 | A cut-off node never gives a wrong answer | Partly fixed | After `recover`, as N2. After a restore, as N1 |
| D3 | After a restore the old nodes answer nothing | Partly fixed | As N1 and N6. The promise stays, and names the gaps |
| D4 | No clock takes part | Corrected | None does in the gate. The guarantees now name the two rules that time a wait. See N6 |
| D5 | `abandoned` is neither verified nor revoked | No fix possible | N10. The guarantees now name it |
| D6 | With no bundle, erasures can be lost | Partly fixed | As N2 to N5. The guarantees list what is left |
| D7 | Erasures reach every copy of a snapshot | No fix possible | N14 and N16. The page now names both beside the promise |
| D8 | When an absent node is revoked | Corrected | Once its shards have their copies elsewhere |
| D9 | How long a stub names its person | Corrected | Not for good. See N21 |
| D10 | An artifact's id stays "until you delete it" | Not reached | N22. The page now says that no call does |
| D11 | No file holds an erased id | Corrected | Of the person's own data. N22 and N23 are the rest |
| D12 | Any minority may be lost with no operator | No fix possible | N32. The failure model now names `give-up` |
| D13 | With a lost shard, other tenants carry on | Corrected | Their erasures wait for `evict_after_s`. A longer wait is fixed: `test_a_lost_shard_holds_up_no_other_tenant_though_a_snapshot_is_older_than_a_move_to_it`. It stays for data from before 1d888f0 |
| D14 | With the bundle away, all else goes on | Corrected | Searches and writes do. N50 is the rest |
| D15 | With no majority, every call but three fails | Corrected | `recover` is a fourth |
| D16 | Five lost voters take one command | Corrected | While a majority of all nodes is left |
| D17 | A write is on two disks | Corrected | A lone node has one |
| D18 | A revoked token works on no node | Fixed | A node with no majority [asks the bundle](bugs/cut_off_node_takes_revoked_token.md). `test_a_node_that_is_cut_off_takes_no_revoked_token` |
| D19 | A restore takes back no link | Tried and failed | N9. The bundle's page names it |
| D20 | Rebuilds are held for two minutes at most | Corrected | Also while a purge runs |
| D21 | Five nodes run etcd | Corrected | Up to nine |
| D22 | A repeated JSON key gets 400 | Corrected | Not in a search or a job's result |
| D23 | An unmatched erasure has `"found": false` | Corrected | It is null until that is known |
| D24 | An upgrade takes folders over as they are | Corrected | It converts them |
| D25 | When to use `--trust-disk` | Corrected | One page gives the three cases |
| D26 | The client's table lacks calls | Corrected | It has `settings`, `put_settings`, `give_up_shard` and `move_snapshots` |
| K1 | A young `shards` folder serves an erased person | Fixed | `test_a_shards_folder_that_alone_is_old_neither_serves_nor_signs`, `tests/cluster/test_old_folder.py` |
| K2 | Other copies that pass as current | Partly fixed | `test_a_disk_too_young_for_its_node_to_notice_neither_answers_nor_overwrites`. With no peer up, see N35. A machine that is restored with its memory was not tried |
| K3 | Damage in SQLite's write-ahead log is believed | Fixed | `test_a_flipped_bit_in_the_write_ahead_log_lets_no_erased_person_back`, `test_damage_to_the_index_of_the_write_ahead_log_lets_no_erased_person_back`, `test_damage_after_a_crash_is_not_believed_though_a_reader_held_the_checkpoint_back` |
| K4 | A fork's rescue drops a retraction | Fixed | `test_a_fork_of_the_control_store_brings_back_no_subject_that_was_taken_back` |
| K5 | Two wrong retractions | Fixed | `test_a_refusal_takes_back_no_subject_of_a_first_write_after_a_restore`, `test_a_try_that_only_a_lost_primary_has_does_not_land_after_its_repeat_was_refused` |
| K6 | Subjects and swapped disks of earlier releases | Partly fixed | `test_an_erasure_reaches_a_record_that_gained_the_person_before_the_upgrade`. With no later snapshot, nothing knows of the subject. The swapped disk's key stays |
| K7 | Versioning turned on later, and a missing bucket | Partly fixed | `test_a_missing_bucket_does_not_read_as_empty`. A purge asks first (`test_a_bucket_whose_versioning_is_turned_on_later_keeps_no_old_version_of_an_erased_text`). No call makes a write depend on versioning, and no receipt is signed while old versions exist. On MinIO a swap can race a deletion |
| K8 | `give-up` empties living copies | Fixed | `test_of_a_copy_and_the_snapshot_the_newer_version_is_kept` |
| K9 | A ticket that was first written under the wrong person goes with them | No fix possible | A correction looks like any update that lists fewer people, whose words may remain. Hiding wins |
| K10 | A new ticket of an erased and a living person is left out | Not a bug | A record goes whole, and the importer counts it as erased |
| K11 | Verification cannot see a skipped `fsync` | No fix possible | A file reads the same either way, and a deleted one cannot be read |
| K12 | Older faults that became caveats | Partly fixed | It names N1, N4, N6, N7, N9, N12, N14, N15, N17, N18, N20, N22, N23, N25 to N27 and N39. Of those, N1, N4, N6, N7, N12 and N25 gained a fix |
| K13 | Arm, NFS, Amazon S3, a failed `fdatasync` and swap were never run | Not reached | [A failed `fdatasync`](failed-syncs.md) was run, and lost nothing on three nodes. The rest were not |
| K14 | A record is counted twice | Fixed | `test_stores_that_restart_between_an_erasure_and_a_spread_count_no_record_twice` |
| K15 | A person whose record went with another's is "not found" | Fixed | `test_a_person_whose_record_went_with_another_is_not_reported_as_unknown`, and [after a crash](bugs/bystander_lost_in_a_crash.md) |
| K16 | An emptied cell, and a rounded id | Partly fixed | `test_a_column_of_people_that_a_spreadsheet_has_rounded_stops_the_import`. In one column, an emptied cell is the same bytes as a blank line, so nothing can tell them apart |
| K17 | A bare cursor is taken from any history | Fixed | `test_a_cursor_from_another_history_is_refused` |
| K18 | Tied hits swap, and a deep hybrid rank is off by one | Fixed | `test_tied_hits_whose_keys_share_32_bits_come_in_one_order`, `test_a_hybrid_score_counts_a_deep_rank_of_the_vector_rightly` |
| K19 | A broken worker gets a sound input set aside | Partly fixed | `test_a_broken_worker_beside_a_sound_one_sets_nothing_aside`. Not for nameless workers with one token, if the broken one wins that job every time and fails no other |
| K20 | A rebuild may pass 1,000,000 sources | Not a bug | The limit is for posting. To refuse the rebuild would take a summary from its bystanders |
| K21 | A killed process loses lines of the audit trail | Partly fixed | `test_who_looked_or_was_refused_is_in_the_trail_though_the_process_is_killed_as_it_replies`. [The count of repeats](bugs/killed_process_loses_look_ups.md) can be lost, or any token could grow the log without bound |
| K22 | A wrong `tls` is not named | Fixed | `tests/node/test_tls_check.py`. Of only two founders, neither can tell who is right |
| K23 | A generated TypeScript client does not compile | Fixed | `test_a_generated_client_may_leave_out_optional_fields_and_fill_open_objects` |
| K24 | A slice that takes an hour fails every snapshot | Fixed | `test_a_slice_may_take_over_an_hour_to_be_saved` |
| K25 | One replica lags, and another node is gone | Tried and failed | [It did not repeat](bugs/two_waits_that_did_not_repeat.md), unless a majority or the only whole copy was lost. The random schedules still avoid it |
| K26 | Each artifact copies all its ancestors | Fixed | [It cites its parents' lineages](lineage-depth.md): `tests/simulation/lineage/test_inherited_lineage.py` |
| K27 | A chain or roll-up does not return between erasures | Speed or scale | [Each link is built once, with no wait between](bugs/chain_trickle.md): `tests/simulation/lineage/test_returning_chains.py`. What is left is the time of the builds |
| K28 | One valid write holds a store | Partly fixed | No 503 or failover: `tests/simulation/writes/test_heavy_writes.py`, `tests/simulation/writes/test_writes_at_the_limits.py`. A neighbour's write can still wait 8 s |
| K29 | A very large person stalls a store | Partly fixed | `test_no_step_of_a_preview_or_a_page_grows_with_the_person`, `test_no_step_of_an_erasure_grows_with_the_person`. [One native call](bugs/big_person.md) still lists the person's keys |
| K30 | Long keyword queries, and a wide lease | Fixed | `test_a_lease_takes_memory_in_proportion_to_its_inputs`, and [tests/simulation/reads/test_long_searches.py](bugs/alike_vectors_stall.md) |
| K31 | A tenant that keeps erasing is never compacted | Fixed | `test_a_tenant_that_keeps_erasing_is_compacted` |
| K32 | What a slow node does to the others | Partly fixed | As N54. A slow leader of etcd was not tried |
| K33 | 45 crowded nodes with a zone frozen record no erasure | Tried and failed | It did not repeat on 15 simulated nodes, in three runs with latencies of 1 to 120 ms: one was acknowledged at least every 2.3 s. A crowded machine was not tried |
| K34 | A replica's copy had not ended after five minutes | Tried and failed | It did not repeat. Silence begins the comparison again, but what was copied stays: `test_a_copy_under_writes_ends_though_it_is_interrupted_again_and_again`. Millions of items were not tried |
| K35 | Calls were held for 6 to 8 s, and an early 429 | Speed or scale | The cause is still not traced |
| K36 | A node was revoked twice, and summaries came late | Partly fixed | `test_a_node_that_returns_is_not_revoked_again_for_the_same_absence`. The late summaries were not reached |
| K37 | A range stays frozen | Partly fixed | Not for a full disk: `test_a_spread_to_a_full_disk_does_not_stop_writes`. It waits for a lost shard, and no longer: `test_a_frozen_range_moves_once_its_lost_shard_is_back_or_given_up` |
| K38 | After a restart, a ticket waits behind an import | Fixed | [The size of a small write is stored](bugs/restart_buries_ticket.md): `test_a_small_write_in_the_midst_of_an_import_is_embedded_first_after_a_restart` |
| K39 | A writer that gets 429 goes to the back | Partly fixed | `test_a_refused_writer_keeps_its_place_before_those_who_came_later`. Posts of artifacts keep no place. Shown by `test_a_refused_post_of_artifacts_keeps_its_place_before_those_who_came_later` |
| K40 | A store ends when its table of heads has no memory | Fixed | [Writes are refused first](bugs/memory_runs_out.md): `test_writes_are_refused_before_a_store_runs_out_of_memory` |
| K41 | Expired certificates, and a lost admin token or `ca.key` | Partly fixed | As N55. A cure for the other two would be a new command |
| K42 | Going to etcd 3.6 too early | Fixed | `test_a_node_goes_to_3_6_only_from_a_release_that_mends_the_list_of_members`, with programs that only report a version. 3.6 itself was not to be had |
| K43 | A node on an empty disk cannot find the cluster | Not a bug | [It does](bugs/two_waits_that_did_not_repeat.md), on real nodes with two of three founders replaced. No test has that case |
| K44 | The fixes for 45 machines were never tried there | Speed or scale | |
| K45 | Former nodes sign a certificate | Partly fixed | `test_two_nodes_that_have_left_sign_no_certificate`. A `cluster.pub` from before they left cannot know of it |
| K46 | A removed node keeps its connections to etcd | Partly fixed | `test_a_removal_ends_only_once_the_nodes_open_connections_to_etcd_are_closed`. A node that has not caught up [cannot know of the removal](bugs/removed_node_keeps_etcd_connection.md) |
| K47 | A local user relays the nodes' handshake | Fixed | `test_whoever_held_a_port_before_its_node_started_cannot_relay_the_handshake`. A client with no TLS still cannot tell who listens |
| K48 | Nothing bounds a tenant's tokens or tombstones | Partly fixed | `test_a_tenant_at_its_limit_of_tokens_gets_no_more_and_still_erases`. [Tombstones can have no limit](bugs/unbounded_tokens.md), and revoked tokens leave their ids. Shown by `test_the_ids_of_revoked_tokens_do_not_pile_up_in_every_process` |
| K49 | The cluster's secret cannot change, and `read` tokens test people unlisted | Not reached | See also N20, N30 and N31 |
| K50 | An edit deletes an artifact | Fixed | `test_an_edit_is_followed_through_a_parent_that_is_gone` |
| K51 | A planted status that goes back was missed | Fixed | `test_a_status_that_goes_back_is_caught_on_real_nodes` |
| K52 | Milder figures were put beside those that missed | Speed or scale | |
| K53 | Recall was measured where it was tuned | Not a bug | It is [0.972 to 0.989](bugs/recall_on_unseen_data.md) on five new kinds of data |
| K54 | Limits that came with fixes | Partly fixed | It names N1, N6 to N9, N12, N34, N35 and N37. Of those, N1, N6 to N8, N12 and N35 gained a fix. A removal still waits for all other nodes |
| K55 | The checkers excuse a lost token, and N9 | Partly fixed | The token: `restore_loses_a_token` in `tests/chaos/test_checkers.py`. N9 is still excused |
| K56 | The old `shards` folder was never young | Fixed | Any age in `tests/simulation/engine_faults.py`, and from 20 ms in the fault runs |
| K57 | A swapped disk may be missing from certificates | Fixed | The checker now compares the times: `left_out_of_an_erasure_that_was_blocked_before_its_revocation` in `tests/chaos/test_checkers.py` |
| K58 | `--lost-disk` excuses the best absence | Not a bug | The judge is not told when the disk was lost, and fails if no one absence explains all |
| K59 | The simulation lets summaries vanish | Fixed | Only if a parent can have been removed: `tests/simulation/history.py` |
| K60 | Older concessions of the simulation | Partly fixed | It waits 120 s, not 400. It still avoids K25. The other two are as strict as their promises |
| K61 | Workloads were changed after failures | Not a bug | Those runs had only been too idle, and now do more of what is judged |
| K62 | The fuzz test of snapshots excuses any loss | Fixed | A loss must name the object and count the items: `tests/fuzz/test_files.py`. The other two tests are as strict |
| K63 | Three tests were eased | Fixed | `test_a_write_leaves_a_silent_node_and_does_not_wait_out_its_patience` runs both ways. The other two are as strict |
| K64 | An error is dropped from the logs | Fixed | `test_a_reset_that_was_raised_outside_the_loop_and_never_awaited_is_logged` |
| K65 | Tests skip, and some checkers have no planted bug | Partly fixed | CI installs every package, and four more bugs are in `tests/chaos/planted.py`. Tests that mount or make namespaces still skip without that right |
