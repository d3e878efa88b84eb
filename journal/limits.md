# Checking the limits that were given up

A loss or a wrong answer may be given up only if no fix is possible. A reviewer (a model) that wrote none of the arguments checked them by
reading the code and this journal. It ran no cluster, and **none of the fixes below has been tried**. Paths are under `src/efface`.

| Verdict | Means | Of the 22 limits that [known issues](../docs/known-issues.md) listed |
| --- | --- | --- |
| Impossible | The fact or the copy is out of reach, or any fix breaks a promise that matters more | 6 |
| Can be narrowed | The argument holds for only a part. The rest is an open bug again | 11 |
| Merely costly | A sound fix exists, and the argument gives only its price. It is an open bug again | 5 |

Three open bugs that had also been thought to have no fix are checked too: stopped clocks, an outside etcd and a captured member.

## Lost writes

### From seven nodes up, a minority holds all replicas of a shard

- **Argument** ([N32](outcomes.md)). A shard has three replicas by design, so more disks are lost than there are copies.
- **Fixed, but for a window.** That fixes the number of replicas, and not where else a write is kept. Each write now has
  [a carbon in the bundle](carbons.md).
- **What is left.** Writes have none while the cluster has no snapshots or under seven nodes. A snapshot that is taken unasked as the
  seventh node joins would narrow that.

### A lost shard's erasures wait, and so does a shard whose only whole copy is gone

- **Argument** ([N48](outcomes.md), [a lost shard](lost-shards.md)). Completing would destroy the keys of the only copies. A lagging replica
  may lack acknowledged writes, and a node that is gone looks like one that is cut off.
- **Both can be narrowed.** The waits are right while those are the only copies (`guarded` in `cluster/control/revocation.py`).
  They are the only ones because of the limit above.
- **Fix, not tried.** From seven nodes up, [the carbons](carbons.md#what-is-left) could let the cluster give a shard up by itself. It must
  first prove that they and the snapshot are whole. Three nodes have no carbons, so a shard with only a lagging replica still waits.

### After a restore, an erasure takes the artifacts of a record that stays

- **Argument** ([N37](outcomes.md)). The version that they were made from is lost, and may have named the person.
- **Impossible.** Nothing that is left shows such an artifact to be free of her words. The door already gives a record every subject
  that was logged (`gained_subjects` in `engine/door.py`), so no evidence goes unused there.

## Proofs that say too much

### Former nodes sign under an old `cluster.pub`

- **Argument** ([the bug](bugs/former_nodes_sign_under_old_key_file.md)). An offline check has the same input whether the signers have left or stayed.
- **Can be narrowed.** That holds for the verifier alone. Two signatures suffice at any size (`base/config/authority.py`), and a removed
  node wipes its shares and replicas but not the key with which it signs (`wipe` in `node/enrolment.py`).
- **Fix.** Shred that key as the node leaves, and its copy in the cluster's folder. Then ask for a majority's signatures, and let a file
  with no date need `--trust-old-key`. Earlier copies of a former majority's folders stay out of reach.
- **Outcome.** [The key is destroyed. A majority's signatures were tried, and failed](bugs/former_nodes_sign_under_old_key_file.md).

### A cluster from before 1d888f0 is lost before its upgrade's pass has ended

- **Argument** ([what a restore cannot check](restore-on-trust.md)). That release recorded a gained subject only on the disks that were lost.
- **Can be narrowed.** The subject is gone for good, but the doubt is known. Once an upgraded node has written the tail, `of_release` in
  `snapshots/restore/doubts.py` reports none. An erasure may then miss a record, and its certificate does not say so.
- **Fix.** Log such a restore as resting on trust while the pass still owes subjects. It need not be refused for that.
- **Outcome.** [Done](bugs/restore_within_the_pass_has_no_doubt.md).

### A clone or a rollback of the bundle passes for the original

- **Argument** ([what a restore cannot check](restore-on-trust.md)). Nothing that a restore can read differs, and an ordinary loss must restore with one command.
- **Can be narrowed.** It holds for a true clone, since asking for the operator's word at every restore would tell nothing apart. But
  a restore can see that 0.2.0 or earlier wrote the tail, and so that it lacks the evidence which its own rule demands.
  That entry also admits an untried fix for a tail that is put back alone within 16 minutes.
- **Fix.** Ask for `--trust-backup` for those releases' bundles, or at least list the doubt in certificates. Write an anchor with each tail.
- **Outcome.** [Certificates list the doubt, and a note lies beside the tail](bugs/old_bundle_passes_for_original.md).

### An erasure completes beside an abandoned custodian, a drill or a plain copy

- **Argument** ([N10, N14 and N16](outcomes.md)). The cluster cannot reach them, holds no key of theirs, and is never told of a drill.
- **Can be narrowed.** It holds for plain copies, and for abandoned custodians, which the status and the certificate name. But a drill
  is made by our own command, which chooses not to tell (`snapshots/restore/drill.py`).
- **Fix.** A drill first leaves a note in the real bundle, and certificates list it until the operator says that it is destroyed. It
  then needs the right to write there.
- **Outcome.** [Built, and undone](bugs/no_certificate_lists_a_drill.md), since the manual promises that a drill only reads.

### Erased text stays in freed memory, swap and old blocks

- **Argument** ([N17 and N18](outcomes.md)). A program cannot reach those copies.
- **Can be narrowed.** It need not reach a copy that it never makes, or whose key it destroys. A node that can swap only warns (`node/swap.py`).
  Data keys rotate only on command. A failed append is truncated or removed with no overwrite (`_take_back` in `engine/storage/files.py`).
- **Fix.** Refuse to start where memory can swap, overwrite a failed append, and rotate data keys on a schedule, which also restarts the processes
  that hold them. Each rotation copies the node's replicas. The time until then, clusters of one or two nodes, and the kernel's memory remain.
- **Outcome.** [Failed appends and swap are done, and the schedule is not](bugs/erased_text_stays_in_old_blocks.md).

### A frozen node keeps its key

- **Argument** ([the bug](bugs/removed_node_keeps_key.md)). It can wipe nothing, it looks dead, and erasures must complete without a dead node.
- **Can be narrowed,** in what is said of it. The memory is out of reach. But the report says that a revoked disk's copies "can no longer be read"
  (`proof/report.html`), and `_unchecked` in `cli/verify.py` has no line for `revoked`.
- **Fix.** Have both say that this holds unless the machine was frozen with its key in memory.
- **Outcome.** [Done](bugs/removed_node_keeps_key.md).

### Verification cannot see a skipped `fsync` or overwrite

- **Argument** ([verification](verification.md)). A file reads the same either way, and a deleted one cannot be read.
- **Can be narrowed.** It can be read before it is deleted, and `remove` in `engine/storage/files.py` takes it on trust that an emptied segment holds
  only zeros. A sync need not be seen if the verifier makes its own. Only a disk that lies is beyond both.
- **Fix.** Read an emptied segment's frames back with `is_zero` before deleting it, and let the verifier sync each file that it has read.
- **Outcome.** [Done](bugs/verification_misses_skipped_step.md).

## Erased people who are served

### A replaced machine whose clocks stood still answers

- **Argument** ([N6](outcomes.md), [the lease](bundle-lease.md)). Only a look at the bundle in each request would show it, and then every outage of the bundle would stop searches at once.
- **Merely costly.** The two seconds can go without that: look first, and fall back on the lease only if the look fails. The rest of the
  lease does trade against outages, but only while the bundle is one place.
- **Fixed** while the bundle answers ([the bug](bugs/clocks_stood_still.md)). If it does not, the machine sees just what a sound cluster sees in an
  outage of the bundle. Refusing then would stop all searches at the first slow read, which the lease exists to prevent.

### A restore from two abandoned places lacks the erasures since

- **Impossible** ([the bug](bugs/abandoned_places_come_back.md)). A restore reads the two places and the folder of `recovery.key`. If the cluster never
  reached the places again, and that folder lacks `abandoned-bundles.txt`, all three are byte for byte what they would be had the cluster been
  lost as the places went away. That loss must restore. A signed head from the operator is only that file under another name, and the age of
  the backup is the same in both histories.

### Nodes of a release before 1d888f0 serve again after a restore

- **Argument** ([the bug](bugs/takeover_of_old_release.md)). Those releases never look for a claim.
- **Impossible.** Their programs cannot be changed, and a stopped one shows no sign of life. The restore needs the operator's word, and certificates say so.

## Outside stores

The author of the fixes wrote these arguments, after that review.

### A lost deletion is repeated with no revision

- **Two histories.** In both, a record is deleted and written again, a row is published, and a restore loses that write. Then a deletion
  and a write arrive, with no revisions. In the first they are repeats, and the row should be shown. In the second they are new, and the
  row holds deleted text. `test_a_lost_lifes_row_outlasts_a_repeat_of_the_deletion_before_it_and_no_later_one` is the second.
- **Impossible.** The cluster and the store get the same calls in both, so they answer alike, and hiding is the answer that can be undone.
  A digest of the lost write would not part them: a new write may have the same text, while the row is from a later edit that was lost too.
- **What is done.** [The row is not deleted](bugs/repeated_deletion_takes_lost_rows.md), and a revision on either event settles it.

### A purger of 0.2.0 relabels a revived record's undated rows

- **Argument.** Its sweep registers a row without the row's key, and stores the key that it gets. A publisher makes the very same
  call for a new row, and must get a key.
- **Merely costly.** The tokens differ. It is [fixed](bugs/old_purger_relabels_revived_rows.md) for the token of a custodian with no fingerprint.
  Since 0.4.0 its call for work is refused with any token, and the upgrade stops it first.

### A late row lands after the certificate

- **Two histories.** A publisher gets its keys and falls silent. In the first it is dead. In the second it wakes after the certificate, and writes.
- **Impossible, for a write that goes straight to Valkey or OpenSearch.** Until then nothing differs. The erasure must complete in the first,
  or one crash of an application would hold it for ever. So only the store can refuse the write, and [these two cannot](bugs/late_outside_row.md).
  A lease on the keys needs the store to enforce it. To list open publications in the certificate needs a call that closes one, and a
  program that follows 0.2.0's manual makes none after a plain write, which gives keys too.
- **Narrowed.** `OpenSearchIndex.put` is fenced. It is a new way to write, and leaves the plain one as it is.

### A row that has gained a person passes the gate

- **Two histories.** A row names only Bob when it gets its key. In the second history a plain write then adds Ann. In both she is erased, and a
  reader sends that key before the purger has read the store.
- **Impossible, for a reader that sends only keys, where no trigger sees the write.** The gate gets the same calls in both, and must allow the
  key in the first, as the manual's own example asserts. Refusing both would blank the tenant after each erasure for as long as its purger is away.
- **Added since.** Readers send each row's subjects too. They are compared with the record's and with no tombstone, so nobody can ask who is erased.

## Searches

### The pages of a hybrid search overlap across a change of replica

This section is by the developer, and no reviewer has checked it.

- **Argument** ([the bug](bugs/hybrid_pages_out_of_step.md)). A later page does not say what the earlier ones held, and a first page looks like any
  other search. So either every hybrid search ranks by the data alone, or its ranking is stored on other nodes before it is answered.
- **Tried.** [The first](../experiments/exact_hybrid.patch) makes the expected failure pass. At 200,000 vectors a search scans 225,000 rows
  in place of 8,700, and takes 1.04 ms in place of 0.27. At that rate it becomes a long search from two million vectors, which a
  process runs one at a time, and passes the promised 50 ms at fifteen million with no other load. It was not kept.
- **Not tried.** The second makes each search a replicated write, which lists records and which erasures must purge.
- **Since fixed** by [a cursor](search-cursors.md) that names the earlier pages' hits. A tester (a model) named two other ways, which are untried: one ranking
  for all replicas, and exact scans for small tenants only.

## Who is believed

### A writer of an outside etcd stops the log

- **Argument** ([signed entries](signed-entries.md)). Nodes no longer believe it, but it can delete or occupy any key.
- **Impossible.** Only the operator can take that access away.

### A captured member appends to the log and reads other nodes' key shares

- **Argument** ([who signs](identity.md)). Members are trusted.
- **A fix was [tried, and failed](bugs/any_member_gets_key_shares.md).** A member holds plain text and a vote, and sees every token that clients send it.
  It can append whatever an admin could ask for, so to guard admin tokens alone guards nothing.

### A cut-off node that sees only an abandoned bundle takes a revoked token

- **Tried** ([the patch](../experiments/tokens_need_both_places.patch)). The node took the bundle's word only if the snapshots' place had a note of its
  position. The expected failure passed, and nine tests of `tests/simulation/access/test_cut_off_tokens.py` failed. With no snapshot there is no note,
  and with that place destroyed `cluster recover` would be refused for good, since no move can be logged without a majority.
- **No reading of the places is enough.** If both were abandoned, the node sees just what it would if the others were dead. Only a credential
  that cannot be revoked would do, at [the price](bugs/cut_off_node_takes_revoked_token.md) of status and metrics in every outage.

### A node that has missed a removal gives the removed node its log

- **Argument** ([the bug](bugs/lagging_node_accepts_removed_node.md)). It sees just what it would if the others were dead and the bundle away, when its peers need its log to answer searches.
- **Harmless.** That log ends before the withdrawal, so the caller could read all of it as a member. Key shares are no longer given so.

## Waits and refusals

### Searches stop, and erasures wait, while the bundle or the snapshots' place is away

- **Argument** ([the lease](bundle-lease.md), [N50 and N51](outcomes.md)). The cluster cannot tell whether a restore has replaced it. A restore could take an
  erasure back, and a copy out of reach cannot be verified.
- **Both are merely costly.** The cluster and every restore must meet in some place, but any two majorities of three places meet too. The
  snapshots' keys are in the bundle, so a purge could do without their place if the bundle also said whose each row is.
- **Fix.** Keep three mirrors of the bundle, with the rows' heads, and let leases, acknowledgements and claims each need two. That is a new protocol.
  Completion still waits for an absent mirror, unless the keys are split among them. With one place, the present rules are right.
- **The two places that a cluster has cannot stand in for each other.** This was reasoned, and the first point [was seen](bundle-lease.md).
  - Whatever gives a lease, every restore must claim. A restore may be given any copy of the snapshots, or data folders and none, so it claims
    only the bundle for certain. When either place gave a lease, a replaced cluster served on for ever.
  - An erasure that only the snapshots' place knew of would be forgotten by those same restores.
  - Making every restore claim both originals would allow both. But the loss of either place with the cluster would then leave only a restore on
    the operator's word, so a wait would be traded for erased people who may be served. Two places have no majority that outlasts one.
  - A purge must read the rows to know whose keys to destroy. Destroying all of a tenant's keys instead would lose its bystanders' snapshots.

### An erasure passes 24 hours for a purger, a faulty row or a dead plain node

- **Argument** ([the bug](bugs/plain_node_holds_erasures.md)). Its certificate would be false.
- **Impossible.** In each case a readable copy may exist, with no key to destroy. Deleting a row in doubt could take a bystander's. A timer that
  abandoned the custodian would meet the 24 hours only by weakening `complete`.

### Erasures wait until an absent node's replicas are copied

- **Argument** ([N52](outcomes.md)). Its key may open one of the last copies.
- **Impossible.** `placement/plan.py` waits for as many copies as a write needs. With fewer, the cluster would itself destroy a disk that an acknowledgement counted on.

### A nearly full disk stops its shards' writes

- **Argument** ([the bug](bugs/copies_fill_disks.md)). A write needs three disks, and erasures would wait for that node if it left.
- **Narrowed** to the one shard whose replica fits nowhere else. Staying out until an erasure is owed was tried, and left that erasure stuck.
- **Fix.** Let a partial replica sign: it would drop every item that is not current, and take no new ones. Cramped spares would have to sign so too.
  That changes what a receipt rests on, and was not tried.

### A `give-up` waits for shares of the snapshots' key

- **Argument** ([the bug](bugs/give_up_without_shares.md)). No minority's disks may open a key.
- **Merely costly.** Shares are not the only way to it. The bundle's head has that secret under the recovery key, as a restore relies on, and an operator is present.
- **Fixed.** `give-up` opens the secret with `recovery.key`, and has it dealt again.

### A node without data or shares, or a dead one, counts against the majority

- **Argument** ([N47](outcomes.md)). It cannot vouch for what it lacks, and a dead node looks like one that is cut off.
- **Impossible.** If it counted for a majority, two majorities could meet only in a node that has forgotten. If it were left out of the total, both sides of a partition could go on.

### A broken worker with no name gets a sound input set aside

- **Argument** ([the bug](bugs/broken_worker_sets_input_aside.md)). To the cluster, that looks just like a bad input.
- **Merely costly.** It looks so because a suspect is leased alone, and a nameless worker borrows its token's standing (`shard/jobs/failures.py`).
- **Narrowed.** Such a verdict [holds only for a while](bugs/broken_worker_sets_input_aside.md#retrials). A suspect is also
  [leased with another job](bugs/nameless_workers_without_probes.md) where probes show nothing.

### Nothing bounds a tenant's tombstones

- **Argument** ([the bug](bugs/unbounded_tokens.md)). A bound must refuse an erasure or forget one.
- **Impossible.** An exact set grows with its members, and a filter of fixed size would come to hide bystanders. A quota on ids that match
  nothing would refuse an erasure that has overtaken its write. Keeping them on fewer nodes would save space, and bound nothing.

## Cases in which two histories leave the same evidence

The developer (a model) who worked on these bugs wrote the arguments. In each, any rule that is right for one history is wrong for the other.

| Limit | The two histories | Which is served, and why |
| --- | --- | --- |
| A registration by 0.2.0 after a give-up hides the lost record | That release stored a registration and a write with no content as the same item. | The empty record stays. The other rule would bring back text that a client had removed. |
| The upgrade leaves `meta` that an erasure reached before a first build | [That release's first build](old-meta.md) is the same item whether or not an erased record had been among its parents. | The `meta` stays. The other rule would delete that of nearly every built artifact in a tenant with any erasure. |
| A redaction that is sent again after a later one is refused | A repeat, and a new redaction at that revision which removes a word that the later one has added. The two can have the very same text. | It is refused aloud, since a false certificate is worse. |
| A roll-up is built before its tenant's first embedder calls | A tenant that will never have an embedder has sent [the same requests](bugs/rollup_without_parents_vector.md). | It is built, and built again when the vector comes. Waiting was tried, and left the other kind of tenant with no roll-up. |
| A broken worker with no lasting name gets a sound input set aside | Every lease that holds that input fails, and every other succeeds. So it goes for a sound worker that embeds a whole lease at once and meets a bad input, even if the lease has another job. | It is set aside, listed, and can be queued again. Demanding a name would break released workers, and any name that is new each time has the same effect. |
| A preview may count an uncommitted write once its shard has committed nothing for four seconds | The write will be committed, or it will be lost, and the shard cannot yet say which. | The preview is given. `efface erase` needs it, and hiding a person must not wait for a shard's writes. |

## A second reviewer's verdicts

A tester (a model) that wrote neither the arguments on outside stores nor those on two histories checked them by reading. A fix is untried unless its row says otherwise.

| Limit | Verdict, and the fix |
| --- | --- |
| A lost deletion is repeated with no revision; a redaction is sent again | Impossible. |
| A registration by 0.2.0 | Impossible to decide, though the restore could list such records. Its expected failure made a true empty write, which no correct product could pass, and is deleted. |
| A purger of 0.2.0 relabels rows | Merely costly, since its token gives it away. [Fixed](bugs/old_purger_relabels_revived_rows.md) but for a round that is already under way. |
| `meta` before a first build | Merely costly. List the doubtful artifacts, and offer to strip them. |
| A late row | Can be narrowed. Let `publish` open a publication and close it in its call to the gate, and wait for open ones. That is untried. A fenced write for OpenSearch has been [added](bugs/late_outside_row.md). |
| A row that has gained a person | Can be narrowed. `allowed` could send the rows' subjects. PostgreSQL's generated columns and triggers have since been [fixed](bugs/gained_person_passes_gate.md). |
| A roll-up before the first embedder | Impossible by default. A setting would help those who set it. |
| A broken nameless worker | Impossible to judge. What only such workers have failed is [now offered again](bugs/broken_worker_sets_input_aside.md#retrials), at growing intervals. |
| A preview of an uncommitted write | Can be narrowed, by saying so in the reply. |

Another tester (a model) checked the arguments on places and proofs. Those for two abandoned places, a block clone, stopped clocks with the
bundle away and failed subjects with `encrypt=false` hold. These do not:

| Limit | Verdict, and the fix |
| --- | --- |
| A cut-off node takes a revoked token | Can be narrowed. Ask for `recovery.key` in `cluster recover` alone, when the snapshots' note cannot be read. |
| Searches stop and erasures wait while a place is away | Merely costly. The argument holds for two places, and three mirrors are untried. |
| Former nodes sign | A key file with no date could still need `--trust-old-key`. [It now does](bugs/former_nodes_sign_under_old_key_file.md), from a year after 0.2.0. |
| Old blocks under a living key | The scheduled rotation is unfinished, and has not failed. |

A third found that the argument for a captured member holds. That for [the pairs in the control log](bugs/revoked_disk_pairs_person_and_record.md)
holds only for the entries that exist. It proposed a blinding key, wrapped under each data key and sealed to `recovery.key`.
In the end [the audit key left the folders](common-keys.md), which serves existing clusters too.

## A last review

Before 0.4.0, a reviewer (a model) that wrote none of the arguments attacked those that were left. For each it asked whether a refusal, a wait or a
small record elsewhere would end the harm under default settings. The attacks were reasoned from the code, except where a test or a number is given.
A limit's test now asserts what does hold.

### What fell

| Argument | Why it fails | Outcome |
| --- | --- | --- |
| A bare number in an artifact's name may be a week's | That is true of short numbers and years alone. | [Fixed](artifact-names.md#ids-that-are-numbers) from four digits up. |
| Serbian needs guessed accents | They found 0.1% more forms. | [Removed](accents-and-stems.md#turkish-and-serbian). |
| A machine whose clocks stood still sees just what a sound cluster sees in an outage | That holds only while the bundle cannot be read at all. The node gives up after 250 ms, and a machine that has just thawed must reconnect first. Its caller's clock has also run on, and could tell it so. | [Fixed](recent-values.md) by a longer look for requests that cannot show themselves to be recent. That leaves only a bundle that is away, or a caller that was frozen too. |

### What stands

| Limit | Attacks, and why each fails | Test of what holds |
| --- | --- | --- |
| A restore from two abandoned places | A mark inside `recovery.key` misses the key's older copies, which are the ones kept safe. Refusing an old tail, or asking at every restore, also stops each ordinary loss, whose inputs are the same. Refusing to abandon both places leaves a cluster that can never erase again. | `test_places_that_were_abandoned_while_away_and_old_folders_need_the_operators_word`, `test_abandoned_places_that_come_back_to_a_living_cluster_restore_nothing` |
| A give-up before the snapshot that carbons need | Refusing writes meanwhile saves none of those that are exposed, since they are older. Keeping carbons over two snapshots is a fifth copy, and the same case returns with one more fault. The snapshot begins unasked. | `test_a_give_up_says_that_writes_are_lost_if_their_snapshot_has_yet_to_be_taken` |
| A deleted record returns from folders | The small record elsewhere exists already, as the bundle's fact. This is the case in which that is lost too. | |
| A memory image is resumed twice | A value that is drawn before the image is taken is in both copies. One that is drawn later could show the twin only after both had answered, and only where they share a bundle. | |
| The audit trail loses a count | A sync before each reply would cover the power cut and not the lost disk, and a slow disk would then stall searches. A peer's memory is lost in the same power cut. An allowance that is logged ahead shows calls that were never made. A sync each second would shorten the window and end nothing. | `test_a_power_cut_in_a_flood_leaves_every_earlier_look_up_and_a_line_that_says_at_least` |
| `profile/17` keeps its name | A list of words such as `week` would serve one language. The share of her records among the parents tells nothing either: an artifact that is only hers goes already, and a quiet week has two tickets. | `test_no_name_that_outlives_a_rebuild_stands_for_her` |
| Bystanders' `meta` goes | Keeping the values that do not occur in her records would keep a paraphrase, such as a label that a model gave her ticket. | |
| An unkeyed row spells her otherwise | The erasure's reply must not wait for a purger. Holding only that erasure needs her near forms, which the cluster does not keep. It would also hold the true certificate of `ab3x` for a row of `aB3x`, until a caller returned who has chosen not to wait. A stored record of a near id holds no erasure either. | `test_a_caller_who_does_not_wait_erases_the_exact_id_and_can_ask_for_near_ones_later` |
| A backup of the bundle opens erased carbons | Any key that a restore needs besides the recovery key must outlast the cluster, and is then backed up too. | |
| Freed memory and old blocks | A rotation on a schedule bounds the time and does not end it. It copies every replica each time, and [its patch](bugs/erased_text_stays_in_old_blocks.md) is unfinished. | |
| A late event after `deleted_keep_s` | One watermark of forgotten revisions would refuse every new record at revision 1, and any backfill. A filter of fixed size would come to refuse new ids. A key and a revision for each deletion grow for ever, and refuse a source that uses an id again, whose request is the same. Whoever wants that has `redact`, or a longer setting. | `test_a_marker_goes_after_its_time_and_its_id_is_then_new_but_for_its_versions` |
| A repeated redaction is refused | The best attack keeps a digest of only those of its words that the record still has, which confirms no guess. But let `pin 77` be redacted to `pin # thanks`. A redaction `pin 88` at the old revision has the same such digest, and may be meant to remove `thanks`, so it must be refused. Any rule that takes `pin 77` and refuses `pin 88` tells the pin. | `test_no_reply_confirms_a_guess_at_a_word_that_a_later_redaction_has_removed` |
| Recall for the rarest topics | In the one bad seed it is 0.946, at 7,500 of 16,200 rows a search, and 0.976 for queries drawn from the tenant's own vectors. Scanning all rows whenever half would be scanned gives 0.946, and whenever a third would, 0.948 at 10,000 rows. So the misses are in queries that look easy. | `test_recall_holds_for_the_tenant_where_its_rarest_topics_get_less_and_more_candidates_make_up_for_that` |
| Turkish finds unrelated words | [Four other rules were measured](accents-and-stems.md#turkish-and-serbian). Each keeps false hits, or loses more true ones. | `test_each_form_finds_each_other_with_or_without_accents_and_in_either_case` |
| A roll-up before the first embedder | A longer wait only moves the case, and delays every tenant that never embeds. Hiding the early build hides theirs for good. The worker sees that the vector is missing, and may fail the job, which comes back with the vector. | `test_a_build_that_lacked_a_parents_vector_is_done_again` |
| Plain loopback behind a proxy | TLS by default would break the manual's programs and not help: with TLS on, a real nginx with default settings still gave the token to a stranger's certificate. A process that holds the port can be stopped too. Only a caller that verifies is safe. | `test_with_tls_only_a_proxy_that_verifies_the_node_keeps_its_token_from_another_program` |
| A captured member | [Signed tokens were tried](bugs/any_member_gets_key_shares.md). A member that can search holds the text, so no rule for the log keeps that from it. | `test_a_token_that_a_member_makes_unasked_is_listed_and_in_the_trail_and_can_be_revoked` |
| `meta` before a first build under 0.2.0 | Doubting all first builds was tried, and destroys data that cannot be recomputed. A list of doubtful artifacts would be all first builds with `meta`, and no reader could tell which quote her, since her text is gone. | `test_the_upgrade_takes_the_meta_of_a_rebuild_and_a_new_post_takes_that_of_a_first_build` |
| Failed subjects under 1d888f0 | Asking the operator would stop all erasures until somebody recalled an old command, and a wrong answer would make a certificate false. The client did ask to add her, and could not know that its write had failed. | `test_a_start_on_the_operators_word_counts_where_the_log_shows_no_change_of_disk` |
| A worker replaces a text that 0.2.0 posted | That post kept only the sum of its records' versions, which cannot say which of them changed. The upgrade could fill the versions in where the sum still matches, but not in the older snapshots. That was not built, since the recipe allows the rebuild and its result is right. | |
