# Bugs found by testing

| How it was found | Cause | Fix | Regression test |
| --- | --- | --- | --- |
| Simulation: a search showed an old version of a record after its new subject was erased | A write that adds a subject reached a backup after that subject's tombstone, and a result cached in between stayed a hit | Such a burial changes the board's count, which every cache entry carries; results from other nodes are no longer cached | `test_a_cached_result_dies_with_a_subject_that_reaches_the_backup_after_its_tombstone` |
| Simulation: a record was on a disk after `complete` | In the same race the backup signed first, and was dropped before the write reached it | Every replica has its primary flush before it purges | `test_a_backup_does_not_sign_before_it_has_the_subjects_added_before_the_tombstone` |
| Reading the code after that, then a scenario | The tenant's first shard took an erased subject from a primary that lagged the log, after it had signed | It leaves erased drafts out, and makes the asker catch up | `test_an_erased_subject_is_not_added_by_a_primary_that_lags_the_log` |
| Reading the code after that, then a scenario | A failed write left its subject at the first shard. Erasing that subject made a living record unusable as a parent for good | The source comes back when its own shard says that the record lives | `test_a_record_stays_a_parent_when_the_write_that_added_an_erased_subject_failed` |
| Simulation: an acknowledged summary vanished from all replicas | In one batch of a catch-up, a parent's grave doomed its child's id, whose new version came later in the batch. The replica then became primary | Children are judged after the whole batch | `test_catching_up_does_not_kill_the_new_version_of_a_summary_whose_old_parent_has_gone` |
| Simulation: replicas never agreed | One gave a summary up and another kept its job, and both had the same mark | The mark tells them apart | `test_replicas_agree_on_a_summary_whose_parent_came_back_between_their_purges` |
| Simulation: a shard never recovered | A full disk made one of two trusted replicas suspect, though it had lost nothing, and the other node never came back | A failed write makes a replica suspect only while two others are trusted | `test_a_full_disk_does_not_leave_one_trusted_replica` |
| Simulation: a dead node was never revoked | A rejoined node's first key waited for the dead keeper, whose revocation waited for that node's copy | A first dealing leaves out keepers that are past `evict_after_s` | `test_a_node_that_rejoins_gets_a_key_while_another_keeper_is_gone` |
| The scenario for the line above | A node that rejoined was revoked again at once, for the absence that was still on record | Rejoining clears the absence | the same |
| Simulation: a node never rejoined | Its key was dealt two of two while another node was revoked, and it then lost its disk. It waited for its own share for ever | It revokes itself once others have every shard | `test_a_node_whose_key_is_beyond_recall_starts_again_as_new` |
| Simulation: a rebuild stayed `running` | With a node gone it waited ten minutes for a third replica | It fails at once | `test_a_rebuild_fails_at_once_when_too_few_nodes_are_left` |
| Working out the simulation's failure model, then a scenario | On five nodes, the two replicas in sync lost their disks while a third caught up. They were merged only with each other, and the surviving copies were levelled down to nothing | With too few in sync, every holder is merged first | `test_two_of_five_disks_may_be_lost_while_a_third_replica_catches_up` |
| `efface bench`: 13% of searches got 503 | Verification took a buried summary that waits for its rebuild for a leftover, and closed every replica | It judges only artifacts with content | `tests/storage` (inspect) |
| `efface chaos`: a repeated job result said `stored` after its input was erased | A finished lease repeated its outcome without looking at the item | A repeat is `stored` only while that result stands | `test_a_repeated_job_result_is_stored_only_while_it_stands` |
| `efface chaos`, in the nodes' logs: verification failed every 15 s with no fault | A tenant erased whole between a purge and its verification still had its files, so all three replicas reloaded | Verification first destroys a departed tenant | `test_a_tenant_erased_between_purge_and_verification_is_no_leftover` |
| Limit tests: a job with 157 MB of inputs was never delivered | It exceeded the frame between processes | The longest inputs are cut, and the job says `truncated` | `test_only_the_longest_inputs_are_cut` |
| Simulation: a record went back a version | While all replicas were suspect, the primary passed on what it took from an old disk, which overwrote the newer item on a member not yet merged | Nothing is passed on until the merge has ended | `test_merging_an_old_disk_does_not_overwrite_the_last_copy_of_a_newer_version` |
| Simulation: a shard never recovered | A rebuild kept an emptied replica out until the snapshots were purged, which waited for a receipt, which waited for that replica since another had died | At first the rebuild probed the other replicas. Now it takes no replica out | `test_a_shard_goes_on_when_a_replica_dies_during_the_rebuild_of_another` |
| Simulation: the archive stayed in trouble with no snapshot left | A report that came after the archive had closed was never taken back | The state drops it | `test_trouble_is_not_reported_of_an_archive_that_has_closed` |
| Simulation: verification found corruption on a sound disk | A failed fsync left holes among unsynced writes while the audit read them, and the replica was declared to have lost data | Findings on a shelf whose sync has failed are dropped; it is loaded afresh anyway | `test_unsynced_writes_that_a_failed_fsync_loses_are_not_called_corruption` |
| The lineage property test | A post was refused as a `cycle` through an erased artifact until that was purged, and as `erased` afterwards | The walk skips artifacts that are gone for good | `CYCLE_THROUGH_THE_DEAD` in `test_lineage.py` |
| Running on etcd 3.5: no node reached its member | We dialled with TLS 1.3 only, which 3.5.0 to 3.5.7 lack | Only our own listeners insist on 1.3 | `test_nodes_insist_on_tls_1_3_but_can_dial_an_etcd_that_lacks_it` |
| Reading etcd's issues | One member of an old release answers before it syncs, and our own copy was not synced either, so a power loss could take an acknowledged erasure | With one control node, each entry is synced to the node's own log | `test_with_one_etcd_member_an_acknowledged_tombstone_is_synced_by_the_node_itself` |
| The same | Members of 3.5.0 to 3.5.2 can disagree after a crash; 3.8 drops a flag that we passed | Those releases are refused; the flag goes only to earlier ones | `test_a_release_whose_members_can_diverge_is_refused`; none for the flag |
| Restoring onto the operator's etcd: the nodes restarted for ever | It still held the lost cluster's log under the same id, which forked from the restored one | There, each founding has a prefix of its own | `test_a_cluster_erases_restarts_and_is_restored_onto_the_etcd_that_holds_its_log` |
| Checking S3's contract | A server that ignores conditional writes passed, and a versioned bucket was refused only after it had been given content | An empty object tries both first | `test_an_unfit_bucket_gets_no_content` |
| The same | The library preferred `AWS_ENDPOINT_URL_S3` to the endpoint that we had checked | It is checked, and documented | `test_the_endpoint_that_the_library_prefers_is_the_one_checked` |
| Changing a byte of SQLite's write-ahead log: the changed row was returned | Page checksums cover only the main file, and on a quiet cluster new tombstones stayed in that log | Each of our checkpoints moves them | `test_a_checkpoint_leaves_no_page_to_be_read_from_the_unchecked_write_ahead_log` |
| Reading the code against Linux's manual | Another user could take a local socket's name and relay the handshake | Both ends check the other's user | `test_a_local_socket_of_another_user_is_not_spoken_to` |
| The same | Key files were renamed into place with no sync of their folder | It is synced | `test_the_name_of_a_key_file_is_synced_after_its_rename` |
| Reading the code | The index's budget ignored a systemd service's memory limit | It follows the process's own control group | `test_the_memory_limit_of_a_service_counts_as_a_containers_does` |
| Fuzzing: a changed tombstone was planted in a restored node's log | `restore.log` had no checksum, and its lengths were believed | Each page has one | `test_the_log_that_a_restore_leaves` |
| Fuzzing: a traceback from `node.toml` and from `client.toml` | The TOML reader also raises `RecursionError` and `ValueError` | Both name the file | `test_a_nodes_configuration`, `test_a_clients_configuration` |
| Writing that test | A changed audit key loaded, and that node's erasures would have matched nothing | `secrets.toml` has a checksum | `test_a_nodes_configuration` |
| Reading the check of an artifact's sources | It missed parents posted in the same call, counted a record twice, and decoded all parents at once, however many | It takes their union a step at a time | `test_sources_are_counted_once_each_and_through_parents_of_the_same_call`, `test_parents_that_overlap_take_memory_by_their_union` |
| Simulation: verification found corruption on a sound disk | Deleting a released replica failed at an fsync. The node joined the shard again, and the unfinished deletion later took the new files | The replica stays closed until the deletion has finished | `test_a_deletion_that_failed_is_not_finished_on_the_files_of_the_next_replica` |
| Review, then a scenario | Catch-up, moves and snapshots read 16 items before looking at the size. Sixteen large records exceed a frame, so that replica would never have caught up | The size is checked for each key | `test_large_records_are_copied_in_batches_that_fit_a_frame` |
| The same | A repeated write sends the stored records again, which embedding may have made a thousand times larger than the drafts. One such change past a frame would have blocked the shard's stream | The primary cuts what it sends into steps | `test_a_repeated_write_of_records_that_embedding_has_made_large_goes_in_such_batches` |
| The same | Subjects add up over writes. Past the 65,535 that a slot can count, storage raised, and the whole batch would have got 503 for ever | A limit of 50,000, and the status `too_many_subjects` for that record alone | `test_a_record_with_all_the_subjects_it_can_hold_gets_no_more_and_holds_up_no_other` |
| The same | An erased tenant's jobs stayed queued until a worker asked for their recipe, and kept the age of the oldest job rising | The tombstone removes them | `test_the_jobs_of_an_erased_tenant_stop_counting_as_waiting` |
| Review | `/v1/cluster` and `/metrics` ran no round, so a node that lagged took a revoked token and refused a new one | They wait for a round, and answer even if it fails | `test_a_call_that_can_do_without_a_round_still_learns_of_a_revocation` |
| Review | A job read all its parent records whole, in one step. With large records that stalls tombstones and heartbeats, and the next primary takes up the same job | They are read in steps, and each large one is kept only as the input that it makes | `test_large_inputs_are_read_in_steps_and_one_that_is_erased_meanwhile_is_left_out` |
| Simulation: verification found a row on a sound disk | A power cut kept an unsynced summary and lost its unsynced source, so no erasure could reach it and it was served | Loading a slice kills artifacts whose sources are missing | `test_a_summary_that_outlives_its_source_in_a_power_loss_is_not_served` |
| Review, then a test | A worker's first recipe always came first, so a backlog of embeddings kept every rebuild waiting | Recipes take turns | `test_a_backlog_of_one_recipe_or_tenant_keeps_no_other_waiting` |
| Odd text sent to a cluster | A phrase that goes on with U+10FFFF lay past the upper bound of its prefix | The bound is longer than any phrase | `test_the_best_phrases_are_those_of_a_plain_count` |
| The same | A node's name could end in a line break, which `$` matches before | It is refused | `test_a_node_name_cannot_end_in_a_line_break` |
| 6 machines: half of each node's stores were idle | With two nodes a zone, a node got only even or only odd shards | Shards are numbered so that each node's are spread over its stores | `test_a_nodes_replicas_are_spread_over_its_stores` |
| 45 machines: 146 attempts at failover in four minutes with no fault | Hundreds of artifact calls for one spread tenant all worked in every turn of the loop, so heartbeats were late. Their calls to other shards followed each new primary without end, and deposed it too | Four such calls of a tenant work at once and the rest wait 4 s or get 429; `Describe` takes a turn each; a call stops following failovers after 17 s | `test_only_a_few_artifact_calls_of_a_tenant_work_at_once`, `test_a_call_does_not_follow_failovers_for_ever` |
| `efface bench`: search p99 of 135 to 600 ms in the window of the purge | The log process synced its checkpoint on its event loop, behind the purge's own syncs. At most part of the cause: slower machines still miss the limit | A purge puts the checkpoint off, for at most two minutes or 4 MiB | none: it is a matter of time, and `efface bench` judges it |
| 45 machines, a zone lost: one node was given about 40 of the 120 new replicas | Each shard looked for a spare from its own place in one list of nodes, so all that began in the lost zone ended on the node after it | Each shard has its own shuffle of the nodes | `test_the_spares_for_a_lost_zone_are_spread_over_the_other_nodes` |
| `efface chaos`, seed 7105: a node never came back from a torn `log.db` | SQLite fills a short page with zeros and skips its checksum | A size that is no multiple of a page counts as corruption | `test_a_database_cut_short_is_fetched_again` |
| Checking the docs by hand: suggest missed the best phrase across shards | It stopped asking at 128 times `k`, and did not say so | It asks for up to 16,384 of each shard, and is `partial` if that proves nothing | `test_the_best_suggestion_is_found_under_many_that_each_shard_ranks_higher` |
| `efface chaos` took nightly summaries for another tenant's | The checker knew only artifacts that a client had posted | It judges them by the records that they quote | three recorded histories, judged again |
| `efface chaos`, seeds 7105 and 7201: a rebuild failed when a node was revoked during it | The earlier fix, to fail at once with too few nodes, also hit a node that was about to rejoin | Only a rebuild that starts short of nodes fails at once; a running one waits two minutes | `test_a_rebuild_waits_for_a_node_that_is_revoked_meanwhile` |
| `efface chaos`, seed 7105: a node's disk stayed full | The harness did not sync the removal of its filler, and a power loss brought it back | It syncs the folder | none |
| The test suite, under load: a cluster said that it had settled while a new node held nothing | The balancer had looked while that node still counted as away | It reports a balance only when every staying node was present | `test_one_node_grows_to_six_and_shrinks_to_three_others` |
| Reading the code, then a scenario | A write told the tenant's first shard of a new subject and then failed. Erasing that subject deleted the record's artifacts, and the record stayed. The simulation excused any artifact of a record that a failed write had named | The control log orders the addition against erasures ([lineage-placement.md](lineage-placement.md)). The simulation now demands the artifacts of every record that is still there | `tests/simulation/writes/test_links.py` |
| Review, then a scenario | A rebuild emptied one of three replicas, so two lost disks took every write since the snapshot. The simulation spared a disk during rebuilds | Replicas are rebuilt in place ([snapshots.md](snapshots.md)), and the simulation spares none | `test_two_of_five_disks_may_be_lost_during_a_rebuild` |
| Review | The archive asked for all of a slice's dead artifacts in one reply, which passes a frame at about three million | It asks for pages of keys | `test_dead_artifacts_are_listed_in_pages` |
| `efface chaos`: the archivist logged `drafts/...: No such file` | That is how a folder shuts out a replaced writer, and it was reported as a fault of the store | A takeover is its own error, and is not reported | `test_a_later_writer_shuts_out_the_earlier` |
| Review | `EffaceSnapshotOld` could not fire while no snapshot existed, since the age was then 0 | The age counts from the founding | `test_the_age_of_snapshots_grows_while_none_can_be_taken` |
| A cluster test: a revoked node never wiped itself | `asyncio.TaskGroup` drops a cancellation that comes with a child's failure, so a loop that tries again outlived its process's end | `together` passes the cancellation on | `tests/test_tasks.py` |
| A disk that was taken out of a node was opened, after a certificate had called the node `verified` | An emptied node kept its key, and its shares on the earlier disk counted as destroyed | It revokes itself and signs nothing until then; see [keys.md](keys.md) | `test_a_disk_that_was_taken_out_never_opens_once_an_erasure_is_complete`, `test_replaced_disks.py` |
| 40 unread searches for 1,000 hits of 64 KiB took a serving process to 2.9 GB | Replies were bounded in number only | Allowances in bytes: 0.7 GB with 160 of them, and 0.6 GB with 800. The first fix still let cache hits pile up in one turn | `test_unread_replies_are_bounded_in_bytes_and_crowd_out_no_small_one` |
| The scenario of a forked etcd failed after an unrelated change; on 0.1.0 it fails with 8 seeds of 12 | A node that had written on top of the loss was at the position that the witnesses named, with another entry there, and served an erased record | Witnesses hold a checksum of the entry with its position, and a round fails if it is not ours | `test_tombstones_survive_when_a_node_that_lags_writes_on_top_of_the_loss`, which now asks every node |
| 800 unread gets of a 4 MB record took a store process to 1.7 and to 3.0 GB | Each get was a task, and all ran before the network saw any reply | A read that need not wait is answered at once; 0.2 GB | `test_a_store_answers_a_get_before_it_takes_the_next` |
| `promtool test rules`: `EffaceLeftovers` missed the first finding of each kind | That series begins at 1, so `increase` is 0 | The rule also takes a series that is new | `deploy/alerts.test.yml` |
| An unhandled `RuntimeError` in the log process after partitions | A race in uvloop; see [assumptions.md](assumptions.md#libraries) | That one report is dropped. The first filter was tested on a made-up error, and missed the real one | `test_a_cancelled_dial_whose_peer_hangs_up_is_not_logged` |
| A zone destroyed: `blocked` p99 was 3.1 s | The client tried dead nodes again with real calls | Probes in the background ([failover.md](failover.md)) | `test_no_call_goes_to_a_silent_node_until_it_answers_a_probe` |
| `experiments/benchmarks/failover.py`: a frozen hub disturbed erasures for 6.6 s | Real proposals tried it again every 5 s | Each log process watches its hub | `test_no_erasure_pays_for_finding_a_silent_hub_and_the_hub_is_used_again_on_its_return` |
| Reading the code after that, then a scenario | A round's hedge put slow living witnesses behind dead ones | Failed witnesses stay last | `test_slow_witnesses_are_not_passed_over_for_silent_ones` |
| A zone destroyed: one tenant's erasures waited minutes | The balancer kept adding holders, each of which had to sign | Balancing gives way to repairs and open erasures | `test_balancing_waits_for_an_open_erasure_and_moves_once_if_it_stays_open` |
| A zone destroyed: a living node was revoked | It owed a receipt, which it could not give while it caught up | Such a node has an hour at least | `test_a_node_that_is_catching_up_is_not_revoked_for_the_receipt_that_it_owes` |
| `BufferError` while a debugger or profiler held frames | A numpy view of a growing array, kept in a frame, stopped it from being resized | The ancestry works on copies of the two arrays that grow | `test_it_grows_while_a_debugger_keeps_its_frames` |
| 45 machines, then `benchmarks/crowd.py`: writers got 429 until they gave up | A shard took in 128 MiB of writes and refused the rest at once, in no order | Writes wait for their turn, and the client outlasts a crowd ([crowds.md](crowds.md)) | `test_a_crowd_of_writers_is_served_in_order_and_another_tenant_does_not_wait_for_it` |
| Reading the code: a job's parents could exhaust a store's memory, or exceed a frame | Texts were cut only after all were gathered, and vectors were counted only at the post | Each shard cuts its own, and the lease counts vectors | `tests/simulation/jobs/test_inputs.py` |
| Reading the client, then three real nodes: an acknowledged write was undone | A write that had timed out lay in a frozen node's socket, and was carried out at the thaw | The client resets the connection, and the node drops a write whose connection is lost | `test_a_write_that_timed_out_on_a_frozen_node_does_not_undo_a_later_one` |
| Simulation: two writes were stored as one version | A primary that lagged linked a subject that was erased already. The write was refused, a second erasure struck the record, and the refusal became `stored` | A link that was planned before the tenant's latest erasure only watches its subjects, and is made again | `test_a_refused_write_takes_nothing_when_its_subject_is_erased_again` |
| Simulation: an acknowledged artifact was lost with two disks | The replica with its last copy was still being filled, lacked its source, and buried it as an orphan at a start | Only a replica that is whole looks for orphans | `test_a_replica_that_restarts_before_it_has_an_artifacts_source_keeps_the_artifact` |
| Reading the code, then a scenario: rounds kept failing after a fork of etcd | A witness had heard of an entry beyond the log that won, and only a request, which needs a round, could announce a later one | Its node starts again once another has left the fork | `test_every_node_answers_again_after_a_fork_that_lost_many_entries` |
| Reading the code: one failed read of the log would stop a serving process for good | The error left a round open, and rounds go one at a time | The round fails | `test_a_round_that_cannot_read_the_log_holds_up_no_later_one` |
| `efface chaos`: the archivist reported a manifest as missing | It had been replaced, and its successor had deleted what it still referred to | It reads the head before it reports trouble | `test_a_replaced_archivist_does_not_report_what_its_successor_deleted` |
| Fuzzing: a `SystemError` from the table of heads | One method did not check that a place is a sequence | A `TypeError` | `tests/fuzz` |
| `efface bench`: search p99 of up to 2 s, and write p99 over 1 s, during a purge | Every store process purged and verified at full speed at once | Background work is paced ([purge-batching.md](purge-batching.md#pacing)) | `tests/control/test_pace.py` |
| `efface bench`: the last certificate came with the last summary | A tenant that had been quiet for 30 s had its rebuilds released during the purge | A purge holds those too | `test_a_long_purge_holds_the_rebuilds_of_a_quiet_tenant_too` |
| `efface chaos --cluster` with a zone destroyed reported 127,500 lost writes | The final reads of an unhealthy cluster went to destroyed nodes too | They go to every node that spoke during the wait | `test_a_destroyed_node_owes_no_answer_when_the_cluster_stays_unhealthy` |
| `efface bench --round 1` reported 39,413 leaks | It took round 0 to have had its own options | A round that does not fit is refused | `test_a_round_whose_options_do_not_fit_the_cluster_is_refused` |
| `efface bench` beside a frozen zone: 2% of searches timed out | It used every connection that a frozen node's kernel accepted | A connection first has to carry a reply | `test_a_node_that_hangs_up_or_only_accepts_connections_is_passed_over` |
| `efface chaos`, seeds 452392345 and 90486315: a node that had stayed up was called `revoked` | The checker's. `torn_tail` had destroyed the disk's newest stamp, so the node rightly revoked itself | Damage to that file justifies a revocation | `revoked_for_a_torn_file_that_does_not_date_the_disk` |
| `efface chaos`, seeds 567310542 and 964443517: summaries did not come back | The harness's. A tenant's erasure found no connection and was not recorded, so nobody leased its jobs | The final worker serves every tenant that is not surely erased | `test_the_final_worker_serves_a_tenant_whose_erasure_got_no_reply_or_was_never_sent` |
| Simulation: the audit reported a leftover on a sound disk, and its repair buried a living artifact | The audit waited for its turn, and the replica began to catch up meanwhile. An artifact had come before its source | A finding counts only if the replica was in sync, in one term, at both ends of the scan, and no such source came in between | `test_an_audit_that_gets_its_turn_while_the_replica_catches_up_buries_no_artifact` |
| Simulation: a key rotation never ended, and barred every other | Only the node's return ended it, and the node had died for good | It ends when the old key is destroyed | `test_a_rotation_ends_when_its_node_is_revoked_and_never_comes_back` |
| Simulation: a store process died at the nightly run | A nearly full disk refused the summary, and nothing caught that | The next night makes up for it | `test_a_night_on_a_nearly_full_disk_is_made_up_for_by_the_next` |
| Simulation: a summary was said to have outdated text | The checker's: the text had come through a parent that was gone, and was current. A scenario then showed that such a summary never followed an edit | The checker compares with the record that the text came from, and a parent that is gone counts as changed | `test_an_edit_is_followed_through_a_parent_that_is_gone` |
| Reading the code, then a scenario: a snapshot kept an artifact's earlier `meta`, which named an erased person | The row that is kept for a rebuild went only if the live artifact would not be rebuilt, and that one had other `meta` by then | The row went with those whom its `meta` named by address or id, which missed a plain name. Now `meta` has a row of its own, which goes with any erased source unless the living artifact has the same `meta` | `test_no_snapshot_keeps_earlier_meta_that_tells_of_her_only_by_name` |
| A model tester: after a repair and a spread, replicas differed for good | A node that had found damage marked an empty remote record as purged once an erasure had reached its record elsewhere, and its peers did not | The door leaves such a record as it is | `tests/simulation/spreading/test_repair_after_a_spread.py` |
| `efface bench` on starved cores: a write was not searchable within 60 s | Hedged reads of summaries filled every turn of the stores' loops, and the built-in worker left its leases when a commit timed out | [Such reads take turns, and the leases go back](starved-stores.md) | `tests/simulation/availability/test_starved_stores.py` |
