# The state could not tell a node's lost disk from an older one

**Found by** a tester (a model), with `right_disks_back_stay_lost.py`, on seven nodes.

**How it showed.** A shard's three nodes were started on empty folders, and then on old copies. The shard went on, and whole
answers lacked half its records. If they were started on old copies and then on the right disks, it stayed lost.

**Cause.** [The fix for silent merges](silent_salvage.md) judged a disk by what came before it. Any files after an empty disk
were the right ones, and none after an old disk were.

| Option | Verdict |
| --- | --- |
| Never take a disk back | It breaks the promise that a returning node loses nothing |
| Note on the disk its last boot, or its log's position | A copy of a running node has the same, and lacks later writes |
| **Compare stamps** | Chosen. They already tell an old disk from a current one |

**Fix.** A node that starts tells the log the stamp that its disk came with. On an old or empty disk it adds the last stamp that was
heard from the one before. The state keeps the first of those until the replica is whole. A disk is the lost one if its stamp is
no lower, and has not leapt as a replacement's does.

**Tests.** `test_only_the_disks_that_were_lost_end_the_loss_whichever_came_between`, and
`test_an_old_disk_tells_the_rollback_counter_that_it_came_with_and_that_of_the_lost_one`.

**Cost.** Two numbers in each start's entry, and in the node's notes.

**Left.** A copy that is younger than the last stamp that anyone heard passes for the disk itself, as it does
[at any start](bare_majority_with_old_disk.md). Two more cases [are fixed](returning_disk_passes_for_whole.md).
