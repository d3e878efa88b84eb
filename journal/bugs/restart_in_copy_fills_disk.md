# An interrupted copy lost its room

**Found by** a tester (a model), with the scripts `copy_fills_disk` and `restart_in_copy_fills_disk`.

**How it showed.** A spare had room for one of two shards, and restarted during the first copy. It took both, went 31 MB into its
reserve, and stopped the writes of a third shard.

**Cause.** [The room that was set aside](copies_fill_disks.md) was only in memory, and only while the node was joining. The waiting shard
got it. The node was by then a holder of the first, and a holder is taken back with no look at its room.

| Option | Verdict |
| --- | --- |
| Refuse a holder that lacks room | Erasures wait for a holder, and the room would still go to the wrong shard |
| Keep the size in the log or in a file | A new format, for a figure that the primary knows |
| **Ask the primary** | Chosen |

**Fix.** Room stays set aside while the node is a holder that is not trusted, and that the shard needs. If the node does not know the size,
it asks the primary. After a start it takes no new copy until it knows all such sizes, for 15 s at most (`shard/intake.py`).

**Test.** `test_a_copy_that_a_restart_interrupts_keeps_its_room` in `tests/simulation/availability/test_full_disks.py`.

**Cost.** One more call between nodes. New copies wait a second or so after a start.

The size is now [in the control log](copy_loses_room_while_primary_is_silent.md).
