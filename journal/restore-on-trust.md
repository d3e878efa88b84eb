# What a restore cannot check

**Problem.** A restore promises that it has every erasure, and that the old cluster is shut out. Both hold only for the bundle that
the cluster last wrote to. The command took any bundle that nothing contradicted, so [copies](bugs/restore_from_copies_leaves_old_serving.md)
and [abandoned places](bugs/restore_from_old_places_forgets_erasure.md) broke both in silence.

**Decision.** A restore goes on by itself only with evidence that it has the original. Otherwise it needs `--trust-backup`, which the log
records, and every later certificate lists. That is listed as an `abandoned` custodian, so earlier verifiers, the status and the console show it with no new format.

| Evidence for the original | Why not, or why |
| --- | --- |
| The logged `bundle_path` | It is often relative to a folder that is gone, and a copy can lie at the same path. It serves only for bundles of earlier releases. |
| A look at the logged place, or a claim there | [Tried before](bugs/restore_claims_originals.md): it harmed living clusters, and hung on dead mounts. |
| The operator's latest signed head, for every restore | An ordinary restore would need a file that few have, and erasures that are only blocked are in no head. |
| The bucket's endpoint | Machines may reach one server by several names, so an ordinary restore would be refused. |
| The path, inodes and device, in each tail that the cluster writes | Tried first, and not enough. They describe the place, and [a backup can be put back into it](bugs/backup_put_back_passes_for_original.md). A clone can get the lost disk's device number, so the mount point counts too. |
| The tail's own inode | ext4 reuses it, and `cp` writes into the file that is there. |
| The tail's `st_ctime` | `chown -R`, a hard link and a slow `fsync` move it too. It stands in, with 30 s to spare, where there are no birth times. |
| A receipt of the tail's exact time, written after it | An ordinary crash between the two would need the word. |
| The times of the objects | Chosen, with the place. A copy is a later write. If it keeps times, its tail was born after it was modified, which needs no new field and no second clock. If it does not, an object that never changes has another time than the tail recorded. |

Two more rules follow from the first. A claim rewrites the tail, which makes any copy look original, so it
[carries the doubt](bugs/second_restore_drops_the_word.md) until the log does. And an original need not be the latest, so every command that goes on without one
[notes that beside the key](bugs/original_restores_after_trusted_copy.md), and only a log with [the outcome](bugs/abandoned_bundle_knows_its_move.md) answers the note.

## What no fix can reach

A restore is a function of what it can read. In each case below two histories give it the same input, and one of them is an ordinary loss,
which must restore with one command.

- **Both places were abandoned while away, and no record of that is at hand.** The places are byte for byte those of a cluster that
  was lost as they went away. The cluster could write only to the new places, its own disks and the caller's machine. The first two are not
  given or are lost. So the command leaves a file with the caller, which helps if it is kept beside the key. A caller of the HTTP API gets none.
- **A clone or a rollback of the volume at the original's mount point,** or a bucket's replica that keeps its name and times. It differs from
  the original that was moved to a new machine in nothing that can be read.
- **A copy with new times of what 0.2.0 wrote,** in the original's folder or in a bucket. Its tail has no time, and an idle cluster
  rewrote it for ever with no new entry. A folder that is younger than the log's last entry is refused. Any other restore of such a tail
  goes on, and [certificates list the doubt](bugs/old_bundle_passes_for_original.md).
- **Only the changed objects of both places are put back, with new times, within 16 minutes of their writing.** A write may really take that
  long by a bucket's clock. A tail that comes back without `tail-position` [is noticed](bugs/old_bundle_passes_for_original.md).
- **Releases before 1d888f0.** They recorded a gained subject only on the disks that are lost, and their programs read no claim. A
  restore of a cluster that still ran one [needs the word](bugs/first_releases_restore_unasked.md), which cures neither. If upgraded nodes have written to the bundle, they
  read claims, and only the subjects may be missing until the pass ends. We let that restore go on, since an upgrade must not make a bundle
  harder to restore: the script `upgrade_hides_old_log` counts a refusal there as a bug. [Certificates list the doubt](bugs/restore_within_the_pass_has_no_doubt.md).
