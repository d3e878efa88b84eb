# Journal

One entry for each design decision: the problem, what was tried with its numbers, and the wrong guesses. An entry names files
and figures as they were when it was written. [The manual](../README.md#documents) describes the product as it is.

## Read these first

| Entry | What it decided |
| --- | --- |
| 1. [One log for everything](control-log.md) | Erasures, members and receipts are commands of one log, which every process replays. |
| 2. [Freshness](freshness.md) | A read asks a majority for the newest erasure, so it trusts no clock. |
| 3. [The door and the gate](boundaries.md) | Content has one way in and one way out, and a test lists who may call each. |
| 4. [Replication by state](replication.md) | Replicas compare what they store, since a log of writes would be one more copy to purge. |
| 5. [Verifying one erasure](verification.md) | Verification keeps its own notes of each file, and takes nothing from the purge. |
| 6. [Keys that a majority can destroy](keys.md) | Each node's key is shared among the nodes, so an erasure can complete without a dead disk. |
| 7. [The bundle as the outside witness](outside-witness.md) | An erasure is acknowledged by a swap outside the cluster, which also shows a take-over. |
| 8. [One order for a record's events](event-order.md) | Each part of a record has its own stamp, so events may come in any order. |
| 9. [The path of a search](search-path.md) | Searches run in batches that share a round and a call to the kernel. |
| 10. [The simulation](simulation.md) | The real code runs on a virtual clock, disk and network, so a seed repeats a failure. |

[Where the time of the main job goes](where-the-time-goes.md) has the measurements that choose the speed work.

## Erasing and proving

- [Making the door and the gate hard to go round](boundaries.md)
- [Verifying one erasure without rereading the tenant](verification.md)
- [Certificates and their log](certificates.md)
- [A key's lease of two minutes](key-lease.md)
- [Purging in batches](purge-batching.md)
- [A cheaper purge](cheap-purges.md)
- [Rebuilding first, and overwriting in turns](purging-in-turns.md)
- [Purging small slices in groups](purging-in-groups.md)
- [One scheduler for background work](scheduler.md)
- [What a burst costs outside the stores](outside-the-stores.md)
- [One person, many spellings](spellings.md)
- [Saying only what is true about an erasure](reports.md)
- [Subjects and erased ids after a restore](restored-lineage.md)
- [A write that adds a person is made whole or not at all](whole-writes.md)
- [Revisions, patches and deletions](following-a-source.md)
- [One order for a record's events](event-order.md)
- [Redaction](redaction.md)
- [Cleaning the `meta` that 0.2.0 kept through erasures](old-meta.md)
- [Whom an artifact's name stands for](artifact-names.md)
- [Erasing from stores outside the cluster](outside-stores.md)
- [What else holds an outside store's rows](outside_copies.md)
- [What a purger must prove before it deletes or signs](earned-receipts.md)
- [What else holds a PostgreSQL table's rows](postgres-copies.md)
- [Rows of a deleted record, and rows of the next](lives-of-rows.md)
- [Tokens and the audit trail](audit-trail.md)
- [Who a node is, and who signs](identity.md)
- [How a client knows a node without TLS](node-proofs.md)
- [What a node believes of an outside etcd](signed-entries.md)
- [Giving aliases a subject's safeguards](aliases.md)
- [Ending a guard](ending-guards.md)

## The gate and the control log

- [Freshness](freshness.md)
- [Two checks of restores, moves and counts](lives-and-instants.md)
- [A real failed `fdatasync`](failed-syncs.md)
- [One log for everything](control-log.md)
- [What an entry of the log costs](log-entries.md)
- [One node appends, however slow etcd is](one-appender.md)
- [Why searches stalled as a purge began](purge-start.md)
- [A proposal lands in the control log once](proposals-land-once.md)
- [What bounds each message](messages.md)
- [The control log with ten years of tombstones](control-log-size.md)
- [What bounds each entry of the control log](entry-sizes.md)
- [Tasks that end, and work that stalls](stalled-work.md)
- [etcd: reaching it, running it, changing its members](etcd.md)
- [An outside etcd that is restored cannot fork the log](outside-etcd.md)
- [Who votes](voters.md)
- [Keys that a majority can destroy](keys.md)
- [Keys that no folder keeps](common-keys.md)
- [Making the control store anew](recovery.md)
- [Where settings live](settings.md)
- [What a restore cannot check](restore-on-trust.md)
- [A start on a backup that includes the bundle](start-on-a-backup.md)
- [What a bucket's own settings can do, and who looks](bucket-settings.md)
- [One pass at the upgrade](upgrade-pass.md)
- [Rolling upgrades, and who ends the way back](rolling-upgrades.md)

## Writes and replicas

- [Replication by state, not by log](replication.md)
- [One state machine for a replica](replica-states.md)
- [Writes that wait for no slow or dead member](slow-members.md)
- [Copying only for a node that stays away](spares.md)
- [A spare with no room for a copy](cramped-spares.md)
- [When the disks of a write are old, empty or down](last-copies.md)
- [Starved stores, and writes that seemed unsearchable](starved-stores.md)
- [What a write costs, and what it waits for](write-path.md)
- [Cutting a small write, and what stands in the way](write-cuts.md)
- [The help desk: group commit, and searches that stay gathered](help-desk-costs.md)
- [Late writes](late-writes.md)
- [Showing only what is committed](shown-writes.md)
- [A write lands once](writes-land-once.md)
- [Updates keep what did not change](updates.md)
- [Silent machines](failover.md)
- [Old and empty disks](old-disks.md)
- [Storage: overwrite in place](storage.md)
- [The catalog's table](catalog.md)
- [Index frames: starting and copying a shard without parsing it](index-frames.md)
- [A start takes columns, and a copy keeps its sender's lists](columns-at-a-start.md)
- [A crowd of writers on one shard](crowds.md)
- [Rolling back a former member's uncommitted writes](rolling-back.md)

## Search

- [The path of a search](search-path.md)
- [Searches at low rates](low-rates.md)
- [Prepared searches, and what else a search costs](prepared-searches.md)
- [One queue for searches](search-queue.md)
- [Serving searches in overload](overload.md)
- [The search stream](search-stream.md)
- [Where a search's CPU goes](search-budget.md)
- [Why searches failed at full size, and why they cost more there](search-balance.md)
- [The index for large tenants](vector-index.md)
- [Signs first: fewer bytes for each search](signs-first.md)
- [An undo log gives a search its snapshot](undo-log.md)
- [Searches in a burst, the Python of a search, and TLS](batch-interval.md)
- [Scanning a spread tenant's parts together](spread-scans.md)
- [Recall on data that the rule was not made for](recall.md)
- [Recall for each kind of vector in a tenant](bugs/recall_falls_for_new_topics.md)
- [Which replica answers a hybrid search](bugs/hybrid_pages_out_of_step.md)
- [Pages by a cursor](search-cursors.md)
- [Alike vectors: an axis from twelve rows](alike-vectors.md)
- [`meta` in the hit, one hit a record, and rows from disk](pages.md)
- [The keyword index](keyword-index.md)
- [Accents and stems](accents-and-stems.md)
- [Weights, paths, alternatives and phrases](search-options.md)
- [Whole messages, filters and hidden rows](keyword-columns.md)
- [Filtered vectors, and larger runs](filtered-vectors.md)
- [One index in shared memory, read with no lock](shared-memory.md)
- [Filters that are understood or refused](filters.md)
- [The HTTP server](http-server.md)
- [Process model and transport](process-model.md)
- [A large part is trained again once it stops growing](training-at-rest.md)

## Lineage and jobs

- [Lineage in 12 bytes a chunk](lineage-encoding.md)
- [Lineage that is linear in the declared parents](lineage-depth.md)
- [Where a tenant's artifacts live](lineage-placement.md)
- [Artifacts that name their subjects](hidden-records.md)
- [One request across tenants](requests.md)
- [A bridge to privacy tools](bridge.md)
- [Legal holds](holds.md)
- [Keeping a rebuilt summary's place in filters](kept-meta.md)
- [Retention that reaches answers](retention.md)
- [Jobs that keep failing, and simulated workers](jobs.md)
- [The states of a job](job-states.md)
- [Changing a tenant's model in place](changing-models.md)
- [Keeping the old model serving](keep-serving.md)
- [Deep backlogs](backlogs.md)
- [How long rebuilds are held](rebuild-holds.md)
- [Building a tenant at a time](rebuild-batching.md)

## Snapshots and the bundle

- [Snapshots that an erasure can reach](snapshots.md)
- [Credentials that end](bucket-credentials.md)
- [Old folders are input to a restore, and never run](folder-restore.md)
- [Deletions, first subjects and seqnos go to the bundle before the reply](facts.md)
- [A write waits for one entry of the recovery log, and the binder is its checkpoint](fact-entries.md)
- [Facts are sorted by person, stored as columns, and listed in an index](sorted-facts.md)
- [Primaries sign their binders](signed-binders.md)
- [From seven nodes up, writes are copied to the bundle](carbons.md)
- [The copies in the bundle know their snapshot, and come before a change is shown](carbon-bases.md)
- [A snapshot's row takes its subjects with it](snapshot-subjects.md)
- [Damage in a snapshot](snapshot-damage.md)
- [Knowing that the snapshots' places are the right ones](snapshot-places.md)
- [Abandoning a place without its snapshots](salvage.md)
- [A compare-and-swap in a folder, and buckets as they are](object-stores.md)
- [Moving the bundle without a gap](succession.md)
- [The recovery bundle as the outside witness](outside-witness.md)
- [One recovery log for the cluster, with mirrors](recovery-log.md)
- [The cluster reads its recovery log once](shared-reads.md)
- [The lease of the bundle, and the wait after a restore](bundle-lease.md)
- [The look for a claim leaves the usual search's path](recent-values.md)
- [Every cluster has a bundle, and how a lone node founds one](founding.md)
- [Operators' calls that are repeated](repeated-operator-calls.md)
- [Absent, damaged or away](absent-damaged-away.md)
- [Who changes the mirrors' quorum](mirror-quorums.md)

## Machines that fail

- [A node that half works](sick-nodes.md)
- [Nodes as pods](kubernetes.md)
- [Finding a slow node, and going round it](slow-nodes.md)
- [A lost zone at peak load](lost-zone.md)
- [Other tenants beside an import](neighbours.md)
- [Service after a stall](thaw.md)
- [Full disks](full-disks.md)
- [A lost shard](lost-shards.md)
- [Giving a shard up with no operator](lossless-give-ups.md)
- [A witness of how far the bundle has come](write-witnesses.md)
- [What a node assumes of its machine](platform.md)
- [What the code assumes of others](assumptions.md)

## Scale

- [Placement, membership and the size of the control plane](placement.md)
- [Spreading a tenant: small frozen ranges](spreading.md)
- [One full-size shard](big-shard.md)
- [Running on separate machines](scale.md)
- [Cells, and creating many tenants](cells.md)
- [Preparing the run of 2 billion chunks](large-run.md)
- [Full cells, on one machine and on several](full-cells.md)
- [The run on 45 machines: its questions and its size](full-size-run.md)
- [A cell's shards are numbered in a row](shards-in-a-row.md)
- [A large part is trained again once it stops growing](training-at-rest.md)
- [A part of a spread tenant gets less effort](ease-for-spread-parts.md)
- [Searches whose rows are on a cold disk](cold-reads.md)
- [Fewer reads for a search on disk, and for one across nodes](fewer-reads.md)
- [Figures of scale from before 0.2.0](earlier-scale-figures.md)
- [What a lone erasure leaves on a node](packed-rows.md)
- [Admission of large calls](admission.md)
- [A cell's shards are numbered in a row](shards-in-a-row.md)

## Clients and files

- [What a privacy officer is told, and how she proves it](officers-evidence.md)
- [The Python client](client.md)
- [Input with two readings](two-readings.md)
- [Choosing a node, and asking a second](hedging.md)
- [Reading users' files](file-input.md)
- [Listing every record exactly once](scans.md)

## Measuring and testing

- [The workload and its generator](workload.md)
- [The baseline](baseline.md)
- [What the fixes since 0.2.0 cost](cost-of-fixes.md)
- [What the speed work since 0.3.0 gains at full size](gains-since-030.md)
- [Release 0.4.0 against 0.3.0, the first version and Qdrant](timing-040.md)
- [Measuring the peers](peers.md)
- [The simulation](simulation.md)
- [Splitting the tests](test-tiers.md)
- [Checking from outside](chaos.md)
- [Checking the promises before the release](closing-check.md)
- [Checks that had been loosened](loosened-checks.md)
- [Bugs found by testing](bugs.md)
- [A reading of the server against its invariants](review.md)
- [Checking the limits that were given up](limits.md)

## Bugs

[The bugs by cause](bugs/README.md) lists a file for each bug: who found it, how it showed, its cause, its fix and its test.
[bugs/open/](bugs/open) has those that are not fixed.
[outcomes.md](outcomes.md) says what became of each limit that the manual or this journal had admitted.

## Not landed

- [Entries of a change that was taken out again](not-landed/README.md)

## Old words

Entries use the words of their day. Stored names, metrics and messages still have some of them.

| Then | Now |
| --- | --- |
| fact; binder; sheet; carbon | recovery record; recovery manifest; recovery segment; write backup |
| glance | claim check |
| `Lookout` | `FailureDetector` of a shard, `LeaseMonitor` of the bundle, `NodeHealth` of the client |
| `Vigil` | `EtcdMonitor`, and the client's `ReplyWatcher` |
| `Primary.follower`; `Follower` | `Primary.control`; `PeerStream` |
| vouched (of a write) | durable |
| parcel; level; errand | raw batch; reconcile; delegated task |
| board; stamp (of a disk) | shared counters; rollback counter |
| cramped; vacant | out of space; placeholder |
| sieve; `sieves.py` | tombstone filter; `digest_sets.py` |
| debt; discharge | purge task; purge and verify |
| overseer; notary; roll | controller; cosigner; allow list |
| doorkeeper; greeter | key withdrawal; handshake queue |
| regaining; reclaiming; refilling; regrouping | restoring subjects; replaying backups; reloading; merging partial replicas |
