# A restore took two originals for copies

**Found by** a tester (a model), who tried to break [the check of the original](../restore-on-trust.md).

**How it showed.** The restore asked for `--trust-backup`, which marks all later certificates, in two cases with no copy.

| Case | Cause | Fix |
| --- | --- | --- |
| The nodes reached the bundle by a link, its volume came back as another device, and the restore got the real path. | The tail had only the path as it was typed. | It also has the real path, and either will do. |
| The file system has no birth times, and `tar --atime-preserve` read the bundle after the loss. | Resetting the access time changes the inode, and that time stood in for the birth. | There, each tail gets an empty twin with its time of modification. A backup has nothing to read in it, and a put-back changes both. The earlier change counts. |

**Not chosen.** The times of the folders, since `tar` resets those too. The tail's inode number, since ext4 uses two in turn.

**Tests.** In `tests/snapshots/test_originals.py`, the test of a remounted bundle, and those that begin with `test_with_no_birth_times`.

**Cost.** With no birth times, each write of the tail also makes and renames an empty file. A program that resets the times of empty files too still causes the doubt, as `chown` does.
