# A node's fast clock let a backup pass for the bundle

**Found by** a tester (a model), with the script `fast_clock_lets_backup_pass_for_bundle`.

**How it showed.** The nodes' clocks were an hour ahead of the file server's. A backup was put back with new times. A restore, or a start, asked for no word, and served erased text.

**Cause.** The tail recorded when it was written by the later of the node's clock and the folder's last change. That was compared with the file server's times. A slow clock had the opposite
effect: after 16 minutes with no write, the original looked like a copy.

**Fix.** The writer takes the storage's own time, from a temporary file with no name.

**Test.** `test_a_writers_wrong_clock_makes_no_backup_pass_for_the_original_nor_the_other_way`.

**Cost.** One empty temporary file for each write of the tail to a folder.
