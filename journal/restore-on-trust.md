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
| A file's birth time | Python has no call for it on Linux, and NFS 3 has none at all. |
| The bucket's endpoint | Machines may reach one server by several names, so an ordinary restore would be refused. |
| The path, inodes and device, in each tail that the cluster writes | Chosen. A copy of files has other inodes, and a clone of a volume at another path another device. |

## What no fix can reach

A restore is a function of what it can read. In each case below two histories give it the same input, and one of them is an ordinary loss,
which must restore with one command.

- **Both places were abandoned while away, and no record of that is at hand.** The places are byte for byte those of a cluster that
  was lost as they went away. The cluster could write only to the new places, its own disks and the caller's machine. The first two are not
  given or are lost. So the command leaves a file with the caller, which helps if it is kept beside the key. A caller of the HTTP API gets none.
- **A clone of the volume at the original's path,** or a bucket of the same name elsewhere. It differs from the original that was
  moved to a new machine in nothing that can be read.
- **Releases before 1d888f0.** They recorded a gained subject only on the disks that are lost, and their programs read no claim. A
  restore of a cluster that still ran one [needs the word](bugs/first_releases_restore_unasked.md), which cures neither. If upgraded nodes have written to the bundle, they
  read claims, and only the subjects may be missing until the pass ends. We let that restore go on, since an upgrade must not make a bundle
  harder to restore: the script `upgrade_hides_old_log` counts a refusal there as a bug.
