# Bugs by cause

Each file says who found a bug, how it showed, its cause, its fix and its test. A model sorted them by the cause that each file
gives, and a bug with several causes stands under one. Add a new bug to its group.

| Cause | What went wrong |
| --- | --- |
| [A check went out of date](#a-check-went-out-of-date) | Something changed between a look and the act that relied on it, or a late request or a paused process acted on old knowledge. |
| [A repeat was taken for a new request](#a-repeat-was-taken-for-a-new-request) | A retry landed twice or hid what the first try had done, or a new request passed for a repeat. |
| [Events were put in the wrong order](#events-were-put-in-the-wrong-order) | One revision stood for too much, or an event left no trace for later ones to be compared with. |
| [Silence was taken for proof](#silence-was-taken-for-proof) | An absence, an empty answer or a check that could not fail passed for evidence. |
| [One thing passed for another](#one-thing-passed-for-another) | A copy, an old disk or another place passed for the current one. |
| [A restart or a loss forgot something](#a-restart-or-a-loss-forgot-something) | A fact lay only in memory or on the disks that were lost, or a recovery left it out. |
| [A record was moving between shards](#a-record-was-moving-between-shards) | It was counted on both shards, or on neither. |
| [A purge did not know of a copy](#a-purge-did-not-know-of-a-copy) | Text, a name or a digest stayed where nothing looked for it. |
| [Damage was believed, or could not be mended](#damage-was-believed-or-could-not-be-mended) | A file had no checksum, or only one copy. |
| [Someone was trusted too far](#someone-was-trusted-too-far) | A key, a token or a signature counted for too long or for too much, or its use left no trace. |
| [A wait had no end](#a-wait-had-no-end) | Work waited for a node, a place or a state that would not come, or that it did not need. |
| [Nothing bounded a step or a message](#nothing-bounded-a-step-or-a-message) | A legal input made one step, frame or entry too large. |
| [Nothing looked at the room](#nothing-looked-at-the-room) | Work filled a disk or the memory. |
| [A time limit or a queue was unfair](#a-time-limit-or-a-queue-was-unfair) | A limit covered the wrong span, or a caller lost its turn. |
| [The wrong party was blamed](#the-wrong-party-was-blamed) | A node, a worker or an input was judged sound or failing on poor evidence. |
| [A change did not reach the jobs that depend on it](#a-change-did-not-reach-the-jobs-that-depend-on-it) | An edit, a new model or a returning parent queued nothing, or replaced an item's one job. |
| [Input had two readings](#input-had-two-readings) | A file, an id, a time or a filter was read otherwise than it was meant. |
| [A rule was too wide](#a-rule-was-too-wide) | A guard refused or removed something sound, often as the price of an earlier fix. |
| [A server or a library did not behave as assumed](#a-server-or-a-library-did-not-behave-as-assumed) | Most of these are in the adapters of outside stores. |
| [A search took a shortcut](#a-search-took-a-shortcut) | An estimate, a cut-off, a stem or a statistic gave other hits than an exact search. |
| [A report said the wrong thing](#a-report-said-the-wrong-thing) | A status, a count, a command or the console said more or less than was known. |
| [An error took the wrong path](#an-error-took-the-wrong-path) | It ended a process, was swallowed, or was taken for another. |
| [An earlier release had stored or meant something else](#an-earlier-release-had-stored-or-meant-something-else) | Its data, clients or purgers met a newer rule. |
| [The test was wrong](#the-test-was-wrong) | A test or a checker raced, or assumed too much. |

## Still open

- [A cluster of two stops when its first node's disk is swapped](open/first_of_two_never_returns.md)
- [A copy that did not end, and calls that were held with no fault](open/stalls_seen_once.md)
- [A starved node delays its shards' writes](open/starved_node_delays_writes.md)
- [A hold keeps the unread row of somebody who was erased before it](open/later_hold_keeps_row_of_erased.md)
- [Under a hold, erasures wait for a retired custodian's table](open/retired_custodian_stops_cascades.md)
- [A sweep fixes the unit of a record's revisions, and the source's writes are dropped](open/takeover_bars_first_import.md)
- [After a restore, a registration does not list a lost subject again](open/registration_after_restore_drops_subject.md)
- [A fast clock makes a restore ask for too few writes](open/fast_clock_misdates_lost_writes.md)
- [A shard that is lost with the voters waits for an operator](open/recovery_restarts_every_witness.md)
- [The end of the keys' lease cuts a recovery short](open/key_lease_ends_a_recovery.md)
- [The client's `erase` misses subjects who are filed under her aliases](open/near_forgets_aliases_of_erased.md)
- [Three faults of the bridge and the purger after a restore](open/connectors_after_a_restore.md)

## A check went out of date

- [Two nodes overwrote each other's mark in a mirror](two_marks_for_one_mirror.md)
- [An outage that was long past let a thawed machine serve an erased person](past_outage_spares_a_look.md)
- [A slow reply from one shard undid the `seen` that another had given](slow_reply_undoes_seen.md)
- [A cluster that was being replaced could abandon the place with the claim](abandon_during_restore.md)
- [A snapshot held an artifact without its source](artifact_lost_by_snapshot.md)
- [An audit buried an artifact on a replica that had just become a learner](audit_of_a_new_learner.md)
- [A stub was made before its other people were listed](bystander_lost_in_a_crash.md)
- [A cancelled `move --abandon` left no bundle to restore from](cancelled_abandon_breaks_restore.md)
- [`cluster replace` failed now and then with "No such file or directory"](command_and_node_write_one_file.md)
- [An erasure completed over an older bundle that held her keys](completes_over_older_bundle.md)
- [Two removals at once left two nodes](concurrent_removes.md)
- [A snapshot that was deleted while it ran left files](deleted_snapshot_left_files.md)
- [A deposed snapshot leader went on verifying](deposed_leader_verifies.md)
- [A summary of a lost write outlived its subject's erasure](dirty_read_outlives_erasure.md)
- [Once TLS certificates had expired, the documented cure stalled](expired_certificates_stall_restart.md)
- [An export held the vectors of two models](export_mixes_models.md)
- [A failed abandonment made a restore refuse the only bundle](failed_abandon_refuses_original.md)
- [A write that a lost write had fenced was stored twice](fenced_by_lost_write.md)
- [Find showed an erasure as blocked while the old cluster served the person](find_says_blocked_while_old_cluster_serves.md)
- [A stored write got `unavailable` with no fault](finished_write_is_unavailable.md)
- [A search fails if its tenant's first record is stored between its two rounds](first_write_between_rounds.md)
- [A give-up took back a write that readers had seen](give_up_loses_shown_write.md)
- [A primary of a shard that was given up logged its half-made writes late](given_up_primary_logs_late.md)
- [A record with an uncommitted change kept its old language](held_record_keeps_old_language.md)
- [A hit had the text of one version and the `meta` of another](hit_with_meta_of_other_version.md)
- [A row that was updated without pause held erasures up](hot_deleted_row_holds_erasures.md)
- [A row that was often updated was never deleted](hot_row_is_never_deleted.md)
- [A Valkey entry that was rewritten byte for byte was deleted](identical_entry_is_deleted.md)
- [A writer that claimed its part after a move put plain files into the old folder](late_claim_after_move.md)
- [A late deletion emptied a bucket that the bundle had moved back to](late_delete_empties_bucket.md)
- [An artifact died of a source that a lagging replica was about to bring back](late_merge_kills_artifacts.md)
- [A stalled publisher's row lands after the certificate](late_outside_row.md)
- [A late PUT brought plain text back into the bucket after the certificate](late_put_brings_plain_text_back.md)
- [A late PUT brought an erased person's digest back to the bundle](late_put_brings_sheet_back.md)
- [A late step of a snapshot wrote plain files behind a purge](late_step_writes_plain_files.md)
- [A delayed write with no `seen` replaced a later one](late_write_without_seen.md)
- [A worker got a 500 for the job of a tenant that its node did not know yet](lease_of_a_new_tenant.md)
- [A node that handed over its replicas lost them if it restarted](leaving_node_deletes_before_the_copy.md)
- [The console showed one id's lineage under another](lineage_of_another_id.md)
- [A shard that lacked files was merged after all](lost_shard_is_merged_after_a_move.md)
- [A node was revoked while it still held its key](lowered_eviction_keeps_index.md)
- [A move left a snapshot's plain files in the old bucket](move_during_snapshot_leaves_text.md)
- [A restore during a move of the bundle forgot erasures](move_forgets_erasures.md)
- [A move under writes left sheets in the old bucket](move_leaves_sheets.md)
- [A move that began just after an outage failed at once](new_move_fails_for_old_trouble.md)
- [A change of `nightly_at` needed a restart](nightly_at_ignored.md)
- [A node took a past recovery for its own](old_recovery_replayed.md)
- [A leader that was paused in its clearing emptied the place that a later move went back to](paused_clearing_empties_place_in_force.md)
- [A leader that was paused in a move destroyed every snapshot](paused_leader_deletes_moved_keys.md)
- [A leader that was paused put plain files into a cleared bucket](paused_leader_fills_cancelled_target.md)
- [A node that was paused while it asked the voters forked the log](paused_node_forks_log.md)
- [A leader that was paused in a switch sent the bundle away again after it had come back](paused_switch_moves_bundle_again.md)
- [A pipelined write landed after its client had gone](pipelined_late_write.md)
- [A preview showed an erasure that a restore could take back](preview_shows_unbundled_erasure.md)
- [A pulse could land on an empty mount point](pulse_on_empty_mount_point.md)
- [The purger deleted a row that was published again](purger_deletes_republished_row.md)
- [A returning replica killed acknowledged artifacts](rejoin_kills_artifacts.md)
- [An artifact that came and went was reported as a leftover](reposted_artifact_false_leftovers.md)
- [The snapshots' verifier raised a false alarm over an id that was used again](reposted_artifact_is_leftover.md)
- [A resumed sweep skipped a row that came behind it](resumed_sweep_skips_new_row.md)
- [A node that came back was revoked again](returning_node_revoked_again.md)
- [After `cluster recover`, a returning node may never rejoin](returning_voters_stay_out.md)
- [A node that was revoked while it cleared a place destroyed what had come back](revoked_mover_deletes.md)
- [A node that was revoked while it fetched its key kept it](revoked_while_fetching_key.md)
- [A running purger went on with the old fields](running_purger_misses_added_subject.md)
- [Keyword scores were wrong while rows were replaced](scores_wrong_during_rebuild.md)
- [A redaction that had been served was reported as refused](shown_redaction_called_erased.md)
- [The snapshots were purged for an erasure that the bundle lacked](snapshot_purged_before_bundled.md)
- [A replaced node that had just thawed called its cluster healthy](thawed_node_says_healthy.md)
- [A store crashed as a primary's term ended](tick_after_term_ends.md)
- [A snapshot's trouble outlived it](trouble_outlives_snapshot.md)
- [Two restores both owned one bundle](two_restores_both_own_bundle.md)
- [A read showed an update that a failover then lost](update_is_read_and_lost.md)
- [A search that overlapped updates lacked records](updated_record_vanishes.md)
- [`with_meta` dropped hits during a spread](with_meta_drops_hits_in_spread.md)
- [A call that was under way took records of a large erasure for living](write_in_flight_loses_bystander.md)
- [A finish dropped the only vector of a late write, and said nothing](finish_drops_vector_of_late_write.md)
- [The next model's searches were called whole while they lacked later writes](next_model_search_whole_too_early.md)
- [A request by a held address erased her](hold_missed_later_alias.md)

## A repeat was taken for a new request

- [`move --abandon` destroyed the snapshots of sound places](abandon_destroys_sound_snapshots.md)
- [`cluster add` could delete the folder of a node that it had admitted](add_deletes_admitted_folder.md)
- [A retried deletion or post of an artifact landed twice](artifact_deleted_twice.md)
- [DIR and the cluster disagreed on who was being replaced](cancelled_replace_forgets_node.md)
- [`condense` said that it had queued nothing](condense_says_nothing_was_queued.md)
- [A write that was answered `conflict` had added its subject](conflict_keeps_subject.md)
- [A deleted snapshot came back](deleted_snapshot_returns.md)
- [A conditional write conflicted with its own try](expire_miscounts_lost_reply.md)
- [A repeated `give-up` said that the shard was not lost](give_up_refused_after_giving_up.md)
- [A batch was not halved after a failover, and was then called unchanged](halving_lost_after_failover.md)
- [An import counted a redaction that redacted nothing](import_counts_redaction_that_was_none.md)
- [An import called stored rows conflicts](import_false_conflicts.md)
- [A late try of `rotate_keys` put a retired signing key back in force](late_rotation_revives_key.md)
- [A lone writer was told that its write may have been replaced](lost_reply_alone.md)
- [A node stored one request twice, over an acknowledged update](node_applies_write_twice.md)
- [A redaction of one of two equal words passed for a repeat](one_occurrence_passes_as_repeat.md)
- [Other redaction passes as repeat](other_redaction_passes_as_repeat.md)
- [A write that was stored and then redacted was called stale](redaction_forgets_stored_try.md)
- [`Refused` came after half of a batch was stored or erased](refused_but_changed.md)
- [A snapshot was deleted after its deletion had been refused](refused_delete_lands.md)
- [After a loss, a repeated deletion with no revision took living rows](repeated_deletion_takes_lost_rows.md)
- [A repeated move was refused as busy just as the first ended](repeated_move_is_busy_as_the_first_ends.md)
- [The same post again took a summary away](repeated_post_drops_summary.md)
- [A repeated registration was acknowledged with no fact](repeated_registration_saves_no_fact.md)
- [The client's retry of `move --abandon` abandoned the new place](retried_abandon_destroys_new_snapshot.md)
- [One lost reply to `move --abandon` destroyed the snapshots that were to stay](retried_abandon_destroys_snapshots.md)
- [A retried `add` dropped another tenant](retried_add_drops_other_tenant.md)
- [The client's retry undid a later write](retry_undoes_later_write.md)
- [Revoking a wrong id was reported as done](revoke_false_success.md)
- [`token rotate` ended in a false 401](rotate_own_token_401.md)
- [A second redaction at one revision redacted nothing](second_redaction_same_revision.md)
- [A refusal said that nothing had changed after a try that was stored](write_stored_before_wrong_model.md)

## Events were put in the wrong order

- [Bad redaction is overtaken](bad_redaction_is_overtaken.md)
- [A roll-up was refused for good while its parent was only delayed](child_refused_while_parent_retried.md)
- [A deleted revision's row was shown once its record lived again](deleted_revision_is_shown_again.md)
- [A repeated event undid an expiry](duplicate_event_undoes_expiry.md)
- [A patch that came early kept the oldest text](early_patch_keeps_old_text.md)
- [Some orders of three events ended wrongly](events_in_any_order.md)
- [Rows were refused for an erased person whom they did not name](import_blames_rows_for_erased_person.md)
- [A CSV history brought back a dropped person](import_brings_back_dropped_person.md)
- [A redaction failed because a later edit stood above it](import_order_loses_redaction.md)
- [An import put a dropped person back on a ticket](import_readds_dropped_person.md)
- [A late deletion destroyed a newer outside row](late_deletion_deletes_newer_row.md)
- [A late event lost its key in silence](late_event_loses_its_key.md)
- [A late redaction deleted a newer outside row](late_redaction_deletes_newer_row.md)
- [Late redaction drops added person](late_redaction_drops_added_person.md)
- [Late write undoes expiry](late_write_undoes_expiry.md)
- [A write at a redaction's revision brought the old text back](old_text_at_redactions_revision.md)
- [Patch of deleted record depends on order](patch_of_deleted_record_depends_on_order.md)
- [A publisher kept its row of a record that was deleted and written again meanwhile](publish_keeps_row_of_ended_life.md)
- [`publish` of a patch kept a deleted record's row](publish_of_patch_keeps_deleted_row.md)
- [An import that ran again undid a deletion](repeated_event_undoes_deletion.md)
- [A repeated event undid a patch with no revision](repeated_event_undoes_patch.md)
- [A replayed deletion of an artifact outranked the post after it](replayed_deletion_outranks_later_post.md)
- [A replayed deletion outranked the write that had undone it](replayed_expiry_outranks_later_write.md)
- [A restore from both sides of a give-up dropped the lost side's subjects and stamps](restore_drops_lost_sides_subjects.md)
- [The purger deleted the new row of an undeleted record](restored_record_loses_row.md)
- [An imported row with no text outranked a later row of its revision](row_without_text_outranks_later_row.md)
- [A resend reversed two writes of one id](same_id_twice_in_a_batch.md)
- [A get does not list the subject of a write that was cut after its first step](subject_of_a_cut_write.md)
- [A summary followed an id across a deletion with a certificate](summary_across_a_redacting_deletion.md)
- [A sweep undid a deletion that had no revision](sweep_undoes_deletion.md)
- [A redacted record's row with no revision stayed hidden after a restore](undated_redacted_row_stays_hidden.md)
- [A hold kept a deleted record's outside row, and lost a held person's](hold-kept-the-wrong-rows.md)
- [A file of aliases lost some of them, with exit 0](aliases_file_dropped_lines.md)
- [A dead primary's uncommitted writes came back in a merge](merge_brings_uncommitted_writes.md)
- [One slow clock and one absent voter made retention delete new answers](slow_clock_redates_answers.md)

## Silence was taken for proof

- [A thawed machine read a claim, and went on serving since the bundle had moved](claim_behind_a_move.md)
- [Old disks served erased people because the mirror took a second to read](slow_mirror_hides_old_disks.md)
- [One deleted segment let a restore undo a deletion](last_entry_in_one_object.md)
- [The check of capitals passed when a replica was silent](capitals_check_fails_open.md)
- [A shard that came back empty still held up its neighbours](emptied_shard_holds_neighbour.md)
- [A shard whose three disks were emptied came back healthy](emptied_shard_is_healthy.md)
- [One node's short log replaced the majority's](fork_beats_bundle.md)
- [`found: false` rested on lists that replicas could lose](found_from_the_log.md)
- [A certificate said that nothing was found of a person who had data](found_nothing.md)
- [A give-up dropped records that an older snapshot held](give_up_ignores_damage_it_finds.md)
- [A returning replica withheld acknowledged records](joiner_hides_old_record.md)
- [A person whose record was lost was reported as not found](lost_record_not_found.md)
- [A missing bucket read as empty](missing_bucket_reads_as_empty.md)
- [An artifact without its source stayed in a snapshot](orphan_stays_in_snapshot.md)
- [A receipt trusted the rows' keys and the query for them](outside_row_gains_person.md)
- [`publish` deleted a living row in an outage](publish_deletes_living_row_in_outage.md)
- [A bucket that refused all writes could not be abandoned](read_only_bucket_cannot_be_abandoned.md)
- [`recover` left cut-off voters serving, and could forget what they had acknowledged](recover_leaves_old_side_serving.md)
- [`recover` stopped a working cluster, and reported success](recover_while_store_works.md)
- [Another record's key passed for a redacted record's new one](refilled_row_outlives_redaction.md)
- [A restore from abandoned places, or from old folders alone, forgot an erasure](restore_from_old_places_forgets_erasure.md)
- [A restore undid the deletions of a sheet that the bundle had lost](restore_misses_lost_sheet.md)
- [A person whose only record went with another's erasure was reported as not found](shared_record_not_found.md)
- [A shard whose every replica was damaged went on as if it were whole](silent_salvage.md)
- [A sweep's empty registration was taken for the lost record](sweep_stands_in_for_lost_record.md)
- [A row with no keys spelled the person otherwise](unkeyed_near_subject_is_attested.md)
- [A person who was only in unread rows was called a mismatch](unread_person_is_left_out.md)
- [An attested deletion was neither durable nor visible](valkey_crash_undoes_attested_deletion.md)
- [Verification missed a skipped fsync, and a file that was deleted as it was](verification_misses_skipped_step.md)
- [A request was complete while an outside store had her rows](request_missed_unread_rows.md)
- [A request was complete while a tenant's copy served her](request_missed_exported_copy.md)
- [Damage to a write backup showed only when it was needed](write_backups_never_read_back.md)
- [With two mirrors, one place acknowledged an erasure](two_mirrors_acknowledge_in_one_place.md)

## One thing passed for another

- [An erasure on a copy of a cluster erased in the original too](copy_shares_mirror.md)
- [`--abandon` onto a copy forgot the abandonment](abandon_to_a_copy_is_not_listed.md)
- [With no snapshot, an abandoned bundle still restored](abandoned_bundle_at_same_path_restores.md)
- [An abandoned bundle passed because it had logged the request](abandoned_bundle_knows_its_move.md)
- [A restore took a bundle that had been abandoned](abandoned_bundle_restores.md)
- [A bundle that was abandoned while there was no snapshot still restored folders](abandoned_bundle_without_snapshots_restores.md)
- [Places that were abandoned while away still restored, long after they came back](abandoned_places_come_back.md)
- [A backup that was put back passed for the original bundle](backup_put_back_passes_for_original.md)
- [Nodes started on a backup of the cluster's folder, and served an erased person](backup_with_bundle_serves_erased.md)
- [An old disk that nothing shows to be old misses a write](bare_majority_with_old_disk.md)
- [A bucket's mirror passed for the original](bucket_mirror_passes_for_original.md)
- [A link led the bundle into the snapshots](bundle_inside_snapshots.md)
- [A replaced machine whose clocks stood still served erased people](clocks_stood_still.md)
- [A volume's clone passed for the original at another path](clone_on_same_device_passes.md)
- [Places that lost their snapshots before they were abandoned were never told](deleted_then_abandoned_places_restore.md)
- [An early copy of the bundle makes certificates list the snapshots as abandoned](early_bundle_abandons_snapshots.md)
- [A replaced cluster served again when one of its nodes started with an empty disk](empty_disk_gives_lease.md)
- [Erased tenants hid an old disk](erased_tenants_hide_old_disk.md)
- [A trusted start whose log had forked from the bundle's served an erased person's record](forked_trusted_start_revives_record.md)
- [A grown cluster kept its snapshots on the first machine](grown_cluster_keeps_snapshots_on_first_machine.md)
- [The first node of a grown cluster founded a second one, or never came back](grown_founder_founds_again.md)
- [A backup that was started late wiped itself before it was merged](late_backup_wipes_itself.md)
- [The state could not tell a node's lost disk from an older one](lost_disk_told_from_older.md)
- [An old binder passed for the latest](old_binder_passes_for_latest.md)
- [An old bundle passed for the original](old_bundle_passes_for_original.md)
- [A restore takes an older bundle for current if the snapshots' place was away](old_bundle_while_snapshots_away.md)
- [Two old disks overwrote a replica that was dropped while in sync](old_disks_overwrite_dropped_replica.md)
- [An old primary deleted the writes that only an unfilled spare still had](old_primary_overwrites_spare.md)
- [A young copy of `shards` served a blocked person](old_shards_quick.md)
- [A founder's folder with no note of the growth founds a second cluster](older_folder_founds_again.md)
- [The original bundle restored after a copy had taken its place](original_restores_after_trusted_copy.md)
- [With an outside etcd, nodes on old folders served](outside_etcd_old_folders.md)
- [A custodian deleted the rows of another, whose prefix began with its own](overlapping_prefix_deletes_other_tenant.md)
- [A partition and its parent could have custodians of different tenants](partition_beside_its_parent.md)
- [A restore took a copy of the bundle that was a few seconds old](recent_copy_of_bundle.md)
- [A replaced cluster acknowledged a deletion that its successor never saw](replaced_cluster_acknowledges_deletion.md)
- [A replaced cluster that could not see the bundle served on](replaced_cluster_serves_on.md)
- [Two tenants' custodians shared a store under two names of its host](respelled_address_hides_overlap.md)
- [A restore took the half-cleared old place of a move](restore_takes_half_cleared_place.md)
- [A returning disk passed for whole though it lacked writes](returning_disk_passes_for_whole.md)
- [Changing `etcd_endpoints` node by node stopped the cluster](rolling_change_of_etcd.md)
- [Two tables of one name had one fingerprint](search_path_is_not_in_address.md)
- [A second `add` replaced a custodian's store](second_add_drops_first_store.md)
- [`--trust-disk` put an old folder into a cluster that ran without it](trust_disk_beats_living_majority.md)
- [Old folders that were started with `--trust-disk` wrote their log over the bundle's](trust_disk_forks_log.md)
- [After a trusted start, a replica that had moved since the backup passed for whole though it was empty](trusted_empty_replica.md)
- [A trusted folder that was copied while its replica was being filled passes for whole](trusted_half_filled_replica.md)
- [Replicas that were all just old agreed, and never asked the bundle](two_old_replicas_never_ask_bundle.md)
- [A node signed for a disk that had dropped out of its mount point](unmounted_disk_is_verified.md)
- [Separate machines ran without a bundle, or hung on the first one's](unshared_places.md)
- [A deferred person's address came back in a rebuilt summary](deferral-left-address-to-rebuilds.md)
- [A deferred erasure made its person's hidden row visible](deferral-published-unread-row.md)
- [A `merge` that got `held` erased a later record](held-merge-was-deferred.md)
- [A removed chunk's vector went on finding its record](next_model_write_keeps_replaced_vector.md)
- [A copy of a tenant had its vectors without their model's name](exported_copy_mixes_models.md)
- [Nodes started on a backup at another path with only a warning](backup_at_another_path_serves_erased.md)
- [A node's fast clock let a backup pass for the bundle](fast_clock_hides_put_back_bundle.md)
- [A restore missed erasures if the only mirror had gone back](only_mirror_goes_back.md)
- [Snapshots moved into a mirror, and wiped it](place_takes_another_use.md)
- [The first snapshot put its keys into an empty mount point](first_snapshot_fills_empty_mount.md)
- [A proxy's page passed for the bucket's answer](proxy_page_passes_for_bucket.md)
- [A recovery waited for ever for a mirror that had been emptied](recovery_counts_one_mirror_twice.md)

## A restart or a loss forgot something

- [A node whose process had stopped logged that it spoke version 1](restarted-process-forgot-its-version.md)
- [A second restore did not know the mirror of the first](mirror_renamed_before_tail.md)
- [A move that abandoned the bundle copied its sheets late, or never](abandon_copies_sheets_late.md)
- [Trusted folders shredded the only shares of their keys](backup_from_before_a_dealing.md)
- [Writes were in neither a snapshot nor a carbon](carbons_outlive_their_snapshot.md)
- [A restart lost an erasure's counts, and a late receipt doubled them](counts_come_with_the_receipt.md)
- [A restore brought back the text from before a deletion that its own call had undone](deletion_undone_in_one_call.md)
- [A drill kept the tasks of the custodians that it dropped](drill_never_completes_held_erasure.md)
- [After a loss, a record has the person of a write that failed](failed_write_counts_after_a_loss.md)
- [A restore from folders dropped a redacted record](folder_restore_loses_redacted_record.md)
- [A give-up deleted artifacts on a shard that had lost nothing](give_up_deletes_other_shards_artifacts.md)
- [`give-up` emptied copies on living nodes](give_up_empties_copies.md)
- [A give-up freed the id of an erased record](give_up_frees_erased_id.md)
- [After a give-up, records were never summarised again, or twice](give_up_never_condenses_again.md)
- [After a give-up, summaries went back to text that an edit had removed](give_up_undoes_refresh.md)
- [A give-up brought back writes that a restore had rolled back](give_up_undoes_restore.md)
- [The only sound replica was overwritten](intact_replica_is_overwritten.md)
- [A killed serving process lost look-ups from the audit trail](killed_process_loses_look_ups.md)
- [A late merge changed what an erasure had reached](late_merge_after_receipts.md)
- [A late merge brought a record back without a person that it had gained](late_merge_drops_subject.md)
- [After a restore, a late post brought a deleted artifact back](late_post_after_restore.md)
- [A restore from folders dropped the writes that a `give-up` had lost](later_folders_hide_given_up_writes.md)
- [A load wiped out the signs of damage before it reported them](load_hides_its_damage.md)
- [A replica that had just started showed a record that was never committed](lone_replica_shows_uncommitted.md)
- [A lost move left a copy that no certificate listed](lost_move_leaves_unlisted_copy.md)
- [No snapshot could be taken once the snapshots' key was lost](lost_snapshot_key.md)
- [Destroying three nodes of seven lost acknowledged writes](minority_holds_all_replicas.md)
- [A change of language took erased people back](new_language_takes_erased_back.md)
- [Old folders took a later primary's binder for damaged](old_folders_take_binder_for_damaged.md)
- [A record that only a newer snapshot held was missed](older_restore_misses_newer_snapshot.md)
- [Rolling restarts put off the abandonment of a dead node](plain_restarts_put_off_abandon.md)
- [A rebuild blanked a deletion's marker](rebuild_blanks_marker.md)
- [A rebuild destroyed an artifact that a restore from folders had brought back](rebuild_destroys_restored_artifact.md)
- [With no shared bundle, `recover` lost acknowledged erasures](recover_loses_erasure.md)
- [A restore from folders lost a record whose redaction the log had lost](redaction_lost_with_its_link.md)
- [A reload hid the only word of a failed erasure](reload_hides_failed_erasure.md)
- [A restore undid an expiry that had been repeated with success](repeated_expiry_comes_back.md)
- [After a restart, a ticket was embedded as late as the import around it](restart_buries_ticket.md)
- [A restart during a refill left the shard lost, until it was given up again](restart_during_refill.md)
- [An interrupted copy lost its room](restart_in_copy_fills_disk.md)
- [A roll-up never came back after a restart](restart_loses_summary.md)
- [A restart at `nightly_at` skipped that night](restart_skips_night.md)
- [Rolling restarts put off the eviction of a dead node](restarts_reset_eviction.md)
- [A marker that a restore brought back condemned a living row](restore_deletes_living_row.md)
- [A restore deleted a roll-up whose parent artifacts had been replaced](restore_deletes_roll_up_of_replaced_artifacts.md)
- [A restore deleted artifacts that its snapshot had](restore_deletes_saved_artifacts.md)
- [A restore forgets whose a new record was](restore_forgets_first_subjects.md)
- [A restore forgot the latest tokens and settings](restore_forgets_tokens.md)
- [After a restore, a sweep deleted the rows of an undone deletion](restore_forgets_undeletion.md)
- [After a restore from copies, the old cluster served erased people](restore_from_copies_leaves_old_serving.md)
- [A restore's `cluster.pub` rejected an honest certificate](restore_rejects_last_certificate.md)
- [A life that a restore had lost was given out again](restore_reuses_a_life.md)
- [A restore brought deleted records back](restore_undoes_deletion.md)
- [A store went back unnoticed](restored_table_keeps_erased_rows.md)
- [Three gaps in the retraction of a refused write's subjects](retraction_gaps.md)
- [A restore removed a living roll-up whose parent's former record was erased](rollup_goes_with_erased_former_parent.md)
- [A purge during a restore could drop a roll-up for good](purge_before_replay_drops_roll_up.md)
- [A salvage of the snapshots dropped the copies of writes](salvage_drops_carbons.md)
- [A repeated restore forgot that the first rested on the operator's word](second_restore_drops_the_word.md)
- [A shard that had gone back deleted a later post from every later restore](second_restore_lacks_artifact.md)
- [Eight writes that changed nothing made the bundle forget a commit](stale_events_hide_old_disk.md)
- [An event after a give-up hid the lost write that a folder still had](sweep_shadows_recovered_writes.md)
- [Folders from before the first snapshot have no share of the snapshots' key](trust_disk_before_first_snapshot.md)
- [After `--trust-disk`, records that had gained a person were served after her erasure](trusted_start_forgets_subjects.md)
- [Valkey forgot which keys were erased](valkey_forgets_erased_keys.md)
- [A patch of many keys hid a lost edit](wide_patch_hides_lost_edit.md)
- [A record that a restore had lost escaped holds, deferrals and requests](lost-record-escaped-holds.md)
- [A store's start relied on writes that were not on the disk](start_writes_without_a_sync.md)
- [A start on a backup counted as no loss](start_on_backup_counts_as_no_loss.md)
- [The advice after a restore from a backup destroyed held records](advice_after_loss_omits_holds.md)
- [A merge of partial copies lost a write that a failover had kept](merge_loses_write_that_failover_kept.md)
- [An answer that a late merge brought outlived its record's cascade](late_merge_outlives_cascade.md)
- [A node that had lost the end of its log missed a revocation](revocation_missed_before_sharing.md)

## A record was moving between shards

- [A search missed a nightly summary as it moved](cited_summary_left_out.md)
- [`condense` missed records that moved meanwhile](condense_misses_moving_records.md)
- [A certificate counted more records than there were](counts_too_high.md)
- [A give-up of a move's target lost records of a sound shard](give_up_during_a_copy.md)
- [A give-up lost records that the snapshot had](give_up_loses_moved_records.md)
- [A trusted folder that comes late is merged without its records of ranges that have moved](late_folders_lose_moved_ranges.md)
- [An id that moved during its erasure could be written again after a restore](moved_ids_not_logged.md)
- [The old row of a moved record stayed in a snapshot](moved_record_stays_in_snapshot.md)
- [A rebuild turned remote records back into records](rebuild_after_give_up_leaks.md)
- [After any trusted start, a regrouping left records that an erasure missed](regrouping_after_a_trusted_start.md)
- [After a spread and a regrouping, a record lived on two shards](regrouping_brings_moved_records.md)
- [A snapshot after a give-up held moved records on two shards](snapshot_after_give_up_leaks.md)
- [Lost artifacts stayed lost if their record had moved as a marker](spread_after_give_up_loses_artifacts.md)
- [After a give-up and a spread, writes that were sent again brought an erased person's words back](spread_forgets_lost_subjects.md)
- [Keyword scores were wrong while a tenant was spread](spread_skews_scores.md)
- [Records that moved between two backups were missing, with no error](staggered_backups_lose_moved_records.md)
- [Trusted folders from before a spread kept the moved records where no get looked](trusted_folders_before_a_spread.md)

## A purge did not know of a copy

- [A primary kept a key to purged entries in its memory](envelope_outlived_its_key.md)
- [A rebuilt artifact kept an erased address in its id](artifact_id_keeps_address.md)
- [A rebuilt artifact's `meta` served an erased person's words](artifact_meta_keeps_erased_words.md)
- [A new snapshot reused the content of a dead artifact](damage_leaves_artifact_in_snapshot.md)
- [A certificate kept the name of a store's own index](certificate_names_own_index.md)
- [Facets and suggesters returned an attested person's terms](deleted_terms_answer_queries.md)
- [A failed move left plain files that the cluster took for sealed](encrypted_restore_moves_plain_files.md)
- [A store took an erased tenant's keys](erased_tenants_keys_are_accepted.md)
- [Erased text stayed in freed blocks and in swap](erased_text_stays_in_old_blocks.md)
- [An index that had left its alias kept an attested person](former_index_is_forgotten.md)
- [A row that has gained a person passes the gate](gained_person_passes_gate.md)
- [An erased person's digest stayed in the saved list of bystanders](list_in_snapshots.md)
- [An artifact's `meta` outlived the redaction or erasure of a former parent](meta_of_a_former_parent.md)
- [A move ended an erasure's wait for a foreign plain copy](move_ends_wait_for_foreign_copy.md)
- [A name outlived its person after an earlier rebuild](name_outlives_earlier_rebuild.md)
- [No certificate listed a drill](no_certificate_lists_a_drill.md)
- [An artifact kept an erased person's number as its name](numeric_id_stays_in_name.md)
- [An older bundle held erased keys until the next snapshot was whole](old_bundle_holds_erased_keys.md)
- [Old data folders listed an erased person again](old_folders_list_again.md)
- [`physical` left a person in an index's statistics](physical_leaves_person_in_statistics.md)
- [A bucket kept erased text of inherited plain files, under `verified`](plain_files_in_versioned_bucket.md)
- [An id with punctuation outlived a rebuild](punctuated_id_outlives_rebuild.md)
- [A purge left an old version in a bucket whose versioning had just been turned on](purge_in_newly_versioned_bucket.md)
- [A purge wrote its person into a history table](purge_writes_person_into_history.md)
- [The purger took an erased key off a row](purger_strips_erased_key.md)
- [After a merge, an erasure did not hide a summary of the person's record](renumbered_source.md)
- [A late write that raised left an erased row for a day](repeated_publish_leaves_erased_row.md)
- [A restore from an old plain copy kept erased text](restore_from_copy_keeps_erased_text.md)
- [A sweep took a deleted record's key from a row that did not name it](revived_records_key_is_stripped.md)
- [Erased summaries came back when their source's id was used again](revived_source.md)
- [A node's folder confirms which record an erased person was in](revoked_disk_pairs_person_and_record.md)
- [A snapshot kept an earlier kind that named an erased person](snapshot_keeps_earlier_kind.md)
- [A new snapshot kept the erased text that an earlier release had left](step_two_keeps_erased_text.md)
- [A stub named its person for 90 s after `complete`](stub_names_person_after_complete.md)
- [An artifact outlived a namesake whom a former parent had gained](unstored_namesake_outlives_rebuild.md)
- [An old version of a binder paired an erased person with her record](versioned_bundle_keeps_erased_pair.md)
- [A person was attested though her outside store had not been given the key of one of her records](named_record_left_out_of_subjects_task.md)
- [A deferred person's chats were served until the release](deferral-kept-artifacts.md)
- [A rebuild served her address after a request that named her by it](rebuild_showed_erased_alias.md)

## Damage was believed, or could not be mended

- [An older copy of the bundle passed for proof that a lost shard lacked no write](older_bundle_passed_for_proof.md)
- [One unreadable sector restarted a node for ever](bad_sector_crash_loop.md)
- [One flipped bit in the bundle's log refused every restore](damaged_log_part.md)
- [One flipped bit in `bundle-position` refused every restore](damaged_position_note.md)
- [One flipped bit in the tail stopped all erasures](damaged_tail.md)
- [Damage to `log.db-shm`, and to `log.db-wal` after a crash, was believed](damaged_wal_index_is_believed.md)
- [An emptied segment killed artifacts on every node](emptied_segment_kills_artifacts.md)
- [A note of secession that was flipped to another digit was believed](era_note_flips_to_digit.md)
- [One flipped bit in `log.db-wal` made a node forget a tombstone](flipped_bit_in_wal_forgets_tombstone.md)
- [One flipped bit in `control/seceded` stopped a node for good](flipped_era_note.md)
- [One flipped bit in `etcd/version` stopped a node for good](flipped_version_note.md)
- [A snapshot was `ready` while a part of the bundle's log was missing](missing_log_part.md)
- [Replicas with damaged slots did not mend each other](slots_damaged_on_each_replica.md)
- [Records in a zeroed block of a plain snapshot counted as erased](zeroed_block_erases_records.md)
- [A zeroed block in `log.db` passed its checksum](zeroed_block_in_database.md)
- [One bad block counted as an outage for ever](bad_block_counts_as_outage.md)
- [A flipped list number hid a record from vector searches](flipped_list_number_hides_record.md)

## Someone was trusted too far

- [Keys cannot be destroyed if the cluster grows while a node is dead](added_while_one_is_dead_keeps_keys.md)
- [Any member was given the shares of any key](any_member_gets_key_shares.md)
- [An erasure that got 413 was not in the audit trail](audit_misses_413.md)
- [A node that was cut off took a token that had been revoked since](cut_off_node_takes_revoked_token.md)
- [A new node was endorsed for the wrong number of signatures](endorsed_by_folders.md)
- [The folders of two former nodes could sign a certificate](former_nodes_sign_certificates.md)
- [An old `cluster.pub` vouched for its nodes for ever](former_nodes_sign_under_old_key_file.md)
- [No erasure completed after half of the nodes were replaced](half_replaced_never_completes.md)
- [With TLS off, another local user could relay the nodes' handshake](handshake_relayed_without_tls.md)
- [A node that had missed a removal served the removed node](lagging_node_accepts_removed_node.md)
- [A lone node that had admitted two gave no certificate](lone_node_gives_no_certificate.md)
- [A cut-off node read only the mirrors that it knew](missed_change_of_mirrors.md)
- [A recovery by URL answered any node's challenge](recovery_by_url_checks_no_node.md)
- [Any writer of an outside etcd could append an admin token](removed_node_appends_to_outside_etcd.md)
- [A removed node kept the connections to etcd that it had open](removed_node_keeps_etcd_connection.md)
- [A removed node was shut out before it could end its lease](shut_out_before_lapsed.md)
- [Erasures completed while a removed node had its key and index in memory](removed_node_keeps_key.md)
- [A restored cluster.pub rejected earlier certificates](restore_breaks_cluster_pub.md)
- [After a restore on one node, the auditors' cluster.pub refused its certificates](restore_on_fewer_nodes.md)
- [A search by subject was not in the audit trail](search_by_subject_is_not_audited.md)
- [A case's file verified with certificates taken out](shortened_case_verifies.md)
- [The client gave its token to whatever listened on a node's port](token_goes_to_whoever_listens.md)
- [Replacements that waited, or were called off, broke certificates](two_replaces_hang_on_one_node.md)
- [`efface up` made logs that every user could read](up_logs_world_readable.md)
- [`efface verify` cannot compare receipts of different positions](verify_takes_foreign_receipt.md)
- [A `write` token could test for erased ids with no line in the audit trail](write_tests_erased_ids.md)

## A wait had no end

- [One row stopped every tenant's erasures](bad_row_stops_other_tenants.md)
- [One cut link failed every erasure of an address with a capital I](capital_i_erasure_fails_on_cut_link.md)
- [A primary with no vote could not use the carbons](carbons_need_a_vote.md)
- [A tenant that kept erasing was never compacted](churn_with_erasures.md)
- [With both places away, a long list was hidden only in part](erase_without_preview.md)
- [With `encrypt=false`, an erasure waited for a rebuild that waited for room](erasure_waits_for_rebuild.md)
- [A shard's erasures waited while one tenant's part of it was being saved](erasure_waits_for_slice.md)
- [Only four spares of a zone were ever asked](fifth_spare_never_asked.md)
- [The first voter could log nothing while it alone was cut off from an outside etcd](first_voter_cut_from_outside_etcd.md)
- [Five lost voters stop a large cluster until an operator comes](five_voters_of_eleven.md)
- [A refill waited for a snapshot that had been abandoned](give_up_then_abandon_hangs.md)
- [A shard that was given up waited for ever for a node with no key](give_up_waits_for_keyless_node.md)
- [A give-up waited for shares of the snapshots' key](give_up_without_shares.md)
- [Without encryption, one node's hung mount of the bundle held up every erasure](hung_bundle_mount_holds_erasures.md)
- [Writes that waited for the bundle stopped all others](hung_bundle_stops_all_writes.md)
- [One node's hung mount held up a move, and with it every erasure](hung_leader_holds_move.md)
- [An idle spare held up erasures with every node up](idle_spare_holds_erasures.md)
- [A lost file of erased rows held up erasures](lost_file_of_erased_rows.md)
- [A lost shard held up the erasures of tenants that had nothing on it](lost_shard_holds_neighbour.md)
- [Builds that waited for a lost shard kept workers from all other jobs](lost_shard_starves_workers.md)
- [A place whose mount had hung was never used again](mended_mount_stays_dead.md)
- [A move waited for a dead node, and held up every erasure](move_beside_dead_node_holds_all_erasures.md)
- [A move never ended while the leader's mount of its target hung](move_waits_for_hung_target.md)
- [Nodes of two eras began no recovery](nodes_of_two_eras_wait.md)
- [One cut link stopped a spread tenant's artifacts](one_link_stops_spread_tenants.md)
- [A shard was called lost when one node died during a restore](one_node_killed_in_restore_loses_shard.md)
- [One trusted node and two with a stray entry wait for each other](one_trusted_node_waits.md)
- [On an outside etcd, a cluster of two stops when its voter's disk is swapped](outside_etcd_lone_voter_stalls.md)
- [Overlapping writers stopped all erasures](overlapping_writers_stop_erasures.md)
- [A node gave partial searches and said that it was healthy](partial_but_healthy.md)
- [Without encryption, a dead node held up erasures for ever](plain_node_holds_erasures.md)
- [`cluster remove --wait` went on waiting after the node was gone](remove_waits_for_balance.md)
- [A restore waited for ever for one dead node](restore_minority_down.md)
- [A restore never took back a node that it had left out](restore_never_takes_back_node.md)
- [A second trusted start could leave every shard unserved](second_trusted_start_deadlocks.md)
- [A shard waits for a member whose key is gone](shard_waits_for_keyless_member.md)
- [A slow node stopped removals, rotations, rebuilds and moves](slow_node_stops_removal.md)
- [A snapshot was left to a node whose writes were known to hang](snapshot_left_to_hung_node.md)
- [A snapshot waited for a node whose writes had just begun to hang](snapshot_waits_for_hung_writes.md)
- [Of two nodes, a snapshot waited for the absent one](snapshot_waits_for_second_of_two.md)
- [A leader whose mount of the old bundle hung held a move at its switch](switching_waits_for_hung_leader.md)
- [A crash as the third node started left no majority](third_node_and_one_crash.md)
- [A voter that is lost while there are two stops the cluster](two_voters_while_growing.md)
- [Two recorded waits that did not repeat](two_waits_that_did_not_repeat.md)
- [Of two nodes, the voter answered nothing after a restart while the other was dead](voter_of_two_goes_dark.md)
- [Writes stopped for want of the snapshots' key](writes_need_snapshot_shares.md)
- [After a restart, the shards drowned the bucket in listings](shards_list_the_bucket_together.md)
- [In a bucket that refused some calls, a failover never ended](throttled_bucket_never_ends_failover.md)
- [The loss of one of two mirrors kept a lost shard down](second_mirror_stops_give_up.md)
- [No choice of mirrors restored a cluster that had just replaced one](restore_needs_three_mirrors.md)

## Nothing bounded a step or a message

- [A long search held its serving process](alike_vectors_stall.md)
- [One person with 500,000 records stalled other tenants](big_person.md)
- [One record of combining marks stopped all writes](combining_marks_stall.md)
- [A custodian of many tenants with long names got 500](custodian_of_many_tenants_500.md)
- [Every write added an entry to the control log](every_write_logs_outdated.md)
- [One tenant's scans held up the others' writes](filtered_scans_stall_writes.md)
- [The first half of a write did not fit a frame, and stopped its shard](first_half_fills_a_frame.md)
- [Long chains are dear on disk](flattened_lineage.md)
- [A large person who was erased during a spread was hidden in one step](flip_hides_in_one_step.md)
- [One token's refusals grew the log by an entry for each tenant](flood_of_refusals_grows_log.md)
- [A heavy batch failed another tenant's searches](gate_behind_batch.md)
- [One batch within the limits caused failovers](heavy_batch.md)
- [A heavy batch that repeated an id was not cut into calls](heavy_call_not_cut.md)
- [Inherited lineage filled the memory, and a batch that cited a roll-up got 503](inherited_lineage.md)
- [Many changes of language shut out a neighbour's searches](language_neighbours.md)
- [Large OpenSearch documents stopped every sweep](large_documents_stop_erasures.md)
- [A document with a million array items got no keys](long_array_gets_no_keys.md)
- [A write with many long ids held a serving process](long_ids_stall.md)
- [A long list of open erasures stalled the steward](long_list_stalls_node.md)
- [One long search started again for ever](long_search_never_ends.md)
- [Reading base64 mail stalled a shard, and still missed some](mail_record_stalls_shard.md)
- [A record with many logged subjects held up a start for minutes](many_logged_subjects_stall_start.md)
- [A thousand patches of one large record stalled a store](many_patches_of_one_record.md)
- [Tickets full of addresses in links failed other tenants' writes](many_readings_stall.md)
- [Updates of a record with many subjects caused failovers](many_subject_updates.md)
- [Text that normalising makes six times as long stalled every replica](one_record_stalls_all_replicas.md)
- [Searches that came through another node were never shed](overload_via_other_node.md)
- [One oversized proposal ended the log process](oversized_proposal_ends_log.md)
- [Tickets that quote many addresses stopped all previews](preview_never_answers.md)
- [A preview of many people who share a record was never answered](preview_reply_too_large.md)
- [A burst of erasures made a receipt that no entry could hold](receipt_too_large.md)
- [A preview or a search with a very large reply got 503 at every try](reply_fills_a_frame.md)
- [The archive's purge outgrew a message](snapshot_purge_too_large.md)
- [Autocomplete during a spread froze the range](suggest_during_spread.md)
- [A table of short numbers stalled a store](table_of_numbers_stalls_a_store.md)
- [Two large erasures in one shard refused a third tenant's reads](third_tenant_refused.md)
- [Nothing bounded a tenant's tokens](unbounded_tokens.md)
- [One lease took sixteen times the size of its vectors](wide_job.md)
- [One wide redaction stopped its shard](wide_redaction_stops_shard.md)
- [Uniting many large parents held a store for seconds](wide_union.md)
- [A write grew past a frame on its way to the shard](write_too_large_inside.md)
- [When the bundle came back, no primary lasted through its checkpoint](bundle_return_unseats_primaries.md)
- [A search beside updates made a pass over its tenant](search_copies_tenant_beside_updates.md)
- [Crowds of large reads all ran at once, were sent again, and ran on for nobody](large_calls_had_no_line.md)
- [A burst of privacy requests stopped every coordinator](request_burst_stops_coordinators.md)
- [A quiet tenant's poll of the feed read every other tenant's events](quiet_feed_read_all_history.md)
- [A reply repeated every hold for every target](holds_times_targets.md)

## Nothing looked at the room

- [A node that returns inside its reserve uses it up to catch up](catch_up_inside_reserve.md)
- [A compaction filled every disk](compaction_fills_disks.md)
- [Replicas were copied with no look at their size](copies_fill_disks.md)
- [A copy loses its room if its node restarts and its primary is silent](copy_loses_room_while_primary_is_silent.md)
- [A copy takes the room that etcd frees as it starts](copy_takes_the_room_of_etcd.md)
- [Erased bytes counted as a replica's size](erased_bytes_count_as_size.md)
- [A new tenant reused under half of an erased one's memory](erased_tenants_memory.md)
- [A spread to a full disk froze half a tenant](frozen_range_never_thaws.md)
- [Carbons filled the bundle, and no erasure was acknowledged](full_bundle_never_clears.md)
- [A snapshot filled the bundle with its manifest, and no erasure was acknowledged](refused_head_keeps_bundle_full.md)
- [A full bundle could not free its recovery log](no_room_for_checkpoint.md)
- [Nothing refused writes before memory ran out](memory_runs_out.md)
- [A move to a place with no room for the log never ended](move_to_full_place_hangs.md)
- [One nearly full disk stopped its shards' writes until an operator came](one_full_disk_stops_writes.md)
- [A rebuild filled the disks, and took the cluster down](rebuild_fills_disks.md)
- [A dead voter's vote filled another node's disk](vote_fills_disk.md)
- [A serving process grew while its shards could not answer](failed_calls_stayed_in_memory.md)

## A time limit or a queue was unfair

- [One client's writes of a hot record fenced each other, and then polled](hot_writes_polled.md)
- [A move with `--abandon` always failed if the new bucket was slow](abandon_fails_on_slow_bucket.md)
- [Abandoning a bundle whose writes hung took three minutes](abandon_waits_for_hung_bundle.md)
- [Lease calls for two recipes in turn starved a tenant](alternating_leases_starve_tenant.md)
- [Some calls of a busy `AsyncClient` were never sent](async_calls_starve.md)
- [`AsyncClient` gave up on a reply that was still arriving](async_client_fails_on_slow_link.md)
- [The start of a burst of erasures rebuilt summaries that it took again at once](burst_rebuilds_early.md)
- [One token's uploads locked every new connection out](busy_connections_lock_out.md)
- [A long chain is slow to come back between erasures](chain_trickle.md)
- [Manual snapshots used up the first automatic ones](first_snapshots_skipped.md)
- [A batch that took over 15 s was never stored](long_batch_never_ends.md)
- [Under overload, a quiet tenant's filtered searches were refused first](quiet_tenant_refused.md)
- [A call that a full serving process refused kept no place](refused_call_goes_to_the_back.md)
- [A post of artifacts that got 429 went to the back of the queue](refused_post_keeps_no_place.md)
- [A writer that got 429 went to the back of the line](refused_writer_goes_to_the_back.md)
- [`cluster replace` failed just after a zone's loss](replace_fails_after_zone_loss.md)
- [With `--retry 0`, no stored record could be written again](retry_zero_never_updates.md)
- [No snapshot ended in a bucket that needs 0.4 s for each request](slow_bucket_takes_no_snapshot.md)
- [A late backup loses its writes if its merge takes longer than `evict_after_s`](slow_merge_loses_its_key.md)
- [A spread with a change of language held writes for 15 s](spread_holds_writes.md)
- [A slow, steady reader was cut off](steady_reader_cut.md)
- [Almost no erasure was recorded on 45 crowded nodes](voters_race_for_a_slow_store.md)
- [A wait for an erasure ignored its time limit](wait_outlasts_timeout.md)
- [A clock that leapt ahead forgot fresh deletions](wrong_clock_forgets_deletions.md)
- [After one stall, all nodes raced for the control log for as long as proposals came](log_race_outlasts_a_stall.md)
- [A new cluster's first write waited for dealings that undid each other](first_write_waits_for_rival_dealings.md)
- [Cheap searches collapsed in overload](cheap_searches_collapse_in_overload.md)

## The wrong party was blamed

- [A bad build over a busy ticket was never set aside](appends_keep_bad_build_offered.md)
- [A broken worker beside a sound one had good inputs set aside](broken_worker_sets_input_aside.md)
- [Broken workers kept jobs from a sound one for minutes](broken_worker_starves_sound_one.md)
- [A clean stop of all nodes stranded shards that a kill did not](clean_stop_strands_shard.md)
- [A node in a crash loop was never away, and held up erasures and writes](crash_loop_never_evicted.md)
- [A node whose store ended at once never said so, and its test passed by luck](crash_loop_test_raced_eviction.md)
- [A flaky worker still got sound tickets of a busy tenant set aside](flaky_model_busy_tenant.md)
- [A flaky model got sound tickets set aside by way of the probes](flaky_model_fails_three_probes.md)
- [A worker with a rate limit got sound tickets set aside](flaky_model_sets_sound_tickets_aside.md)
- [A give-up counted on a node that had just died](give_up_counts_on_a_dead_node.md)
- [The last node to come back from a total cut could be revoked](last_node_revoked_after_total_cut.md)
- [A node on a lossy link was found slow late](lossy_link_found_late.md)
- [Lost replies to lease calls got sound inputs set aside](lossy_link_sets_sound_inputs_aside.md)
- [A lossy node went unnamed while processes stalled](lossy_node_unnamed.md)
- [Nameless workers that cannot do probes never get a quiet tenant's bad input set aside](nameless_workers_without_probes.md)
- [New text was set aside for the failures of the old](new_text_set_aside.md)
- [A sound node was revoked because one other node could not dial it](one_link_revokes_living_node.md)
- [An outage of the model set good jobs aside if five or more workers ran](outage_sets_job_aside.md)
- [In a quiet tenant, a recipe that could not do probes never had a bad input set aside](quiet_tenant_never_sets_aside.md)
- [`replace` dropped a running node's replicas before they were copied](replace_deletes_before_copy.md)
- [After a crash loop, a node was revoked again and again](revoked_again_and_again.md)
- [Workers that lived for one lease never had a bad input set aside](short_lived_workers.md)
- [A node whose disk was only slow still got searches](slow_disk_gets_searches.md)
- [A primary with a slow disk or link failed every write](slow_primary_fails_writes.md)
- [With nine voters, a snapshot never failed](snapshot_never_fails.md)
- [A sound worker was doubted for doing half of a job](sound_worker_doubted_by_halving.md)

## A change did not reach the jobs that depend on it

- [`reembed` left a summary with the old model's vector, or with none, if its build then failed](build_replaces_reembedding.md)
- [An edit ends the retrials of a chunk that is set aside](edit_ends_retrials.md)
- [An edit did not queue a first build that was set aside](edit_leaves_build_set_aside.md)
- [An edit removed an artifact whose parents were gone](edit_removes_artifact.md)
- [A job whose records were in constant use was never done](edits_keep_summary_away.md)
- [A build lost its lease when a record that it no longer waited for was embedded](hastened_lease.md)
- [A summary kept the text of an edit that its record no longer had](late_merge_misses_report.md)
- [A summary kept no vector after a change of model](withheld_artifact_misses_new_model.md)
- [A lease that had run out swallowed the record's next job](lost_embed_job.md)
- [Overdue builds lost vectors, were set aside, and kept their roll-ups away](overdue_builds.md)
- [A roll-up kept edited-out text if its parent's new content came by a post](posted_parent_leaves_old_text.md)
- [`reembed` dropped a rebuild that was set aside](reembed_drops_set_aside.md)
- [A leased record kept the old model's vector after `reembed`](reembed_keeps_old_model.md)
- [A build was set aside after `reembed`, with no new try](reembed_misses_struck_build.md)
- [`reembed` left the old model's vector on an artifact whose rebuild kept failing](reembed_skips_failing_build.md)
- [A leased artifact kept the old model's result after `reembed`](reembed_skips_leased_artifact.md)
- [`reembed` passed over a roll-up that had no parent left](reembed_skips_orphan.md)
- [A plain `reembed` left a roll-up with no text short of a parent](reembed_takes_back_no_rollup.md)
- [A summary stayed stale if the edit had arrived before the revision that it cited](reordered_edit_leaves_summary_stale.md)
- [A repeated post was dropped while a build was leased](repost_during_build.md)
- [The same post with text left its job set aside](repost_stays_set_aside.md)
- [A restore from current folders had a posted text rebuilt](restore_rebuilds_posted_text.md)
- [A restore took a redacted record from its summaries for good](restore_unparents_redacted_record.md)
- [`jobs retry` misses a failed build whose text waits to be embedded](retry_misses_a_build_behind_its_embedding.md)
- [A record that was written again after its deletion got no nightly summary](revived_record_in_no_summary.md)
- [A revived record was in two nightly summaries](revived_record_in_two_summaries.md)
- [A roll-up kept the old model's vector after `reembed --rebuild`](rollup_keeps_old_model.md)
- [A roll-up kept the old model's vector after `jobs retry`](rollup_keeps_old_model_after_retry.md)
- [A roll-up of busy summaries had no vector for as long as they were busy](rollup_of_busy_summaries_loses_its_vector.md)
- [A roll-up never regained a summary that it had gone on without](rollup_stays_short.md)
- [A roll-up that was built without a parent's vector stayed so](rollup_without_parents_vector.md)
- [A summary kept the text of a reply that a loss had taken](summary_of_a_lost_reply.md)
- [A summary that cited an old revision never followed the edit](summary_of_old_revision_stays_stale.md)
- [A `reembed` with no new name mixed two models](unnamed_reembed_mixes_models.md)
- [A post with the same text lost the other model's vector](reposted_artifact_loses_other_model.md)

## Input had two readings

- [Capitals with more than five `I`s erased the wrong person](capitals_past_five_i.md)
- [A separator after each address stopped a pasted list](console_stops_at_trailing_separator.md)
- [A date as the revision deleted a newer document](date_revision_deletes_newer_document.md)
- [Deleted tickets were imported as living ones](deleted_ticket_is_imported.md)
- [A deletion in seconds was dropped as stale](deletion_in_seconds_is_dropped.md)
- [An address with a remark was another person, with no warning](display_name_forms.md)
- [The capitals of an address with a dotless i were another person](dotless_i_is_two_people.md)
- [`GET .../records/a#` gave the record `a`](empty_fragment.md)
- [An empty `prefix` in a URL got 200](empty_prefix_accepted.md)
- [An address in escaped brackets was not listed](escaped_mention_missed.md)
- [Settings with no sane bounds](evict_tiny.md)
- [Expire deletes never in a zone](expire_deletes_never_in_a_zone.md)
- [`expire` deleted records whose date meant never](expire_deletes_other_nevers.md)
- [`expire` deleted tickets of up to a day after its bound](expire_deletes_past_the_hour.md)
- [Expire guards have siblings](expire_guards_have_siblings.md)
- [`expire` compared unlike dates by their letters](expire_misreads_dates.md)
- [Expire misses other units](expire_misses_other_units.md)
- [A mistyped key made `expire` delete a whole tenant](expire_mistyped_key_deletes_all.md)
- [Expire mistyped value deletes all](expire_mistyped_value_deletes_all.md)
- [An address was folded twice on writing, and once on erasing](folded_twice.md)
- [A nested field dropped a person in silence](import_deep_path_drops_person.md)
- [An import took `9999-12-31` for a deletion](import_deletes_on_future_time.md)
- [An import passed over a deletion's `if_version`](import_drops_if_version.md)
- [One short vector fixed a new tenant's size for ever](import_first_vector_wins.md)
- [An export's guard against formulas stayed in an id](import_formula_guard.md)
- [Import ignores null parent](import_ignores_null_parent.md)
- [Two stray quotes joined two rows again](import_joins_rows_again.md)
- [An import misread a number that came after its first rows](import_misreads_late_numbers.md)
- [UTF-8 that was read as cp1252 passed for an id](import_mojibake_cp1252.md)
- [Two stray quotes put other people's tickets into one record](import_quote_swallows_rows.md)
- [Tickets above the header were dropped](import_rows_above_header.md)
- [A second header was ignored](import_second_header.md)
- [A person was taken for part of a display name](import_swallowed_person.md)
- [An import took other footers for tickets](import_takes_footer_rows.md)
- [An import took a row of totals for a ticket](import_takes_total_row.md)
- [An import wiped the fields that a change feed had left out](import_wipes_left_out_fields.md)
- [Imported redaction drops unchanged people](imported_redaction_drops_unchanged_people.md)
- [Two people in one value were registered as one](joined_people_are_one_person.md)
- [Ditto marks made a list skip a person](list_skips_swallowed_row.md)
- [A list's title was taken for its header, and the wrong people were erased](list_title_taken_for_header.md)
- [Two addresses that another script's comma parts were stored as one person](lists_in_other_scripts.md)
- [A link's escapes were read only in upper case](lower_case_escapes_unread.md)
- [An address beside an escape or a sign was not listed](mention_beside_escape_missed.md)
- [Previews missed addresses in more kinds of raw mail](mention_in_base64_mail_missed.md)
- [An address in an encoded link was not listed](mention_in_link_missed.md)
- [Addresses in raw mail were missed](mention_in_raw_mail_missed.md)
- [A patch of a legal `meta` got `too_large`](patch_of_legal_meta_too_large.md)
- [Stray quotes still swallowed a person with a longer name](quote_still_swallows_row.md)
- [A range misplaced times as Go prints them](range_misplaces_go_times.md)
- [Range misplaces times with zone names](range_misplaces_times_with_zone_names.md)
- [An import stored people whose ids a spreadsheet had rounded](rounded_people.md)
- [A row's date or rounded time put it on the wrong side of a removal](row_with_only_a_date.md)
- [A second `--list` dropped the first](second_list_drops_first.md)
- [Three files were misread with no remark](sheet_silent_misreads.md)
- [A shifted row erased a bystander](shifted_row.md)
- [Two stray quotes joined rows whose ids differ in shape](stray_quotes_join_rows.md)
- [A time just after a bound counted as before it](times_sort_wrongly_within_a_second.md)
- [A time in `PST` counted as UTC](unclear_zone_counts_as_utc.md)
- [A request was complete with `near` 0, while she was served under another spelling or address](aliases_had_no_near_forms.md)

## A rule was too wide

- [The audit took an artifact for an orphan while its source was on its way](audit_killed_artifact_before_its_source_came.md)
- [One slow erasure made searches dearer for a second](slow_erasure_shortens_batches.md)
- [A move that was tried in an outage of the bundle stopped all erasures](move_in_outage_stops_erasures.md)
- [A restored cluster took no snapshot in a place that it had abandoned earlier](bundle_back_after_restore.md)
- [A copy of the bundle from before a restore stopped all completions](bundle_from_before_restore.md)
- [The nightly job gave workers the probe's canaries to summarise](canaries_condensed.md)
- [An ordinary case number stopped an erasure](case_number_stops_an_erasure.md)
- [An `I` in a display name made an erasure need every shard](display_name_needs_every_shard.md)
- [A replica that had nothing to lose was reported as emptied](empty_replica_called_blank.md)
- [An erased id cost strangers their artifacts](erased_id_destroys_strangers_artifacts.md)
- [An erasure took an unrelated artifact that awaited its rebuild](erasure_takes_unrelated_waiting_artifact.md)
- [`expire` refused a legal hold that nothing was under](expire_refuses_with_nothing_on_hold.md)
- [Feed row without text is bad](feed_row_without_text_is_bad.md)
- [A file browser's file held up erasures for ever](foreign_file_blocks_erasure.md)
- [A shard was called lost though a former replica had every write](former_replica_not_counted.md)
- [After one redaction, no erasure of a person could say that it had found nothing](found_after_a_redaction.md)
- [A give-up passed over a snapshot that had all of the shard](give_up_skips_sound_snapshot.md)
- [An import refused a ticket with a postal address](import_refuses_postal_address.md)
- [Whole replicas were called lost after a plain kill](lost_again_after_give_up.md)
- [A take-over called the real bundle a copy](lost_bundle_passes_for_copy.md)
- [40 KB of `meta` was refused as over 64 KiB](meta_false_400.md)
- [A move deleted the operator's files](move_deletes_foreign_files.md)
- [A node that had started with no majority gave no status through a proxy](no_status_through_proxy.md)
- [A row whose subject was cleared held up its own erasure](nulled_subject_stops_erasures.md)
- [Files from before a give-up killed each record that had gained a person since](old_files_kill_a_record_that_gained_a_person.md)
- [An old copy of the bundle made a sound shard count as lost](older_bundle_loses_sound_shard.md)
- [What only looked like another's held OpenSearch's erasures up](opensearch_lookalikes.md)
- [A restore took two originals for copies](original_is_taken_for_a_copy.md)
- [A move back to the cluster's own old place was refused](own_old_place_refused.md)
- [After a restore, a move back to an abandoned bundle was refused](plain_move_back_after_restore_refused.md)
- [Without encryption, a cluster was never healthy after a removal](plain_resize.md)
- [`recover` was refused for good after its founder died](recover_founder_dies.md)
- [A redaction and a deletion together destroyed a summary](redaction_and_deletion_lose_summary.md)
- [A restore from copies harmed the real cluster, or never ended](restore_claims_originals.md)
- [A cluster that was restored from a versioned bucket never loaded](restore_from_versioned_bucket_never_loads.md)
- [A restored cluster took its own admin token for revoked](restored_admin_token_counts_as_revoked.md)
- [A cluster that was restored without a place believed that it had been replaced](restored_cluster_obeys_its_own_claim.md)
- [A spare that had lost an earlier copy did not count for its later writes](reused_spare_counts_as_empty.md)
- [A shard was called lost after a revocation, though a learner and a spare had every write](revocation_began_no_write_sets.md)
- [Backups of nodes that were stopped in turn were all refused](rolling_backups_are_refused.md)
- [A restore did not start on machines that had run a trial](second_restore_never_starts_under_systemd.md)
- [Sound cells of several lines were taken for swallowed rows](sound_quoted_cells_refused.md)
- [A ticket was taken for a second header](sound_row_taken_for_header.md)
- [`--log` could not bring a copy from before a restore up to date](surviving_log_of_later_generation.md)
- [A start with `--trust-disk` took a record for an erasure that had found nothing](trusted_start_takes_bystander.md)
- [A write that replaced nothing got `unordered`](unordered_though_it_replaces_nothing.md)
- [A bundle could not be moved out of a bucket that keeps versions](versioned_bucket_move.md)
- [A refused write deferred a bystander's erasure](guard-outlasted-its-write.md)
- [A change of model put answers into searches by vector](reembed_puts_answers_in_vector_search.md)
- [A finished change of model waited for another tenant's language](finish_waits_for_others_language.md)
- [A subject that an artifact gained reached what was never made from it](gained_subject_took_unrelated_artifact.md)

## A server or a library did not behave as assumed

- [Adding a custodian stopped logical replication](add_stops_logical_replication.md)
- [A change of a column's type broke the triggers in open sessions](altered_column_blinds_mark.md)
- [A forked child kept an `AsyncClient`'s connections open](async_fork_keeps_connection.md)
- [A connection whose dial had timed out was written to](cancelled_dial.md)
- [Pages skipped rows of a table with a `citext` key](citext_key_skips_rows.md)
- [The client sent bytes and arrays as base64 wherever they stood](client_base64.md)
- [The client sent a `Decimal` as text](client_sends_decimal_as_text.md)
- [The client sent NaN and infinity as null](client_sends_nan_as_null.md)
- [Two first calls of `add` in one schema collided](concurrent_adds_collide.md)
- [A document that was read with no keys could be deleted after it was published](empty_keys_match_any.md)
- [`expire` dropped one of two conditions on a key](expire_drops_repeated_condition.md)
- [An entry whose fields had expired stopped its tenant's erasures](expired_fields_stop_erasures.md)
- [A lifecycle rule destroyed every snapshot, and erasures waited](expiry_rule_stops_erasures.md)
- [An alias's filter did not bind the purger](filtered_alias_deletes_other_tenants.md)
- [A forked child sent its parent's writes again, or hung](forked_client_replays_writes.md)
- [A generated tenant column passed the trigger](generated_tenant_passes_trigger.md)
- [One primary key named rows of two child tables](inherited_table_loses_living_row.md)
- [After a time limit, the blocking client gave each call the reply to the one before](interrupted_call_answers_the_next.md)
- [Two members of etcd ended with a fatal error](joining_member_of_etcd_ends.md)
- [A row with a NUL in its JSON got no keys](json_nul_gets_no_keys.md)
- [A label used up a document's next version](label_makes_next_write_conflict.md)
- [A label respelled a number in a keyword field](label_respells_keyword.md)
- [A label lost a field, or failed the sweep, for the field's name](label_takes_pipeline_fields.md)
- [A label undid an acknowledged write in OpenSearch](label_undoes_same_version_write.md)
- [Numbers as ids in a row's sources were a fault](numbers_in_sources_are_faults.md)
- [An old snapshot passed the trigger](old_snapshot_passes_trigger.md)
- [Ordinary indexes of OpenSearch stopped erasures](opensearch_setups_stop_erasures.md)
- [An index was attested while a query for the erased id found a document](opensearch_text_ids_are_attested.md)
- [A row that was published through an ORM stayed hidden for a day](orm_publish_stays_hidden.md)
- [`char(n)` columns were read with their padding](padded_columns_are_missed.md)
- [A statement timeout stopped `physical` for ever](physical_never_ends_with_statement_timeout.md)
- [A pooler hid rows from the purger, and passed its settings on](pooler_hides_rows_from_purger.md)
- [No snapshot could be taken through a proxy](proxy_stops_snapshots.md)
- [A purger kept its connection through a failover](purger_attests_former_primary.md)
- [On conda-forge's Python, a search of rows on disk failed](python_without_rwf_nowait.md)
- [A renamed tenant column stopped all writes with keys](renamed_tenant_column_stops_writes.md)
- [A row that gained a person by logical replication was not marked](replicated_row_is_not_marked.md)
- [A restored copy of an index stopped every `put`](restored_copy_breaks_put.md)
- [A rollover stopped all erasures](rollover_stops_erasures.md)
- [`AWS_ENDPOINT_URL_S3` alone was refused](s3_endpoint_alone_is_refused.md)
- [A read of OpenSearch missed people or documents](second_subject_is_never_read.md)
- [Ids that only the store takes for equal were attested](store_equal_ids_are_attested.md)
- [A label wiped the fields outside `_source`](sweep_wipes_fields_outside_source.md)
- [A TypeScript client made from `/openapi.json` did not compile](typescript_client.md)
- [A purger died when OpenSearch had just started](unassigned_shard_ends_purger.md)
- [A purger without HGETALL failed once a record was deleted](valkey_purger_needs_hgetall.md)
- [A Valkey purger without `SCRIPT` deleted nothing](valkey_purger_needs_script.md)
- [`ValkeyCache.put` failed for a user without `INFO`](valkey_put_needs_info.md)
- [Three settings of Valkey stopped erasures](valkey_settings_stop_erasures.md)
- [A bucket whose clock was 20 minutes off shut the cluster out](wrong_clock_shuts_out_bucket.md)
- [An installation without a compiler ran the portable kernel](zig_loads_the_portable_kernel.md)
- [A purger's deletion cascaded into a held row](purger-cascaded-into-held-row.md)

## A search took a shortcut

- [A word without its accents got another stem](accents_change_the_stem.md)
- [The best hit was lost beside 30,000 copies of one vector](best_hit_lost_beside_duplicates.md)
- [A blocked person's words showed in scores after a spread](blocked_words_in_scores_after_spread.md)
- [BM25 was nine times too high among empty chunks](bm25_mostly_empty_text.md)
- [A collapsed search showed a record's second-best chunk](collapse_chose_by_local_statistics.md)
- [A filtered search for 100 hits got 34](filter_too_few_hits.md)
- [A filter that dropped the nearest rows gave a wrong top ten](filter_wrong_top_ten.md)
- [Guessed accents made unrelated words meet](guessed_accents_add_false_hits.md)
- [A hedge made a search partial](hedge_makes_search_partial.md)
- [Hybrid scores counted deep ranks wrongly](hybrid_deep_rank.md)
- [The pages of a hybrid search overlapped](hybrid_pages_out_of_step.md)
- [Nodes gave other top tens for one keyword search](nodes_give_other_top_ten.md)
- [Old versions of a record counted for BM25](old_versions_in_bm25.md)
- [Recall fell to 0.79 on vectors that are much alike](recall_alike_vectors.md)
- [Recall fell to 0.73 for vectors unlike a tenant's earlier ones](recall_falls_for_new_topics.md)
- [Recall fell to 0.85 on records of many chunks](recall_long_records.md)
- [Recall was measured on the queries that its rule was tuned on](recall_on_unseen_data.md)
- [Recall fell to 0.72 past `index_memory_mb`](recall_past_memory.md)
- [A sign was glued to the word beside it](sign_glued_to_word.md)
- [Suggestions were partial on a healthy cluster](suggest_partial_when_healthy.md)
- [Tied hits whose keys shared 32 bits could swap](tied_hits_swap.md)
- [The fix for accents parted forms that used to meet](word_forms_lost_at_upgrade.md)
- [A zero-width space hid a word](zero_width_space_hides_word.md)

## A report said the wrong thing

- [The benchmark called a full disk a broken promise](benchmark_hides_full_disk.md)
- [`move --abandon` said `done`, and moved nothing](abandon_says_done_and_moves_nothing.md)
- [`erase --wait` called an abandoned copy gone](abandoned_copy_still_called_gone.md)
- [A case was called whole though a restore had forgotten one of its erasures](case_is_called_whole_after_trusted_restore.md)
- [A certificate counted summaries that were not there, and its report said too much of others](certificate_overcounts_summaries.md)
- [`efface erase` said that nothing was found where nobody could tell](command_says_nothing_found.md)
- [The console called an abandoned copy verified gone](console_calls_abandoned_copy_gone.md)
- [The console called a revoked node verified](console_calls_revoked_node_verified.md)
- [The console counted a cut list of near ids as whole](console_counts_cut_near_ids.md)
- [Persian and Vietnamese ids were shown only with escapes](console_escapes_ordinary_ids.md)
- [New erasure offered a target that always failed](console_offers_redaction.md)
- [The console showed none of the cluster's warnings](console_omits_warnings.md)
- [A reload dropped the filter with no word](console_reload_drops_filter.md)
- [Six faults of the console's reports](console_reports.md)
- [The console saved part of a case, or another case](console_saves_part_of_a_case.md)
- [The console said that nothing was found where nobody could tell](console_says_nothing_found.md)
- [The manual gave a custodian's token three calls that it may not make](custodian_roles_differ_from_manual.md)
- [A person whose records were deleted was not erased](deleted_people_match_nothing.md)
- [An artifact that cited a dropped record got `erased`](dropped_parent_is_called_erased.md)
- [An update that was dropped got 200](dropped_update_gets_200.md)
- [Dry run exit differs](dry_run_exit_differs.md)
- [A dry run passed a redaction that the import then refused](dry_run_passes_failing_redaction.md)
- [Enter on a box, or a double click, erased](enter_on_checkbox_erases.md)
- [Find said "none" for a record that was redacted, or went with its person](find_says_none_for_erased_record.md)
- [A cluster whose dead voter kept its vote said that it was healthy](healthy_with_a_dead_voter.md)
- [The cluster was healthy while every write got `memory_full`](healthy_with_full_memory.md)
- [A long list was partly erased before it was refused](long_list_partly_erased.md)
- [`efface verify` said that a lost tenant never had data](lost_tenant_never_had_data.md)
- [Five small things differed from the manual](manual_small_things.md)
- [Four commands misled the operator](membership_commands_mislead.md)
- [`NotRedacted` hid another record that was not written](not_redacted_hides_erased_subject.md)
- [A preview did not count a redacted record that a loss had taken](preview_misses_lost_redacted_record.md)
- [A preview found nothing of a deleted person whom a snapshot still named](preview_misses_row_in_snapshot.md)
- [A list's totals of what stays were wrong](preview_wrong_totals.md)
- [The reply said that it had found a record which was purged already](purged_record_found.md)
- [`/readyz` gave 200 while the node had no replica loaded](ready_while_loading.md)
- [Each version of a redacted record counted as a record](redacted_record_counted_twice.md)
- [`remains` left out an artifact until the purge](remains_misses_named_artifact.md)
- [A loss during the upgrade's pass left no doubt in certificates](restore_within_the_pass_has_no_doubt.md)
- [An import after a restore skipped a redacted record in silence](resync_skips_redacted_record.md)
- [Health did not say that a shard took no writes](shard_without_room_not_listed.md)
- [Nodes that shared the default places warned that there are no backups](shared_default_places_warned.md)
- [The cluster was healthy while a shard could commit nothing](stuck_commits_look_healthy.md)
- [A tenant's erasure counted too few records](tenant_count_omits_records.md)
- [A tenant's preview counted no markers](tenant_preview_omits_markers.md)
- [A wrong `tls` on an empty folder was not named](wrong_tls_on_empty_folder.md)
- [A change of model ended while most text still waited](reembed_ends_before_backlog.md)
- [A report said "None holds it" while a comment quoted her number](remains_sought_one_address.md)
- [The command and the console called a request with near ids a success](request_with_near_ids_was_a_success.md)
- [A certificate counted a record twice while it was being redacted](staged_redaction_counted_twice.md)
- [`restore --check` passed a restore that was then refused](check_passes_refused_restore.md)

## An error took the wrong path

- [A bucket without credentials crashed the stewards](bucket_env_missing.md)
- [While the bundle was away, one erased lease stopped a worker for a minute](bundle_away_stalls_worker.md)
- [A failed sync in a background checkpoint was an ordinary error](checkpoint_sync_not_fatal.md)
- [A page that got 404 asked again for ever](console_asks_again_after_404.md)
- [One node's full disk ended another node's serving process](full_disk_crashes_server.md)
- [`init` ended in a traceback and left half a cluster](init_crashes_on_parent_folder.md)
- [A coordinator that had to restart could hang instead](leader_hides_cancellation.md)
- [A revoked token raised Unavailable while one URL answered 5xx](revoked_token_looks_like_outage.md)
- [Dead kept connections hid a healthy cluster](stale_pool_hides_cluster.md)
- [A store that lacked memory to accept a connection never accepted another](store_out_of_memory_never_ends.md)
- [A sweep that met a late row reported a fault of the store](sweep_beside_a_publisher_blames_the_store.md)
- [Calls that were given up were logged as unhandled errors](unhandled_error_of_cancelled_round.md)
- [One unreadable file held up an abandoning move](unreadable_file_holds_up_salvage.md)
- [One result ended the worker](worker_dies_of_one_result.md)
- [A mirror that lacked its variables stopped the nodes](mirror_without_credentials.md)

## An earlier release had stored or meant something else

- [A cursor of an earlier release was accepted from any history](bare_cursor.md)
- [No node started after an upgrade from a checkpoint without traces](checkpoint_without_traces.md)
- [A copy of an earlier release's bundle passed at any similar path](copy_of_old_release_restores_anywhere.md)
- [A disk that was swapped under the first release kept its key](early_swap_keeps_key.md)
- [A cluster of the first releases was restored with no word of what that cannot ensure](first_releases_restore_unasked.md)
- [A restore took folders of the first releases that `--trust-disk` had refused](folders_of_first_release_not_refused.md)
- [A later custodian's old purger attested a row with a key of a later life](later_custodian_attests_long_key.md)
- [A node on an earlier release failed in a loop, and nothing said why](later_format_loops_with_no_reason.md)
- [A client of 0.2.0 could not fetch a case](old_client_cannot_fetch_case.md)
- [An encrypted cluster of an earlier release was restored as one with plain snapshots](old_encrypted_cluster_counts_as_plain.md)
- [A purger of 0.2.0 gave a revived record's key to its older rows](old_purger_relabels_revived_rows.md)
- [A purger of 0.2.0 confirmed nothing, and did not say why](old_purger_says_nothing.md)
- [An erasure that was open at the upgrade was certified as having found nothing](open_across_upgrade_found_nothing.md)
- [The upgrade counted a subject whose write had failed](pass_counts_failed_subjects.md)
- [The pass at the upgrade missed the subjects that `--trust-disk` had lost under 1d888f0](pass_misses_rescued_subjects.md)
- [A restore refused a setting that the lost cluster had stored](restore_refuses_old_setting.md)
- [A revived record kept its key while no custodian had a fingerprint](revived_key_without_fingerprint.md)
- [Nodes of the last release could not read a claim](takeover_of_last_release.md)
- [`--take-over` did not shut out a cluster of an earlier release](takeover_of_old_release.md)
- [Trusted folders of an earlier release brought erased records back](trusted_folders_of_an_earlier_release.md)
- [After `--trust-disk`, or a loss under an earlier release, a person was certified as not found](trusted_start_not_found.md)
- [A snapshot from before the upgrade parted a record from a person](upgrade_forgets_added_subjects.md)
- [A half-copied tail hid the log of an earlier release](upgrade_hides_old_log.md)
- [The upgrade left artifacts that 0.2.0 had rebuilt under an erased person's name](upgrade_keeps_rebuilt_names.md)
- [The upgrade removed artifacts of people whose ids were like an erased one](upgrade_removes_living_namesakes.md)
- [The wider of two upgraded custodians deleted the other's rows](upgraded_custodians_overlap.md)
- [An upgraded purger had to own its table](upgraded_purger_needs_ownership.md)
- [After a restore, a person whose tenant it lacked was certified as not found](young_tenant_lost_not_found.md)

## The test was wrong

- [The simulated store let a former leader overwrite the head](one_tag_for_all_heads.md)
- [A fault run judged a node by another's answers](chaos_names_nodes_by_place.md)
- [A test of the console previewed an erasure while it was being counted](console_test_previewed_during_the_purge.md)
- [A test's custodian made a later test's cluster warn](earlier_custodians_in_shared_cluster.md)
- [A fault run failed by chance with `too_idle`](fault_run_too_idle.md)
- [Tests and a fault looked for etcd under a name that it no longer has](fetched_etcd_name.md)
- [A test of real nodes failed if it ran at 02:00 UTC](night_fell_in_a_test.md)
- [The tests of membership waited for one answer and checked the next](settled_test_asked_twice.md)
- [A request in capitals could erase another mailbox's owner](request_took_capitals_for_another_mailbox.md)
- [A request was complete while something of hers stayed in a tenant that had not matched](request_complete_too_soon.md)
- [Folders from both sides of a give-up lost a subject's aliases](united_folders_lost_aliases.md)
- [A summary stayed set aside in a simulated schedule](summary_set_aside_after_restore.md)
- [Three tests raced with etcd, and failed now and then](tests_raced_with_etcd.md)
- [Four gaps in tokens' expiry and in a bucket's credentials](tokens_and_credentials_outran_their_terms.md)
- [Two tests each failed once under heavy load](two_tests_failed_once.md)
- [The writes' benchmark stopped at a record that got `unavailable`](writes_benchmark_stops_at_back_pressure.md)
- [After a power loss, a purge on a full disk wrote over holes](junk_spanned_holes.md)
- [Deleting snapshots freed nothing of key files that lay in a manifest](inline_keys_kept_bundle_full.md)
- [A removed node kept a draft of a note](removed_node_kept_a_draft_note.md)
- [A search of six shards always asked the same replica](six_shards_one_replica.md)
- [A subject that an artifact gained missed its children and its saved versions](gained_subject_misses_children.md)
- [Five ways past a cascade, and three by which retention deleted too much or too little](cascades_missed_work_under_way.md)
- [A mirror that was away once made every later restore from folders need the operator's word](absent_mirror_doubted_later_folders.md)
- [A node was named slow although all stalled alike](stalls_blamed_one_of_many.md)
- [Beside two very slow disks, erasures waited for half an hour](slow_node_owes_again.md)
