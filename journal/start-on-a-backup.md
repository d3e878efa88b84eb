# A start on a backup that includes the bundle

**Problem.** Only the bundle shows that the nodes' folders are old, and by default it lies in the cluster's folder. So a plain backup
of that folder, put back, [served erased people](bugs/backup_with_bundle_serves_erased.md). The manual said that such a backup could not be
told from the present. That was wrong, since [a restore told it](restore-on-trust.md) by the times of its objects.

**Decision.** Each start examines the tail before the node serves or writes it. A write makes any copy look original, so the appender
and `cluster recover` ask too. A node that has run on needs no examination, and its next write lets the others start.

| Question | Options | Choice |
| --- | --- | --- |
| The test | The restore's `is_original` as it stands took 4 lines, and cured the script. But it refuses a file system whose inode numbers change with each mount, which would need the word at every reboot. | New inode numbers count only if the folder is also younger than its tail. That still catches `cp -al`. |
| A tail that is behind its note | The first version refused it, as a restore does. A test then showed a node shut out after a fork of the log, which makes the tail shorter. | It counts only if the tail was written before the note, and the node's own log is behind too. |
| The word | An option of `efface node` would stay in a unit file, and cover every later backup. A token in the bundle would come back with a backup. | A command that rewrites the tail. A backup of that tail is a copy like any other. |
| The doubt | The command cannot log, since no node runs. A node that only remembered it would lose it in a crash. | The tail carries a random mark, which a node logs before its start. |
| A copy at another path | Refusing it would shut every folder that is moved to another machine or unpacked for a trial. Listing it would mark those clusters' certificates for good. | At first it opened with a warning, [which served erased people](bugs/backup_at_another_path_serves_erased.md). The operator now says whether it is a backup or a move. |
| Binders | Rewriting them in the command would make it a second writer of binders. | The log records each shard's term, and a binder of that term or an earlier one counts as having a gap. |

**Cost.** Five more reads of the bundle at each start, and none later.

**Not built.** If only the bundle is a copy, the nodes' folders may be the originals, and the word needless. To know that, each folder would need
its own object that changes with every erasure and records its times. A log that is ahead of the tail does not show it, since two backups can differ in age.

**What a tester (a model) found.**

| Case | Cause | Fix |
| --- | --- | --- |
| `rsync -r`, `rsync -rc`, `rsync --inplace` without `-t`, and `git checkout`, within 16 minutes of the backup | They put back only the changed files, with new times, so the anchor stays and the tail looks like a late write. | Each swap of the tail touches an empty folder, which those tools leave alone. A tail is a copy if that folder was touched after the tail's recorded time, and before the tail was modified. The folder of drafts was tried first, since it costs nothing. It missed one backup in six, which held a stopped node's draft. |
| `cluster recover` on a copy at another path | It did not read the original, and its claim then made the copy look like one. | It examines the bundle as a start does. |
| The original had moved since the backup | Its old place holds no log. | The moves are followed. |
| A backup from the middle of a move | The start finished the move first, which rewrites the tail. | The incoming tail is examined first, and its mark passes to the finished one. No look at stamps or revocations finishes a move. |
| The word during an upgrade | It was logged only after the node's start had raised the version. | The log takes the command from any node of this release. |

**What it cannot see** is what a restore cannot: a rollback of the whole volume or machine, and a bucket's changed objects alone that are put back within 16
minutes, since S3 may take a request that late. A tail of 0.2.0 does not say where it was written, so its copy counts as one at another path.
