# A full bundle could not free its recovery log

**How it showed.** A bundle with a quota had 21,301 bytes left, and 261,000 in segments that no checkpoint covered yet. An erasure brought
the checkpoint of 120 earlier writes (14,700 bytes) and the tail's growth (5,000), which filled it. Every later write there was refused, so
the erasure waited for an operator. Before the recovery log, facts took their room with each write, and the same quota was enough.

**Cause.** A segment goes only after a checkpoint, and in a folder only after a write to the gate. Both need room. A bucket's ballast and a
disk's reserve are meant for this, but a folder's quota does not show beforehand.

**Tried.** The collector went on to the segments that it already knew when its write to the gate was refused. It still deleted none,
probably because the checkpoint had no room to end.

**Fix.** After two rounds in a row without room, the collector deletes each second copy whose segment has all its bytes. That needs no
write. At the first round, the room went to the snapshot that had filled the place.

**Cost.** Until the checkpoint that follows, those entries rest on one object.

**Later.** A reviewer (a model) saw that it deleted without a look at the gate, and did nothing if only the checkpoint was refused. It now looks first, and a
store process whose checkpoints have found no room for 30 s does the same. A folder on a server keeps a ballast, as a bucket does. It was tested with a
simulated quota, and not on NFS.

**Left.** A folder on the machine's own disk has no ballast, since every small cluster would pay for it, and such a disk tells its room. Under a user's quota it does
not, and if it has no copies to give up, it waits for room.

**Tests.** `tests/simulation/snapshots/test_full_places.py`, `tests/bundle/test_recovery_log.py`.
