# A snapshot filled the bundle with its manifest, and no erasure was acknowledged

Found by `test_a_snapshot_that_fills_its_place_frees_it_and_spares_the_one_before`, and traced by a tester (a model).

**How it showed.** The recovery log's new collector freed 69 KB after the test had set its quota. The bundle then filled at the manifest,
not among the key files, and stayed full. The stall is older: 85cd731c has it with 94,000 bytes of room in place of 25,000.

**Cause.** A worker deletes its key files only if one of its own writes is refused. Here the refused write was the leader's, of the head.
Shedding spared the files of the head's own turn, whose leader might still commit them, and a new turn begins with a write.

**Fix.** A leader closes its turn, and notes the version that it last committed, unless a write of the head may yet land. If its shedding
then reads that very head, it also deletes the unlisted files of that turn. That covers other shards' changes which waited for the commit.

**Rejected.** Reading the head back proves nothing by itself: a write that is held up can land later, in the room that the deletion made,
and the head would then list files that are gone. A new turn would shut it out, but needs room.

**Left.** A bucket's client repeats writes, so a refusal says nothing of an earlier try, and the files stay. There the
[ballast](../bucket-settings.md#the-reserve) gives the head room, unless it is spent. The note is in memory, so a restart loses it.

**Tests.** `test_erasures_go_on_at_whichever_step_of_a_snapshot_the_quota_is_reached` sets the quota at each kind of write, so that no
shift in sizes can hide a step. `test_a_closed_turn_names_its_last_head_only_if_no_write_can_still_land`.

A sweep by bytes also stalls where the snapshot just fits and is kept, and the erasure's own writes then do not. That is the reserve's
job, and the fake store has none.

**Open.** Since shards' entries are written twice, the first test's plain case of the bundle stalls for another reason. The failed snapshot's
files are all gone and 21 KB are free, but the erasure's facts, tail and segments take 22 KB. The recovery log's 260 KB then stay:
its collector writes (the gate's epoch, the tail) before it deletes.
