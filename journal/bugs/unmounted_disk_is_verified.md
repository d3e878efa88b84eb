# A node signed for a disk that had dropped out of its mount point

**Found by** a tester (a model), on real nodes.

**How it showed.** After `umount -l` of a running node's data volume, an erasure completed in a second. The certificate
listed the node as `verified`, and its disk still held all 50 texts.

**Cause.** The node's processes started again on the empty mount point. The warden had judged the disk once, and answered
from memory. Files are reached by path, and a missing folder read as empty.

**Fix.** The supervisor remembers the folder that it has locked, and ends with the cause once the path leads elsewhere. For
the half second until it looks, `RealDisk` makes nothing in another folder, and calls nothing absent or synced there. A new
start judges the disk as usual, so the old one is revoked.

Going on through the locked descriptor would have kept the node up, but SQLite and etcd resolve paths themselves.

**Test.** `test_a_node_whose_folder_goes_from_under_it_signs_nothing_and_says_why`.

**Cost.** One `stat` for each listing, new file and sync of a folder.
