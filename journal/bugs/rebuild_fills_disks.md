# A rebuild filled the disks, and took the cluster down

**Found by** a tester (a model), with the script `rebuild_fills_disks`: one tenant of 480 MB on disks with 392 MB free.

**How it showed.** One disk after another went to 0 bytes. A minute after the command nothing was answered.

**Cause.** A rebuild stores every item a second time, and the first copies go only at a sweep. It never looked at the room.

**Fix.** A replica is begun only if the disk has room for its size again and 1% of the disk, above the reserve. It waits two minutes
for that, since a sweep may free what the last replica has left. Then the operation fails, and says what which node lacks. It also
fails if the disk reaches its reserve meanwhile.

**Tried.** Asking for each tenant's room in turn, and waiting for sweeps. A small tenant's file is then exactly half dead, and is never
compacted. So the disk crept down to its reserve and stayed there.

**Tests.** `tests/simulation/availability/test_rebuild_room.py`.

**Cost.** Some rebuilds are refused that would have fitted, by the sweeps on their way.
